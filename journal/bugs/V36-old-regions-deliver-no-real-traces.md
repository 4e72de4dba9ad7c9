# V36: regions of 2416ff7 deliver no real traces to a newer center

**Status:** fixed.

**Found by** a model's reading of the documents.

**How it shows.** The documented upgrade has the center go first, so that sample is lost until the region follows.

**Cause.** The center's replies had version 2 of the message, which that release refuses, though they use nothing that is new in it.

**Fix.** They have version 1, which every release reads.

**Tests.** With the real programs, three edges of 2416ff7 delivered 0 of 50 sampled traces to c298602d, and all 50 to this build. `TestTheCentersRepliesAreOfTheFirstVersion` in `internal/span/exact`.
