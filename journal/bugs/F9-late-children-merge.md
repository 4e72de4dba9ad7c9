# F9: late children of a busy operation regenerate as trees that never were

**Status:** fixed for new models. Those of version 3 lack what the fix needs, and regenerate as they did.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 100,000 requests of one shape each had one child, which came 13 s late. In the export 26% had none, and 20% had 2 to 7. A search of them took a minute.

**Cause.** Claims with one shape, bucket and 16-bit tag were taken to mean one piece. So were those on look-alike pieces of one trace. The center also took such claims for one caller.
Each claim looked for a free piece from the same start, which is quadratic.

**Fix.** A claim has a name: 32 bits of a hash of the trace's id and of its piece's top span's. Each name gets a piece of its own, also among pieces whose links share a tag.
The search for a free piece goes on from where the last one stopped, and heeds its context.

**Cost.** 4 bytes for each claim, in the model (version 4), its guide and the sums. With 100,000 claims on one shape and bucket, two still collide in one window of 56,000, by arithmetic.

**A wrong guess.** The test first had 5,000 fragments in one trace. The shard recalled only 4,102 of those, which is F10's limit and not this bug.

**Tests.** `TestLateChildrenOfPiecesThatLookAlikeKeepTheirOwnParents`.
