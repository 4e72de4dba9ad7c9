# Y60: a push-back of one second made SDKs drop spans

**Status:** fixed. The fix of D14+ brought it, and no release has it.

**Found by** an independent test of the fixes for overload, run by a model.

**How it showed.** Go SDKs with default settings made 2,400 exports a second to an edge of three cores, whose spool was full for a second. In two runs they gave up 28 and 23 exports. With c298602d they gave up none.

**Cause.** An edge held refusals for up to 4 s as soon as there were over 200 a second for each core, which a fleet of SDKs reaches at once. Go's SDK waits for up to 7.5 s before its second try, and gives up after 10 s in all.

**Fix.** Refusals are held for over a second only once their flood has lasted 9 s. Two runs then gave up none.

**Cost.** Retries take their CPU for the first 9 s of a flood; not measured. In a longer one, an SDK still gets fewer tries than with c298602d.

**Tests.** `TestABriefFloodOfRefusalsLeavesSDKsTimeToRetry` in `internal/edge/intake`.
