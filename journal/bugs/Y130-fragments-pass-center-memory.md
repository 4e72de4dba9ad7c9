# Y130: spans with missing parents take the center far past its memory

**Status:** fixed.

**Found by** an independent test of overload, run by a model.

**How it showed.** Two million requests in one window, whose callers sent no spans, took a center of 512 MiB to 1,824. An overloaded region makes such models, as it refuses parts of traces.

**Cause.** The model took only 52 MB, but had four million ends: a server's fragment has one for its parent and one for a client that may share its id.
Every stage of applying it held all of them in a large form, and most held several copies.

| Stage | It held | Now |
|---|---|---|
| Decoding the links | Them in order of key, a second list in order of piece, a third to sort with, and the same again for the ends | One list, which is sorted in place |
| Finding the ends | A `model.Boundary` of over 130 bytes for each, and a copy of the whole list | Varints for what differs between like spans (`model/packedends.go`) |
| Decoding chunks | Up to 16 at once, however many ends they had | As many as have 262,144 ends |
| The query index | 121 bytes for each fragment, then joined, and then joined to the model | Its parts go to scratch files as they are made, and are stored from there. A chunk's preface no longer repeats its links, which also saves disk |
| The ask | Every end, twice | Two numbers for each |
| A step of the joins | Every end, and maps of every correction with and without the new ends | A batch of keys at a time, by the ledger's memory. Only counts of like changes are kept (`sums/changes.go`) |

| The center's peak, in MiB of 512; one run each | |
|---|---|
| With the faster model, before any change | 1,902 |
| With packed ends of 40 bytes, batches, scratch files and the shorter preface | 674 |
| And varints, sorting in place, and half the chunks at once and half the memory for scratch files | 541 |

The steps were not timed apart. The script allows 640.

**Batches.** A step follows keys to groups and groups to keys, so the ends that bear on each other form components, and a batch takes whole components.
A bit for each of the region's own ends says that an earlier batch has settled it. The tests of `sums`, `ledger` and `query` (short), and those of true calls and rules, also passed with one key in each batch.

**Wrong at first.** We meant to slice a step by the tags of traces, but the column of keys does not have those. Remembering the keys that earlier batches had seen would take 24 bytes a key, and could part a group whose key is also in a model out of reach.
We also expected fewer copies to be enough. The model, its query index and its sums together were 420 MB, so some of that had to leave the memory.

**What stays.** Applying a model still takes about 110 bytes for each end, so memory that is smaller than that is passed, as in [Y20](Y20-one-model-can-pass-memory.md).
A step is not split while one of the region's models in reach has claims, which only those of releases up to 1672ed94 have. The anchors of one answer are not packed.

**Tests.** `TestManyFragmentsTakeLittleMemoryAtTheCenter` and `TestACenterWithLittleMemoryCountsEachCallOnce` in `internal/center/query`; `gray/fragments_pass_center_memory` in `test/cases`.
