# W2: a call is in no edge if its span has a side call under it

**Status:** fixed.

**Found by** an independent test of queries and exports, run by a model.

**How it showed.** 30 failed calls to a service that was down showed as none. Across regions, the caller's side had 180 of 200 calls.

**Cause.** Any call under a client took its place, as if it were its transport.

**Fix.** A call takes the place of the one above it only if it may be the same (`Making.carriedBy`). It names the same peer, or the outer one names nothing at all.
Failing that, a call that succeeded never stands for one that failed. An outer span with a peer and a method or status code also needs a peer that may be its own: an address for a name, or a longer form of the name.
A shard adds what only it can see: the inner request left the outer one no time for another, or it reached the service that the outer one names.

**Wrong at first.** Comparing peers alone doubled every call whose transport spells its peer otherwise. Asking who answered mended that only within one region, so times decide too.

**What is left.** See [W31](W31-layers-in-different-pieces.md). A call that succeeds, has no method or status code, and has a side call still looks like a wrapper, and counts only if its callee sends a span. That is [W195](W195-bare-call-with-a-side-call.md).

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, with its tokens and wrappers; `readers/call_with_side_call_vanishes` and `ledger/client_side_lost_across_regions` in `test/cases`.
