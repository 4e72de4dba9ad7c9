# Y3: with one edge of three silent or full, the shipped Collector all but stopped

**Status:** fixed.

**Found by** an independent test of senders, run by a model.

**How it showed.** After one edge lost its power, the Collector passed on 13% of its spans. The rest piled up in its queue, and the center showed less traffic.

**Cause.** The Collector has 32 workers, and each try goes to the next edge. Whatever makes a worker wait at one edge soon has all of them waiting there. There were three such waits.

| Wait | Fix |
|---|---|
| A silent edge's connection stayed in the rotation, and each try took its timeout of 10 s | Keep-alive pings end it after 15 s |
| An edge with a full disk named a wait of 2 s | A refusal that is only this node's names no wait over gRPC (`intake.NodeOnly`) |
| The Collector's own first wait was 1 s | It is 20 ms, and grows to 10 s as before |

A region that pushes back, and a node that has too many requests, still name 2 s, since quick retries would add to their load. So does every answer over HTTP, whose senders keep to one address.

**What we did not choose.** More workers would only move the limit, and would all hit a region at once when it comes back.

**What was not expected.** Intake turned every error of a write into plain text, so the first version still named a wait for a failed write. The test showed that.

**Cost.** If all edges refuse for reasons of their own, each worker makes about ten more tries before its waits reach a second.

**Tests.** `TestTheCollectorGivesUpAConnectionThatFallsSilent` in `test` and `TestOneNodesTroubleMakesNoGRPCSenderWait` in `internal/edge/intake`, which both failed before, and `TestAFullDiskIsRefusedAsThatNodesOwnTrouble` in `test/sim`.
