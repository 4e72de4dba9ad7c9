# F11: calls are dropped once a model or its keys are gone

**Status:** fixed.

**Found by** an independent test of the center's storage, run by a model; also a model's reading of this journal ([keys-on-demand](../keys-on-demand.md)).

**How it showed.** 0 of 1,000 calls showed, once with no mark and once with a wrong reason.

**Cause.** Joins need the caller's model, and retention did not wait for them. A region dropped its oldest keys for room, though another region had yet to ask for them.

**Fix.** Neither goes while a fragment may come. An expired model is hidden but held. A region that is short of room passes its oldest reserves to the center,
and pushes back if it cannot. What is gone all the same marks the windows of the fragments that wanted it. [Keeping keys](../keeping-keys.md) has the design, its costs and its bounds.

**Tests.** `TestALongCutLosesNoCall`, `TestACalleeIsJoinedAfterItsCallersModelHasExpired`, `TestAConsumerWhoseProducersWindowHasExpiredIsMarked` and `TestAModelThatIsGoneMarksOnlyTheWindowsOfItsCallees` in `internal/center/query`;
`TestKeysThatCannotBeSentPushBack` in `test/sim`.
