# Y13: `init` fails after it has written files

**Status:** open.

**Found by** an independent test of the operator's procedures, run by a model.

**How it shows.** The corrected command then does not name the files that must be copied to the hosts.

**Likely cause.** `--shared-name` is checked after the writes.

**Tests.** `procedures/init_fails_after_writing` in `test/cases`.
