# W91: the center blanked fresh data again, by other rules

**Status:** fixed. The fix of Z2 had caused its first half.

**Found by** a second independent test of senders and clients, run by a model.

**How it showed.** A map with `/login` in one value and `-p` in another regenerated as a placeholder. Two error types merged into `InvalidToken: REDACTED`, and a filter on either counted 0 of 10 spans.

**Cause.** The reader of stored values took a whole map for one command line, where intake does so only for an array. And `error.type` was no name, though `exception.type`, which feeds it, is one.

**Fix.** The reader walks a value as intake does, and both keys are names.

**Tests.** `TestAStoredValueIsJudgedAsIntakeJudgesIt` in `internal/model/values` failed before.
