# L61: a power cut, or a disk that was once full, loses the waiting sample

**Status:** fixed. It is what the fix of [Z10](Z10-real-traces-given-up.md) left.

**Found by** an independent test of that fix, run by a model. The fix's own notes had named the power cut.

**How it showed.** Three edges held 60 sampled traces while the center was down. After a power cut of all three, none reached the center. After a plain crash, 20 did if each disk had been full for a second beforehand.

**Cause.** The log was not synced, and was removed before it was written anew. After a failed write it went on appending, to a file that was torn or missing, until the next round. There is no round while the link is cut. At its limit it took nothing more.

**Fix.** Each message is synced, and the file is replaced atomically. After an error it is written again from memory. At its limit it is thinned evenly, as the sample in memory is.

**Cost.** An edge syncs up to four more times a second, outside the path of an acknowledgement. That was not timed. While the file is replaced it takes up to 1.75 times its limit. A crash of all edges still loses the last quarter of a second.

**Tests.** `TestTheSampleOutlivesAPowerCutOfAllNodes` and `TestASmallDiskKeepsTheSampleOfAWholeCut` in `internal/span/exact`, and `restore/sample_lost_with_power` in `test/cases`.
