# W26: a search denied a pod that had failed

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it showed.** In a service of 1,200 pods, a search for one pod's failures answered "none", with no warning, for 59 of 60 pods.

**Cause.** A model notes when intake has left out values that may equal one that it keeps. It never did so for a resource's keys, though each edge keeps other resources whole.

**Fix.** Resources' keys get that note like any other, so the search says that it cannot know, and counts by value say that they are not exact. Models that earlier releases made lack the note, so [they are read](Z6-old-windows-unmarked.md) as if they had it wherever it could apply.

**Tests.** `TestASearchDoubtsAValueThatWasKeptOnlyForOtherSpans` in `internal/center`, which failed before.
