# History past the bound on records

This was the design of release 1672ed94. [Blocks](history.md) have replaced it.

**Problem.** Each window's record is in etcd and in every node's memory, so history ended at 262,144 windows ([A12](bugs/A12-history-cap-silent.md)).

| Way | Verdict |
|---|---|
| Keep only the hourly roll-ups | Every answer by window, every rate and every mark would need a second meaning for old times |
| Keep the records in files | A view is read without I/O, and is whole at each revision. It would be neither |
| **One record and one file for a run of windows, with each row in its own window** | Built. A model's file already has rows of many windows, so queries read a merged one as it is |

A run ends wherever its models differ in what they count for: at a restart, a lost window, a replay or a second model. So the rules for replayed data work on a merged record as on a single one.
What marks only one model's windows, such as a bad clock, stays in a compressed list of members. That list also has four bytes of each entry's hash, so that a repeat, or an old disk's copy, is known and does not count again.

A roll-up has all of a merged record or none. One that had a part is deleted in the same transaction, and the hourly ones are made again.

Nothing expires because merging is behind or fails. The ledger grows meanwhile, as the oldest windows to expire would be all the merged ones.

Windows that are merged while another region is 15 days behind keep the mark that their calls may be missing. That is no bug: their ends are gone, so the calls in that region's spool can never be joined.
