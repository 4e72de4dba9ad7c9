# W175: after a short cut of the callers' region, a rule reads steady failures at about half

**Status:** fixed. It came with commit 65a9f496 and was never released.

**Found by** an independent test of limits and rules, run by a model.

**How it showed.** One call a second from r2 to r1 failed, only in the callee, whose spans were always two windows late.
After r2 had been cut off for 1.7 windows, two runs of a `rate` over four windows read 0.55, with no warning.

**Cause.** Joins that r2 made while it was two or more windows behind counted with its newest window, and not with the deliveries that brought the callees.
A later range thus had those calls in r1 without their withdrawal from r2, and `caughtUp` took the excess for a backlog.
A late callee adds a failure but no call, so the service seemed to be on time otherwise. The rule then left out all that its earlier models had brought late, including the usual failures.

**Fix.** A rule about failed calls keeps a service's late failures if they are at most twice as many as its other models bring.

**Wrong guess.** We first suspected a withdrawal of failures without its counterpart. No failure was withdrawn: the late ones were not read.

**Left over.** Those joins still counted with the wrong window, which showed in calls and server durations. That was fixed as part of [W174](W174-calls-to-a-region-that-is-behind.md).

**Cost.** It needs no further reads.

**Tests.** `TestLateFailuresReadAsSteadyAfterTheCallersWereCutOff` in `internal/center`, and `test/cases/gray/failures_read_low_after_callers_cut.py`.
