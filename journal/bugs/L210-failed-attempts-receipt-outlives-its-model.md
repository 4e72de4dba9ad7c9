# L210: a failed attempt's receipt can outlive its model, and hide its spans

**Status:** open.

**Found by** a model's reading of the code against rule 3 of [a design that was checked in Spin](../model-in-parts.md), and then reproduced in the simulator.

**How it shows.** A commit stores its model and its receipt, and its transaction fails. No later attempt can store its files, as on full disks. After 10 to 15 minutes the tickets of both files expire.
If every disk that survives has deleted the model and not the receipt when etcd loses its data, the window's spans never count, though their segments are there. The window is marked as rebuilt.

**Cause.** A receipt without its model [means that the center has the model](L36-receipt-without-its-model.md). But `Store.collect` deletes expired copies in any order, and goes on after a deletion fails.
By reading, the gap can also be five minutes long: the receipt takes the newest ticket, which may be later than the model's.

**What a fix needs.** None has been tried. Sorting the deletions would not be enough. The receipt must take its model's ticket, and a disk must keep a model that never had a name until the receipt is gone.
The store forgets a copy even if its deletion fails, so it would have to remember those and try again.

A withdrawn model's receipt is deleted in no fixed order either. That was not tested. Such a model is lost or cannot be decoded, so keeping it longer would not save its spans.

**Tests.** Expected to fail: `TestAFailedAttemptsReceiptHidesNoSpans` in `test/sim`, whose disks fail to delete the receipt. It lost the span in 10 runs of 10. With the deletion allowed, it passed 3 of 3.
