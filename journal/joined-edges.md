# Calls that a border or a seal cut

## The problem

Service edges were counted inside each model. A call whose two spans are in different pieces was in no edge, although
regenerated traces joined it. Holding the service graph against an export showed it: 1,731 of 80,388 calls were missing, and
nothing said so. A test that also sends one span in 20 a seal late lost 18,317 of 157,435.

A fragment knows its own service but not its caller's. That is in another model, which may come earlier, later, or
hours later from a region whose link was cut.

## Options

We built only the last, so the others have reasons and no numbers.

| Option | Why not |
|---|---|
| Join in the query | An hour has 720 models with 190,000 fragments each |
| Join while applying a model | Two regions apply at once on different nodes, and neither sees the other. Carrying fragments to the region's next delivery mends that, but leaves the newest minute short for a minute, and adds to the data's age |
| Redo a window's edges whenever a neighbour arrives | Every arrival would spoil the roll-ups of all regions |
| The keeper joins each pair of models once, and only adds | |

## What we built (5d8d5d4)

Applying a model writes both ends of its cut calls after its sums, sorted by key, so a join is one pass over two lists.
Each region has a cursor into every region's models. The keeper joins the pairs between the old cursors and the new, and moves them
in the transaction that stores the calls. So a crash repeats work but never counts twice.

The calls hang on the region's newest record, whatever their window, and are treated like late spans. They stop changing when the
next record comes, so a roll-up takes all but the last record's and is never spoiled.

A fragment that describes its parent instead of naming it is resolved from the earlier model's shapes. That decodes trees, and is not
measured at the full rate.

The test now matches the workload's true counts and errors exactly, by region, caller, callee and window, also when one region delivers
15 minutes after the others.

## Cost

For a reference minute of 12 regions, on the shared machine:

| | |
|---|---|
| Ends in a region's sums | 4.3 MB, beside 14.5 MB of sums. They stay as long as the sums do, though only joins read them |
| Joined calls of a region | 0.47 MB |
| Joining the 12 models of one minute with each other | 3.8 CPU-s. With earlier minutes in reach it is more, which we did not measure |
| Finding the ends | 0.6 CPU-s a model. It first ran in line, which delayed every window; 883240c runs it beside the tally |

## What is not exact

A model does not keep which fragment had which duration. So a cut call's duration is dealt from the fragments of the same operation and
band, whoever called them. A service that gave up `joins` ships only some keys, and its cut calls are short, under its coarsened flag.
