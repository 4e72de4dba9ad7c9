# L101: the center confirms the repeat of a model that it lacks, and the region deletes the last copy

**Status:** fixed.

**Found by** the simulation's check of every removal, in the crash after each write of a delivery.

**How it showed.** The power failed when the center had stored a window's sums, but not its model. The region then lost its etcd data, so the center applied the sums alone.
A late edge delivered the model and deleted it. Counts were exact, but the window had no traces or profiles for good, and said so.

**Cause.** A delivery was a repeat if a record had its hash, whether or not that record had a model.

**Fix.** The center stores such a model before it confirms it. It still declines one that may have a key which the lost copy was without, since queries would not hide that.

**Cost.** The model is stored without its guide, which queries then make.

**Tests.** `TestAModelThatTheCenterHasLostIsKeptWhenItIsDeliveredAgain` in `test/sim`.
