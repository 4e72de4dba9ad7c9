# W127: a late nested consumer counts twice once keys are thinned

**Status:** fixed.

**Found by** a review of the graph's fixes, by a model.

**How it shows.** A consumer span comes later than the one around it, in a region that has given up its spare keys. 60 messages counted as 80, in marked windows. It was shown only in a test.

**Cause.** The fix of W31 took the claim from every late consumer span, so that a join could withdraw a `receive` span above it.

**Fix.** Only the children of `receive` spans do without a claim. Their joins can still be lost; see Z7+.

**Tests.** `TestANestedConsumerCountsOnceWithoutSpareKeys` in `internal/center`.
