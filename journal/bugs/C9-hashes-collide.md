# C9: hashes that stand for identity collide

**Status:** fixed.

**Found by** a model's reading of this journal ([duplicate-index](../duplicate-index.md), [stitching](../stitching.md), [deriving-rows](../deriving-rows.md), [profile-drafts](../profile-drafts.md)).

**How it showed.** Two stacks of 1,025 frames with 100 and 300 samples become one with 400. The other rates are arithmetic.

**Cause.** Fingerprints have 64 bits, join keys 60 and value digests 48, and contents are never compared. A stack's hash is a polynomial modulo 2^64, which some orders of frames defeat whatever the seed.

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

## Stacks and value digests: fixed

**Stacks.** A node is now found by its parent and its name's number, and a name by comparing its text. No hash stands for either.
A reference profile takes 1.2 ms of CPU from its gzip to the model, against 0.66, with the files of [H5](H5-merged-identities.md) included.
`TestDifferentStacksNeverCountAsOne` in `internal/model/stacks` failed before.

**Digests.** One is now 63 bits of the pair's hash. With a million opaque values against a thousand kept ones in every window of twelve regions, that is one collision in 1,400 years.
None looks like an old one. A shape says which width its digests have, so frames of version 2 are read as they are.
An opaque value takes 2 bytes more in segments and chunks, and frames have version 3. `TestOnlyAValuesOwnDigestIsCountedWithIt` in `internal/model/values` has two values whose top 48 bits agree.

## Named values: fixed

They were still told apart by 64 bits. With a million new ones in each window, and 200,000 kept, twelve regions would have confused two every 15 years, by arithmetic.

A shard's catalog and a slot's owner now compare contents. The writer's dictionary, which does not read what it knows, and the readers' shared entries go by 128 bits.
Shapes still have 64, but only those of one service can meet in a writer, and of one operation in a reader.

**Cost.** A second multiplication for each 16 bytes of an attribute, and 8 more bytes for each attribute in flight and each entry of a writer's tables. The CPU was not measured.

**Tests.** `TestAWriterTellsApartValuesWithOneHash` in `internal/span/record`, `TestACatalogTellsApartValuesWithOneHash` in `internal/span`, and `TestAnOwnerTellsApartValuesWithOneHash` in `internal/model/values`. Each forces a collision.
