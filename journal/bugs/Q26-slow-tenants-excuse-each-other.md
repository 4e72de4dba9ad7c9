# Q26: values that are slow together are not listed

**Status:** fixed.

**Found by** an independent test of the fixes to the UI, run by a model.

**How it showed.** Two of four tenants, or three of ten, took 30 times as long for 6 of 26 windows. Attributes listed none of them for the whole range. Release c298602d listed them.

**Cause.** The fix of Q9 took each culprit's slowness for bad luck that all of the key's values have.

**Fix.** A value that three models found slow is listed if most of its key's other spans are of values that none did. One that was slow more briefly, or together with most others, still has to be so more often than they.

**Tests.** `TestTenantsThatAreSlowTogetherAreEachBlamed` in `internal/center/webui`.
