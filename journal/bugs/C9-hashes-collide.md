# C9: hashes that stand for identity collide

**Status:** open.

**Found by** a model's reading of this journal ([duplicate-index](../duplicate-index.md), [stitching](../stitching.md), [deriving-rows](../deriving-rows.md), [profile-drafts](../profile-drafts.md)).

**How it shows.** Two stacks of 1,025 frames with 100 and 300 samples become one with 400. The other rates are arithmetic.

**Cause.** Fingerprints have 64 bits, join keys 60 and value digests 48, and contents are never compared. A stack's hash is a polynomial modulo 2^64, which some orders of frames defeat whatever the seed.

**Tests.** Expected to fail: `TestDifferentStacksNeverCountAsOne` in `internal/model/stacks`. No test shows collisions of fingerprints, join keys and digests.

## Fingerprints: fixed

They have 80 bits, which is one collision in 6,000 years at worst; see [the arithmetic](../remembering-spans.md#collisions). Files of releases are read as they are.
It costs 2 bytes for each span on disk and in memory, and a second hash. `TestFingerprintsWithOneHashStayApart` in `internal/edge/dedup` shows that the new bits count everywhere,
and `TestASpanThatAReleaseCountedIsADuplicate` in `internal/edge/shard` that old files still answer.
