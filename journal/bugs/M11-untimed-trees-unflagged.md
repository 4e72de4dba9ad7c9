# M11: no flag says that trees were not timed

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** Trees are not timed on a short link, or in the window after traffic falls, so timing can miss its gates.

**Cause.** Shards chose the trees to time by the window before. And a service whose times find no room on the link is flagged only if it also loses traits.

**What is fixed.** A shard logs the times of its first spans whatever their rank, so a window of up to two million spans is timed after any other (`TestASmallWindowIsTimedAfterALargeOne`).

**What failed.** We built a flag for lost times. It also flagged the caller of a service with a wide dimension, though another rule says that such a service gives way alone (`TestAWideDimensionFoldsFirstAndAlone`). The plan would have to take the offender further down the ladder first.
So a service with no trait at all, not even a resource's attribute, can still lose its times unflagged.

**Tests.** `TestTreesThatAShortLinkLeavesUntimedAreFlagged` in `internal/model`.
