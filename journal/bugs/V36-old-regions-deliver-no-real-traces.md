# V36: regions of 2416ff7 deliver no real traces to a newer center

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** The documented upgrade has the center go first, so that sample is lost until the region follows.

**Tests.** None. It has not been reproduced.
