# L40: duplicates count twice beside a trickle of late spans

**Status:** open.

**Found by** an independent test of the core under faults, run by a model.

**How it shows.** A resend that is over 16 minutes old can count twice if other senders have brought spans of the same seconds in over 32 later windows. With short windows and a fast clock, that is not marked.
With windows of 2 s, 100 spans that were sent again 18 minutes later counted as 200, though their fingerprints were on disk.

**Likely cause.** `inFiles` in `edge/dedup` gives up after 32 old files, newest first. `markForgotten` marks only ends that are over 15 minutes old.

**Tests.** `record/duplicate_behind_late_trickle` and `record/same_request_behind_late_trickle` in `test/cases`.
