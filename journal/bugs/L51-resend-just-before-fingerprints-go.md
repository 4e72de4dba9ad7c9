# L51: a request counts twice if it is sent again just before its fingerprints are lost

**Status:** open. It is what the fix of [C10+](C10+-same-request-after-declare-lost.md) left.

**Found by** the model that fixed C10+, from the code.

**How it shows.** A request is sent again, and all holders of its fingerprints die before that window is committed. After `declare-lost` it counts twice, in a marked window.

**Cause.** Only intake looks for digests, and it saw no need to.

**What to try.** Looking for every request at intake would make each acknowledgement wait for other nodes' reads. The shards would have to look, but only one of them gets a request's digest, and records that are set aside no longer name their request.

**Tests.** `TestTheSameRequestCountsOnceThoughItsFingerprintsGoJustAfterIt` in `test/sim`.
