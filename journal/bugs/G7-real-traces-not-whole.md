# G7: real traces lack spans and say that they are whole

**Status:** fixed. The last section says how; the rest is from the first fix.

**Found by** an independent review of the design, by a model, and a test of the center's answers.

**How it showed.** In seven ways. In one, 5 of 12 exemplars had three of their six spans.

**Cause.** A trace counted as whole unless a doubt was on record. Doubts were judged by the spans' own times, were stored once, and were partly only in memory.

**Fix.** Every piece carries its time of arrival. At each read the center works out which times the trace needs, and whether one way covers them in every region.

| Way | Now |
|---|---|
| Other regions searched for an exemplar only since the chooser's part began | They search their whole rings |
| A sampled trace's end was clipped to its first bundle; a sender's clock was ahead | Each span's end is checked against its own arrival |
| A stored recall kept the notes that it had then | It stores when it asked, and each region's lapses |
| That a node had left was only in memory | The roster is in the region's etcd |
| A deleted ring file passed for an expired one | It is a lapse, unless the ring's reach has passed it |
| A consumer ran after the exemplar was fetched | A producer without a child gives a note to all that was fetched once |

**Costs.** `TFXM` and `TFXE` have version 2, and `TFXR` is new. A piece takes 8 more bytes before compression. A round of exemplars reads the wanted buckets of every index
in the ring; that was not timed. An exemplar whose spans came over 15 s late can have a note though it is whole, as has one whose consumer starts a trace of its own.

**Left.** Work that ends over 15 s after every known span, and is not the first consumer of a producer, leaves no sign in a stored trace. Nor does a consumer in a sampled trace,
until the round that brings it. To note these would be to note every trace. Exemplars stored by earlier builds do not say how far back they were searched,
and nodes that left before the upgrade are not in the roster.

No better note is possible from what the center has. A trace has no end marker, and a fetch must end, so the center holds the same bytes whether or not more work followed.
A look-up by id asks the regions again, and so has that work; a search and `recall=false` do not.

**Following.** So each node now keeps the ids that it was searched for, for 15 minutes, and passes on their later spans as it does the sample's (`edge/supply/follow.go`). The center takes those rounds as coverage.
It costs a look-up for each trace of a request, in a table of up to 86,000 ids with 12 regions, and at most half of the exemplars' bytes. That was not timed.
At first the later spans came with a note for good, as only the search counted as coverage, and a recall that finds nothing new is not stored.
It must end at some age, and a node forgets the ids when it restarts. Work that only such a node gets, or that comes after the 15 minutes, still leaves no sign.

**Tests.** `TestAnExemplarHasMuchLaterWorkOrSaysSo` and `TestAnExemplarHasWorkThatOnlyARestartedNodeGotOrSaysSo` show what is left, and are expected to fail. For the fix, the rest of `later_test.go`, `internal/span/exact/whole_test.go`, and `TestFilesDeletedUnderARunningRingLeaveALapse` in `internal/edge/ring`. Each failed without the fix.

## Saying through when it is complete

The center cannot know that a trace has ended, but it knows how far it has looked. Each way in which a trace came already had a list of the times that it does not cover.
The first of those since the trace began is now its `complete_through`, and a trace takes the latest of its ways. Later work is a stated limit.

For restarts there were three options.

| Option | Why, or why not |
|---|---|
| The shipper asks the center again for the last 15 minutes' exemplars, and searches for them | By arithmetic, 12 regions have up to 86,000. That is 215 calls at 8 a round, and a search and a resend of 15 minutes' exemplars within one round's share of the link |
| The shipper hands its own list to a node that has started | It fails when all nodes restart, as in every upgrade, and in a region of one node |
| Each node keeps its list in a file | Chosen. It needs no message, and follows from the first request. The file is at most about 2 MB, and is replaced once a round, beside the search |

Later spans that a node had taken but not yet handed over when it stopped are still lost, and a node with a new disk follows nothing older than itself. In both cases `complete_through` ends before that node started.

**Tests.** The judge of every test in `internal/span/exact` now fails a trace that lacks a span from before its `complete_through`. `TestAnExemplarSaysThroughWhenItIsComplete` and `TestAnExemplarHasWorkThatOnlyARestartedNodeGot` replace the two that were expected to fail.
`TestASampledTraceIsCompleteUpToTheRegionThatIsFurthestBehind` is new.
