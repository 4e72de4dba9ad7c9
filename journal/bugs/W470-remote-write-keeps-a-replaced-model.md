# W470: counters that were sent by remote write kept the spans of a replaced model

**Status:** fixed. No release had it.

**Found by** reading, by the model that wrote the sender, and then reproduced.

**How it showed.** A region ran from a snapshot and delivered a part of a window. Its own disks came back with the whole window, and that model counted in the first one's place. The center then had 3 calls, and the receiver 4.

**Cause.** The sender adds what each delivery brought. It added the first model when that came, and then all of the second. The same held for early spans that a replay replaces. A model that began to count after it had been passed over was never sent.

**Fix.** The totals are stored with a list of what they leave out, by model and window (`ledger.LeftOut`). Each step compares that with the ledger. What has begun to count is added. What has ceased to is a debt of each series and bucket, since a counter must not fall.
The second model mostly pays the debt in the same sample. If the sender is behind, the windows before that model pay it, and read low.

**What we did not choose.** Subtracting when the second model comes needs no list, but is wrong if both came before the first was sent. Keeping the older `ledger.Region` in memory does not outlast a restart.

**Tests.** `TestAModelThatIsReplacedCountsOnce` and `TestWhatIsOwedIsStoredAndTakenFromLaterSpans` in `internal/center/notify/remotewrite`.
