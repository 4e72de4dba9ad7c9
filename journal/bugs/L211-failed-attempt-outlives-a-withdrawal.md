# L211: a failed attempt is taken over in place of a withdrawn model

**Status:** fixed.

**Found by** a model's reading of the code against rule 4 of [a design that was checked in Spin](../model-in-parts.md), and then reproduced in the simulator.

**How it showed.** It takes three faults while a failed attempt's files are on the disks, which is usually 10 to 15 minutes. A commit's transaction fails, and the next attempt succeeds.
That model is withdrawn, because it is lost or cannot be decoded. Then the region loses etcd's data. The window is marked as rebuilt, and its count depends on how far the region had got.

| When etcd loses its data | The window's spans |
|---|---|
| The model has been made again, and the center has not heard of the withdrawal | Count twice, since both models are shipped |
| The center has the empty model that replaced it, and it has not been made again | Never count. The center ignores the failed attempt's model, whose receipt hides the spans in the segments |
| The center has both the empty model and the new one | Count once, in the one run that was made. The center ignores the failed attempt's model |

**Cause.** A withdrawal deletes the receipt of the attempt that succeeded. Only that receipt showed that the earlier attempt had failed, so `pickWinners` now takes the earlier one for the commit.
The new model belongs to a later commit, and nothing compares the two.

**Fix.** Each attempt has its own [coverage](../counted-bytes.md), so the center sees that the failed attempt and the model that was made again took the same frames, and counts one. The entry's hash covers the attempt's id, so the center no longer takes the failed attempt for the withdrawn one.

**What was not done.** The disks could have shown the withdrawal, with a new kind of stored file. A list of withdrawn commits in later receipts would have missed the second row, which has no later receipt.

**Tests.** `TestAFailedAttemptDoesNotCountBesideARemadeModel` and `TestAFailedAttemptHidesNoSpansOfAWithdrawnModel` in `test/sim`, for the first two rows. Both lose the model; an undecodable one was not tested.
Each had the wrong count in 40 runs of 40 before. When the first attempt succeeds, each passed 3 of 3.
