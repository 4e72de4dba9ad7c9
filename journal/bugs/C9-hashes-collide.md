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

## Join keys: fixed

A key of 60 bits met a stranger's every 13 days, by the arithmetic of its time. With today's keys and reach, 5 million ends a minute each meet 3.7 billion anchors, which makes it about once an hour.
Each end now has a check of 24 more bits from a second hash, and is joined only if that agrees: about once in 2,000 years. Sixteen of them differ within a trace, where keys had only 44 bits.
Ends are still found by their keys, so those of earlier releases, which have no check, join as before.

Two more hashes had the same fault. A shard kept 32 bits of each span's id, so a fragment could claim a wrong span of its own trace; it keeps 63. And a claim found its shape by 32 bits; its sketch now decides between shapes that share those.

**Cost.** At 10,000 spans/s, the reference load's reserve grew from 1.7 to 2.1 MB a minute and its answers from 29 to 39 kB. A shard remembers about 10 million spans in 96 MB, where it had 11 million in 64.

**Tests.** `TestSpansWhoseKeysCollideAreNotJoined` in `internal/center/query`, and `TestALateChildIsNotTakenForThatOfALikeID` in `internal/model/regen`. None shows two shapes that share a hash.
