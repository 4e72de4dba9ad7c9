# Y70: an edge once ended by itself

**Status:** open.

**Found by** an independent test of the fixes to the service graph, run by a model.

**How it shows.** In one run of `test/drills/replay.py`, on a very busy machine, an edge's process was gone when the faults ended. Its last fault had been a pause of 25 s. The run kept no logs.

**Cause.** It is not known. Seven other runs did not show it, and two of those kept their logs, which have no sign of it. `--keep` saves them.

An independent test of the core, run by a model, later saw an edge end so, with status 0. Its drill ran in the background, and the shell that began it ended while the edge was paused. The kernel then sends SIGHUP to a process group that has a stopped member, and a node takes that as an order to stop.
A second trial confirmed that there only the stopped process gets the signal. That fits, but the first run's logs are gone. An edge now logs the signal that stops it.

**Tests.** None is expected to fail, as it has no known trigger and could not be reproduced. The drill fails whenever a node has ended by itself.
