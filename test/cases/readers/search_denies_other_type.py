#!/usr/bin/env python3
"""A search answers "none", with no warning, for a value that one operation sends as a string and another as a number.

Customer 4711 is frequent in `browse`, where customer.id is a string, so the model keeps it. In `pay` the id is an integer. Each customer pays once,
so those are not kept, and 4711's payment is among them. attributes.md: "A tag matches a value of any type as text", and a search says when
"the value may be among those that were not kept". P56.

--control sends strings in both.
"""
from lib import *

with Cluster() as c:
    c.send([span("warm-up", "x", SERVER, time.time(), .1)])
    t = c.next_window()
    c.send([span("shop", "browse", SERVER, t + 1, .1, attrs={"customer.id": "4711"}) for _ in range(200)] +
           [span("shop", "pay", SERVER, t + 1, .1, attrs={"customer.id": str(i) if CONTROL else i}) for i in range(4500, 4900)])
    c.wait(t + 15)
    ask = lambda value: c.search(t, t + 5, {"customer.id": value, "tracefold.synthetic": "true"}, service="shop", operation="pay")
    for value in "4712", "4711":
        status, answer, warnings = ask(value)
        print(value, ":", status, len(answer["data"] or []), "traces", warnings)
    verdict(["4711 paid, and the search is an empty 200 with no warning"] * (status == 200 and not answer["data"] and not warnings))
