# L1290: what a shard took of a range that it reports as unread can count twice after a restore

**Status:** open.

**Found by** reading, during the fix of [L1005](L1005-resend-in-a-grace-counts-others-twice.md), which leaves it over.

**How it would show.** A shard's record is `vague` in two cases. It finds no room on the disks for spans that it cannot check, and leaves them in their segments. Or a read fails after some runs have been decoded.
If the region is then restored to before that commit or the next, it lacks fingerprints that it needs, and some spans that were sent once count twice. The windows have the marks of the restore.
The same holds for a record that release 0ab53f81 made vague, for as long as a backup has its segments.

**Cause.** The shard reports the whole range as unread, so that it is read again, and only the window's fingerprints say which of its spans were counted.

**What a fix needs.** A choice that covers such a range, which changes the record's format. A run can also have both counted spans and unchecked ones, so that choice would have to go by span.

**Tests.** None. It takes full disks while every copy of some fingerprints is away, and then a restore.
