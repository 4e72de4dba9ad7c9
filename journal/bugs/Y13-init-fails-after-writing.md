# Y13: `init` fails after it has written files

**Status:** fixed.

**Found by** an independent test of the operator's procedures, run by a model.

**How it showed.** The corrected command then does not name the files that must be copied to the hosts.

**Cause.** `--shared-name` was checked only when its turn came, after the nodes had been written or renewed.

**Fix.** `init` checks each shared name and its region before it does anything else.

**Tests.** `TestInitAgainObeysOrRefusesEveryFlag` in `cmd/tracefold`, and `procedures/init_fails_after_writing` in `test/cases`.
