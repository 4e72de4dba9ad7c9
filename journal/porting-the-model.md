# Bringing b28d206d's fitter, merger and reader onto 1672ed94

This is the part of [the port](porting-in-slices.md) at the top of `internal/model`, with what the edge needed to follow it. The designs are in [shared values](shared-values.md) and [a model's bytes](model-bytes.md).

## What was decided where the two lines differed

| Subject | Kept | Why |
|---|---|---|
| What gives way last | 1672ed94's *extras*, after shared values | Without them, the times of very large trees cost other trees their tenants |
| Counts that are derived from the trees | Left out of a model only if the extras fit too | A tree that lacks a guessed value no longer gives the counts |
| Trees that are timed because they are irregular | b28d206d's rule, for trees of up to 16,384 spans | 1672ed94 times larger ones anyway, and they would use up the allowance |
| The bounds of a fitter's logs | 1672ed94's, with room for keys apart from trees | b28d206d's larger ones rely on its controller |
| Shedding, and the rules for layers, queries and polls | 1672ed94's | It solved the same bugs differently, and has released its names |
| A slot's body | b28d206d's report and parts | Merge workers can then store their own parts. Until they do, the leader keeps them in its scratch space (`edge/merge/bodies.go`) |

## Spelled values

They are on, and their switch is gone. The rules for layers were written after they were, and looked every value up in the catalog, where a spelled one has no entry. That merged with no conflict.
`Batch.PairUnder` now reads either kind (`TestLayersReadSpelledValues`).

A text is spelled only after thousands of new values of its key, which small tests never send. `TestSpelledValuesAreKeptFoundBlankedAndDropped` in `test` does, on real processes. It failed when we cut a byte off every spelled text.

## What merged cleanly and was wrong

`Model.Names` listed a model's names in order of their place in the file, but a difference names them in the order in which 1672ed94 listed them. So a new center could rebuild no delivery of an older region.
The tests of one build cannot show that. A test against the released program did.

## Tests that are gone

| Test | What guards its rule now |
|---|---|
| `TestANewTenureDoubtsWhatAnOldOneMayHaveHad` and `TestANewTenureDoubtsATraceOfWhichItOmitsARun` in `edge/shard` | They checked that a new shard tells its fitter which traces an earlier one may have cut, so that those get keys. Every span now has a key, and a fitter remembers no trace. `TestTreesCutByALostShardAreJoinedOrFlagged` in `model/regen` checks the joins |
