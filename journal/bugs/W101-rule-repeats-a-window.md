# W101: a rule can still read a window twice

**Status:** open. It is what the fix of [V17](V17-rule-sees-burst-twice.md) left.

**Found by** the test of that fix, written by a model.

**How it shows.** A delivery took 3 s longer, and a rule ran in those seconds. It read the window before once more, so its runs added up to 6 failures for 3.

**Cause.** A run that finds nothing new repeats the last range. Any other answer would make steady traffic dip, which the same promise rules out, so no answer keeps both.
A `rate` is also the mean of every window that had a join since the last run. Taking only the new joins, over the new window's time, would read a backlog of seven windows as seven times the traffic. That was reasoned, and not tried.

**Why no answer keeps both.** Take a service whose last delivered window is its first with 3 failures, and a run that finds nothing newer. If the failures go on, steady traffic needs the answer 3. If they were a burst, counting each once needs 0.
The center has the same bytes in both cases, so no rule that looks at history can tell them apart. Waiting for the window only moves the case to a delivery that is slower than the rule's timeout.
What is promised is that every span is seen in some run, and that steady traffic reads as steady. Repeating keeps both of those, and `infos` names the windows, so a reader can tell a repeat.

**What is fixed.** A record's joins were one file, so those that a run had came again when more were filed on that record. A step that comes out of its usual time now has a file of its own too (`ledger/joinparts.go`).
Without that, `TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady` in `internal/center` read 6 failures for 3.

**Checked by another model,** which agrees only for a window that has not come: that repeat cannot be avoided, and no release promised that a span shows in one run only. The rest can be known, so the bug stays open.
After a cut of 320 s, `rate` showed a burst from five minutes before once more, with no warning, while `increase` rightly had none. And while calls waited for the other region, three runs read one burst of calls within a region whose later windows had come.

**Tests.** Expected to fail: `TestARunThatFindsNothingNewRepeatsNothing` and `TestARateShowsNoOldBurstAgainAfterACut` in `internal/center`.
