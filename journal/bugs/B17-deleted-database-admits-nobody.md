# B17: a leader whose database was deleted let no voter rejoin

**Status:** fixed.

**Found by** an independent test of the fixes to damaged voters, run by a model.

**How it showed.** The leader of etcd logged nothing and stayed ready. A voter that restarted had not rejoined after 175 s. It came with the check of pages for B7.

**Cause.** The check could not open the file, and refused the voter without taking that for damage.

**Fix.** A missing file ends the leader's membership, so it rejoins with a copy of its own.

**Cost.** None.

**Tests.** `TestAVoterRejoinsALeaderWhoseDatabaseWasDeleted` in `internal/node/coord`, which failed before.
