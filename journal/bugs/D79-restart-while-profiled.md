# D79: a node that restarts itself while it is being profiled is killed

**Status:** open.

**Found by** a drill of full disks, run by a model.

**How it shows.** It logs `The node must start again`, and ends by signal 27.

**Likely cause.** A CPU profile's timer outlasts `exec`, and its handler does not.

**Tests.** `TestANodeStartsAgainWhileItIsBeingProfiled` in `internal/node`.
