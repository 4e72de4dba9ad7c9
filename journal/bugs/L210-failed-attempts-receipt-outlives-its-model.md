# L210: a failed attempt's receipt can outlive its model, and hide its spans

**Status:** fixed.

**Found by** a model's reading of the code against rule 3 of [a design that was checked in Spin](../model-in-parts.md), and then reproduced in the simulator.

**How it showed.** A commit stores its model and its receipt, and its transaction fails. No later attempt can store its files, as on full disks. After 10 to 15 minutes the tickets of both files expire.
If every disk that survives has deleted the model and not the receipt when etcd loses its data, the window's spans never count, though their segments are there. The window is marked as rebuilt.

**Cause.** A receipt without its model [means that the center has the model](L36-receipt-without-its-model.md). But `Store.collect` deletes expired copies in any order, and goes on after a deletion fails.
By reading, the gap can also be five minutes long: the receipt takes the newest ticket, which may be later than the model's.

**Fix.** A region no longer takes a receipt's word for that. It [asks the center](../counted-bytes.md) about each model whose fingerprints it has taken over, and deletes those of a model that is neither spooled nor counted. The segments wait until then.
So the order of deletions no longer matters, for a withdrawn model's receipt either. A receipt of release 1672ed94 names no coverage, and is still believed.

**What was not done.** To order the deletions, the receipt would have had to take its model's ticket, and the store would have had to remember each deletion that failed.

**Tests.** `TestAFailedAttemptsReceiptHidesNoSpans` in `test/sim`, whose disks fail to delete the receipt. It lost the span in 10 runs of 10 before. With the deletion allowed, it passed 3 of 3.
