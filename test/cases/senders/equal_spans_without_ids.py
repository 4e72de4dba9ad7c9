#!/usr/bin/env python3
"""Two spans without ids that agree in everything count as one, with no mark, even if they come in one request.

--control has them end a nanosecond apart.
"""
from lib import *

up()
at = time.time_ns()
send(request("shop", [span("op", trace=b"", id=b"", end=at + CONTROL * i) for i in range(2)]))
settle()
counted = sum(counts().values())
verdict([f"acknowledged 2, counted {counted}"] * (counted != 2), "equal spans count as one")
