# M11: no flag says that trees were not timed

**Status:** fixed.

**Found by** a model's reading of the documents.

**How it shows.** Trees are not timed on a short link, or in the window after traffic falls, so timing can miss its gates.

**Cause.** Shards chose the trees to time by the window before. And a service whose times find no room on the link is flagged only if it also loses traits.

**Fix.** A shard logs the times of its first spans whatever their rank, so a window of up to two million spans is timed after any other (`TestASmallWindowIsTimedAfterALargeOne`).

A service whose chosen trees find no room for their times is flagged `values shared within a trace`, whether or not it has traits.

**A wrong guess.** That flag was once taken out again, as it also flagged the caller of a service with a wide dimension in `TestAWideDimensionFoldsFirstAndAlone`. We thought that the plan should take the offender further down the ladder. But the offender was already down to 132 bytes, and its caller's times needed 484. The caller truly loses them, so the test now requires the flag.

**Tests.** `TestTreesThatAShortLinkLeavesUntimedAreFlagged` in `internal/model`.
