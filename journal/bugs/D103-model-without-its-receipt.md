# D103: a model that was taken over without its receipt hid spans

**Status:** fixed.

**Found by** reading the commit's steps, while looking for [D101](D101-late-segment-holds-late-spans-back.md).

**How it showed.** A region lost its power and its etcd data in the middle of a commit. Some acknowledged spans were then never counted. Their windows were marked.

**Cause.** A commit stores its model, and then [the receipt](../replayed-data.md#finding-the-fingerprints-again) that lists its fingerprints. After a crash between the two, the region shipped the model but did not take over its fingerprints.
Its next model therefore replayed data, and the center rightly kept that model out of earlier windows, though it also had late spans for them.

| Option | Result |
|---|---|
| Ship no model that lacks a receipt | Not built. The receipt may have been lost with a disk, and the model is then the only copy of its spans |
| Store the receipt first | Not built. It would no longer show that the model was made |
| Put a copy of the receipt in the model's label | Chosen. The leader stores the missing receipt from it, and goes on as before |

**Cost.** A spooled model's label grows by the receipt, in base64.

**Tests.** `TestEtcdIsLostAtEachStepOfACommit` in `test/sim` fails at the two middle steps without the fix.
