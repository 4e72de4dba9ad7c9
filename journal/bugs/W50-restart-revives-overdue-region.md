# W50: after a restart, rules got an overdue region's last window again

**Status:** fixed. No release had it.

**Found by** an independent test of the fixes to rules and to `init`, run by a model.

**How it showed.** A region's link was cut just after it had delivered 50 failures. When it was long overdue, the center restarted, and for a window's time rules saw those failures again.

**Cause.** The fix of W12 stored its notes of when each change first showed only with the region's heartbeats. No heartbeat followed the last delivery, so a node that started took that delivery for new.

**Fix.** Once a region has been silent for 20 s, the keeper stores the notes that its last heartbeat lacks. The API's list of regions had also shown those notes by mistake, and no longer does.

**What we did not choose.** A node could assume that a change showed within some time of its record's `AppliedAt`. But nothing bounds how long a commit or a join takes, which was the cause of W12.

**Cost.** There is one more write to etcd for each change to a silent region. If no node that saw the change is left to store it, a rule still gets that window once more, which is safer than missing it.

**Tests.** `TestARestartGivesNoRuleTheLastWindowOfAnOverdueRegion` in `internal/center`, and `record/restart_revives_dead_region` in `test/cases`. Both failed before.
