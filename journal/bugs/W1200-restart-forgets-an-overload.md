# W1200: after a restart, a real trace that lacked an overload's spans passed for whole

**Status:** fixed. No release had it.

**Found by** a model-run tester of the counted tier.

**How it showed.** An overloaded region keeps no requests in its rings, and a recall says so. After an edge had restarted, the same recall had one span of two, and no note.

**Cause.** A ring notes such a gap only in memory. On disk a gap is a number that is left out between two files, and only a slow or failing disk left one out.

**Fix.** The next request that is kept after any that was not starts a new file, with a number left out before it. [L1323](L1323-overload-empties-the-ring.md) bounded how often. A slow disk now takes the same way.

**Tests.** `TestARestartRemembersWhatAnOverloadLeftOut` in `internal/edge/ring` failed before. The script is `floods/restart_forgets_what_a_flood_left_out`.
