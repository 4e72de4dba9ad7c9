# Regeneration after traits

[Shared values](shared-values.md) replaced traits, grades and stands. The code that builds groups and regenerates them came from b28d206d, which lacked the fixes of 1672ed94. This entry says how the two were put together.

## What each line gave

| Part | Kept from | Why |
|---|---|---|
| Aims for causes, waits by tree, exact stamps of calls, the small block for searches, quicker JSON | b28d206d | They are the gain. See [what regeneration costs](regeneration-cost.md) and [H6](bugs/H6-timing-gates.md) |
| The bound on an export's tables and filters, the cap on a trace's spans, timed trees of a million spans, `Unpaired`, the `rv` of regenerated traces | 1672ed94 and later | b28d206d had an earlier form, or none |
| Claims with their steps | 1672ed94 | Only old models have claims, but those of versions 5 and 6 need the step to give a late child its own parent |
| A path's usual skew, if only timed trees have one | 1672ed94 | Both lines fixed [H36](bugs/H36-dealt-tree-takes-a-timed-skew.md), and had the same test |
| Which slight skews undo a far one | b28d206d | Likewise. The test of both lines passes |
| Leaving out a restored region's copies of spans | Neither | It belonged to b28d206d's own recovery, which was not taken |

## Two guards that failed

**A burst in a large trace moved.** We took `TestABurstInALargeTraceStaysWhereItWas` for a loss of the large tree's times. But the times were there. A trace's top was put anywhere in its step of 2.5 s, by a seed that follows from the model's bytes,
and the test allows 1 s. So it had passed by the luck of that seed. A timed tree and a fragment have their end to 76 µs anyway, and now regenerate there, at no cost in bytes. On Zipkin's capture, bursts were 1.0 s off and are now 0.0.

**Late servers started before their clients.** With exact stamps, a server is placed by its end. Its client's duration is rounded down by up to 2%, which can be more than the network took, so 67 of 2,000 children in `TestALateServerThatFillsItsClientStaysInsideIt` lay outside.
A server that ended within its client now starts inside it, if the client's bucket allows that. This is the rule of [W23](bugs/W23-late-children-stick-out.md) for the new path.

## Aims in small blocks

`TestSharedCausesKeepTheirP99AndChildrenStillFit` allows 60 of 6,000 children outside their parents. An unrelated change of the model's bytes drew 61, and twelve seeds showed that the search had no margin.

| Change | Children outside, over twelve seeds |
|---|---|
| None | 36 to 62 |
| A last penalty of 0.3, not 0.1; or of 1 | 60 to 95; 79 to 140 |
| Ten times the work for every block | 4 to 15 |
| **Three times the work for a small block with aims** | 11 to 30 |

Judging fleet's seed 53201 took 91 CPU-seconds before and 90 after, in one run each, and its timing measures were the same.

## Tests that went

`forgetting_test.go` tested a shard's memory of earlier spans, which [one index](one-index.md) has replaced.

| It had | What guards its rule now, in `busy_test.go` |
|---|---|
| `TestABusyShardStillKnowsWhichParentsAreWanted` | `TestASmallBusyShardJoinsSpansThatComeWindowsApart`, with a late parent |
| `TestAChildWhoseParentMayBeForgottenFlagsItsService` | The same, with a late child. No parent is forgotten, so it is joined where it used to be flagged |
| `TestALateChildIsNotTakenForThatOfALikeID` | A test of that name. The words that it made collide are gone, so it tries 2^34 pairs of ids |
