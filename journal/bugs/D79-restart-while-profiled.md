# D79: a node that restarted itself while it was being profiled was killed

**Status:** fixed.

**Found by** a drill of full disks on unreleased code (commit b28d206d), run by a model.

**How it showed.** All three edges logged `The node must start again` after etcd had failed on a full disk, and then ended with no further line, by signal 27.

**Cause.** A node restarts by running the program anew in its own process. A CPU profile's timer outlasts that, and its handler does not. The drill profiled each edge all the time, as a continuous profiler would.

**Fix.** The node stops the timer first.

**Tests.** `TestANodeStartsAgainWhileItIsBeingProfiled` in `internal/node`, which failed before.
