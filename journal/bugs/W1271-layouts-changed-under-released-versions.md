# W1271: four formats had gained content under the versions that 0ab53f81 writes

**Status:** fixed before any release had it.

**Found by** reading. The format guard's scanner was run on the source of 0ab53f81, and its facts were compared with today's. No wrong answer was produced on a running system.

**How it would have shown.** Today's build reads all four as 0ab53f81 wrote them, since each only gained something. But 0ab53f81 would have taken today's for its own, where it promises to refuse a later format and leave it alone.
That happens if a region is upgraded before its center, or if an operator starts the old build again on upgraded disks.

| Format | Had gained | 0ab53f81 would have |
|---|---|---|
| Model 7 | Flat cells of spans that were only counted, and their number in the summary | Called a sound model corrupt, and only once its region was overloaded |
| Frame 6 | Slim spans, and profile records of version 4 | Fitted slim spans as whole traces |
| Region record 6 | The share of traces that is only counted | Ignored it in a replay |
| Spool entry 5 | Span indexes whose slots have files of their own | Read the main file as if it were all |

`model_version` in `windows` also could not have told the two releases apart.

**Cause.** The work after 0ab53f81 was written while that commit was no release, so it added to versions that it took for unreleased. The guard did not notice, since its first record was taken after those changes, and called itself released.
The query index had the same fault, and could not be read at all; see [Y1090](Y1090-many-endpoints-spoil-the-query-index.md).

**Fix.** They are now model 8, frame 7, region record 7 and spool entry 6. The guard's record of group version 1 is `unreleased.txt` until a release has it. The cost is that a model which a region of 0ab53f81 delivers is never cut to its lean part.
Checkpoints and chunks also gained the counted cells, and keep their versions: today's build can use those of 0ab53f81, and that release stops at the region's records before it would read one.

**What was looked at, and is sound.** Names of files and keys in etcd only grew. The hashes that route spans and identify profiles are the same. The ledger's records only gained optional fields.
The tests of merged records, which have a fixture of 1672ed94, also passed once with one that 0ab53f81 wrote. It is not kept, as it takes 700 kB and the code that reads the two is the same.

**What is left.** A join after the upgrade withdraws the count of a fragment's loose spans, which 0ab53f81 never added. Such a count stops at zero, and is only read for the mark of a region that only counted some traces.
So a window of the last 15 minutes before the upgrade can lack that mark if its region is overloaded right after.

**Tests.** The frozen data of 0ab53f81, its archive in `model/legacy/testdata`, and the upgrade tests show that it is read. `test/formats` records the versions.
