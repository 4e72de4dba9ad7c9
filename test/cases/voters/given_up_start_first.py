#!/usr/bin/env python3
"""Two voters of three die under load, and the third goes on alone by `stop-waiting`. It then dies too, and the first
two come back and serve without it. Once all three run, every acknowledged span must be counted once.

--control starts the third first.
"""
from lib import *
s = Site(); survivor, *lost = s.edges()
s.start(); s.ready()
load = Sender(s)
time.sleep(12)
s.stop(*lost, sig=signal.SIGKILL); time.sleep(8)
command = s.run("stop-waiting", "--remove", ",".join(lost), "--config", s.config(survivor))
if command.returncode: verdict(True, command.stdout)
s.ready(survivor); time.sleep(30)
s.stop(survivor, sig=signal.SIGKILL)
first, second = ([survivor], lost) if CONTROL else (lost, [survivor])
s.start(*first); time.sleep(25)
s.start(*second); s.ready()
time.sleep(20); load.stop(); s.settle(); time.sleep(30)
verdict(*audit(s, load))
