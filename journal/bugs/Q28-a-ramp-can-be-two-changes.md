# Q28: trouble that grows alike everywhere can still be two changes

**Status:** open. It is what the fix of Q23 left.

**Found by** an independent test of the fixes to the UI, run by a model.

**How it shows.** Errors grew steadily from window 11 in six regions. One of eight services also had a change from window 17 in two regions, and its page opened on that one. Its card lists the change of all six as well.

**Cause.** It is not known. The guess that one region has a step by chance led nowhere: ignoring a step that a like region lacks changed nothing. Dating the change again from the windows around its start has not been examined.

**Tests.** `pages/ramp_is_many_changes` in `test/cases`.
