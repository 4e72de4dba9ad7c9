# Y1360: behind a balancer, a lost path to a node that only relays stops recalls for 78 s

**Status:** open. It is what the fix of Y1070 and Y1071 left; see [one address](../one-address.md). No data is lost.

**Found by** a model-run tester of that fix.

**Promises.** A recall takes 5 s, and a region leaves a silent node after 6 s.

**How it showed.** Three center nodes behind one address. Packets to one node's port 7403 are dropped, while it stays up in the center.
It is not the region's node, and the balancer stops choosing it at once. For 77 s every recall gives 404 with "r1: its link to the center is down",
though the region's own node is healthy and windows arrive. Then the edge logs `link session ended ... i/o timeout`, and all works.
It hits every region that has a connection through that node at once. Cutting two center nodes from each other does the same to some regions.

**Runs.**
- The script, 2 runs of 2: 153 of about 200 recalls failed, over 77 s. `--control` (separate addresses, same fault): 0 of 199.
- Six regions on one center: all three behind the balancer failed for 77 to 80 s. Of three with separate addresses, only the one on that node did, for 6 s.
- Two center nodes cut from each other (`--fault pair`): 19 s and 7 s in one run. In another the session hung for 78 s, on a call that recalls did not need.
- The region's own node cut off from both peers (`--fault isolate`): 7, 9 and 16 s, against 4 to 5 s with separate addresses.

**Cause, by reading.** A call on a dead connection waits `chunkLimit()+callLimit` = 18+60 s (`link/upload.go`). `watchSilence` counts replies on any connection, and the direct ones still answer.
`heed` ends the session only if the roster lacks the relay, and that node keeps its lease. So the region's poll for recalls, or its heartbeat, hangs on one connection.
Before relays, all of a session's connections shared one path, so silence covered this.
A fix might judge silence for each relay, or probe a relay's other connections while a call waits.

**Tests.** `upkeep/relay_path_lost_stalls_recalls` is expected to fail.
