# Time within a window

**The problem.** A model knew only the window of a span. An outage of 20 s at 100% read as a minute at 33%, and 12 of 20 regenerated failures lay outside it ([H9](bugs/H9-burst-smeared.md)).
History cannot gain this later, so it went into version 5 of the model. It was allowed 5% more bytes.

There are two questions. A chart needs exact counts for short periods. A regenerated trace needs a time, and that must be right for a burst in one operation or one tenant too, and not only in a whole service.

## Options

| Option | Bytes for a reference minute | Result |
|---|---|---|
| Shorter windows | Not measured. Each window repeats its paths, shapes and cells | Not built |
| Counts for each service and 5 s | 117 kB, or 0.25% | **Built,** for the charts. It cannot place a burst in one operation of a busy service |
| Counts for each operation and 5 s | About 30 times that, by arithmetic | Not built. It says nothing of a tenant, and regeneration would have to search for trees that meet all counts at once |
| The time of each tree, to 2.5 s | 4.6 bits for each of 1.5 million trees, or about 0.9 MB by arithmetic | **Built,** for regeneration. Its operations and its tenant follow the tree for nothing |

Neither of the two replaces the other. A tree's time is only that of its top span, and flat or plain services have no trees, so exact counts cannot be derived from it.

**Timelines** are counted by a shard as it first looks at a span, before anything can be given up. Their 5 s are counted from 1970 and cut at the windows' bounds, so they are exact for any length of window.
They also count requests, since the UI draws those. Only a join can show that the top of a fragment is nested in another request, so such a span stays a request there.

**A tree's time** is one of the equal steps, of at most 2.5 s, into which its window is divided. Steps of 5 s would save a bit a tree, but would leave no margin for errors within the tree.
Trees of one shape and duration are sorted by time and coded by their differences, so a service with millions of one-span traces does not pay 4.6 bits for each.

## The gate

It does not look for bursts, as any rule for that would be a second thing to get wrong. For each operation and each service, it sorts the real ends and the regenerated ones, of all spans and of the failed ones.
The n-th of one list must be within 5 s of the n-th of the other, but for 2% of the spans. Steady traffic tests it too: sampling scores about 59 s.

## What failed

With only the steps, the reference workload scored 2.4 s at once. The others did not, and each miss had its own cause.

| Miss | Cause | Cure |
|---|---|---|
| Messy, 44.6 s | A span of a host whose clock is minutes off kept its distance from its parent only to a power of two | [Its real start](real-starts.md). A tree now ranks as slow if its spans cover a long time |
| Fleet, 16.3 s | A server ran for 86 s, and its children were fragments. Each was put into its idle time, and their stamps were used only if they lay outside it | A stamp now also bounds the place inside a parent |
| Messy, 34.4 s | A late span that names its parent by shape and duration got such a tree from any part of the window | The claim also has its parent's step. A fragment whose own step rules out its guessed place is moved to that step |
| Messy, 14.8 s and 55.9 s | We first blamed those claims again, wrongly. The rule that undoes a guessed skew at the next call also undid exact ones | It leaves a real start alone, unless the correction is within the error of the stamps |
| A plain service, one failure 13 s early | Flat trees share out calls evenly, so one had a child in the window before, which pinned it to the window's start | The tree's drawn time comes first, and that child gives way |

Dealt trees are numbered by duration after they are dealt, which parted a tree's time from its traits. A block with grades now keeps its order.

## What is left

- An export still has whole windows. To cut it by times that are good to 5 s would lose spans at its ends, and its counts would no longer match the sums.
- In a region of over two million spans a window, the quicker trees with a skew of seconds are dealt, so those spans' times are a guess. Messy at 150,000 spans/s scored 2.5 s and 4.7 s.
- A flat tree goes by one service's timeline, so a burst in one of its operations is spread over that service's traffic. Such spans are flagged.
