# K40: a test's paused node was stopped when the shell that had started the tests ended

**Status:** fixed.

**Found by** a run of the tests on real processes, after the port from b28d206d.

**How it showed.** In `TestBothCopiesLostWhileTheThirdNodeWasPaused`, two edges never became ready. It passed when it was run again. [An earlier hang](../fault-check.md#a-resumed-voter-that-vanished) of that test looked the same.

**Cause.** The nodes shared the process group of the tests. When the shell that had started those in the background ended, the paused node got SIGHUP and SIGCONT, and stopped as it should. The two empty voters then waited for it, as they should.
We brought that about at the first try, by ending the shell during the pause. The node logged `hangup signal received`, and both others `only r1-edge-3 may have all that was committed`. The logs of the run that failed were not kept, so it is the symptom that matches.

**Fix.** Each node of a local cluster has a process group of its own. Its parent is in another group of the same session, so the shell's end does not concern it. With that, the same steps pass.

**Wrong guesses.** b28d206d's D120, in which edges waited for a lost segment, is fixed here and has its test. We also suspected readiness in general, and simulated the fault 850 times with the whole edge. Every edge was ready within 35 s.

**Tests.** `TestANodeHasAProcessGroupOfItsOwn` in `internal/tools/cluster`.
