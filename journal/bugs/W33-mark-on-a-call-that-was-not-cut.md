# W33: a service's callers were marked though none of its calls was cut

**Status:** fixed.

**Found by** a run of the tests on a busy machine, in which `TestCallsWhoseKeysWereGivenUpAreMarkedAtBothEnds` failed once on c298602d.

**How it showed.** The test asked before the joins had run, and passed only for that. With a wait it failed 20 times of 20.

**Cause.** A flat piece may lie between a call and a joined attempt. So any unjoined server marked every service that a flat one had called.

**Fix.** That doubt applies only to a service with joined calls. The test now waits for the joins.

**Tests.** That test, in `internal/center/query`.
