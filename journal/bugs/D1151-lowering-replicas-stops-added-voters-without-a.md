# D1151: lowering `replicas` stops added voters without a drain

**Status:** open. No fix has been tried.

**Found by** a model that read the code for faults of design, on 0ab53f81.

`operating.md` allows five voters. `leave` refuses a voter, but Kubernetes stops a pod whose hook fails.
The guide then says to delete its volume. Three of five voters remain, and the budget still allows one eviction.

**Tests.** `upkeep/shrunk_group_keeps_dead_voters` is expected to fail. It runs `leave` as the hook does, but without Kubernetes, so a fix that is only in `--if-scaled-down` must give it an API server.
