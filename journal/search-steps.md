# Searching twelve regions from the center

The figures here were measured on b28d206d.

## The problem

A search must show results as they come, end when nobody waits, survive dead nodes and cut links, and say exactly what it did not cover.
Only a region can open a call on the link, and the center's reply holds 8 kB. The alternatives below were weighed by reasoning, and not built.

## Who drives it

| Option | Why not |
|---|---|
| A region runs the search and pushes progress until it is told to stop | It needs a message to cancel, and a timeout for when that is lost. The center may also reject hits, and then needs more |
| The center holds each node's position, and regions keep nothing | The positions of a few hundred nodes do not fit into a reply |
| **The center asks for one step of 0.6 s after another, and the shipper remembers the positions** | A region idles for a round trip between steps |

With steps, leaving needs no message, the budget is a test in one loop, and progress is the last report. A new shipper knows no positions and begins again; the center ignores the traces that it has seen.
Steps travel as recalls do, on the same waiting call.

## Which traces come first

At 500,000 spans/s, the 20 newest matches are milliseconds old, and their parents are still in their senders' batches. Jaeger shows a search's traces without fetching them again.
So a region first searches back from 15 s ago, and takes the last 15 s afterwards. The first version gave those half of any step that began without a hit. In 3 searches of 18 under load, 9 to 13 of the 20 traces were then partial.
They now get their half only after 3 s. That change was not measured under load.

The first version also asked every node for all the traces that a step wanted, which is three times the work on three nodes.

## Structure across regions

A region looks for one side of `&&`, `>` or `>>`, gathers its own spans of each such trace, and applies the query. If that fails, the trace may still match with another region's spans.

- For the right side of `>` and `>>`, a region that has every parent can say no by itself.
- Otherwise the center sends the ids to the *other* regions. Only the traces that have spans there, about 5%, cross the first region's link.

Always taking the right side would make `{order} >> {failure}` read every failure. So the center first asks the indexes how common each side is, which costs a round trip. All regions must take the same side, or a trace with one side in each could be missed by both.

## Sides that rarely meet

When both sides are common and rarely meet, that was slow: one such search found 2 traces in its 10 s, and said that it had covered 4 s. Each candidate costs several requests to gather.

A ring file already has two indexes: from a trace to its requests, and from a term to its requests. Joined, they say whether a trace seems to have a span on the other side, and no request is read.
A region now takes up to 4,096 candidates from a scan, asks every node that question, and gathers the likely ones first.

| Option | Why not |
|---|---|
| Scan both sides and intersect their ids | It inflates every request of the second side too |
| Drop the unlikely candidates | The other side may be in another region, or further off than the 15 s that are joined |
| Check them only at the end | A call that always crosses regions would wait behind 65,536 candidates. So each step checks one batch of them |
| **Put them off** | The join only orders the work, so it can lose no match. A search that finds too few is no quicker, and at first covers less time in full |

Seconds for 20 traces of one service below another, with a round trip of 150 ms. Each row is one run of each build, on 12 cores.
The rare pairs are among the 150 busiest services, with about 65 calls in 6.5 million spans.

| | Before | After |
|---|---|---|
| Seven rare pairs, at 400,000 spans/s | 3.5, 4.0, 6.5, 4.7, 2.0, 10.4 (12 found), 2.2 | 1.9, 3.2, 1.9, 1.7, 2.3, 2.0, 1.4 |
| Three drawn pairs, likewise | 0.8, 4.9, 1.3 | 1.1, 2.2, 1.0 |
| The three busiest, likewise | 0.6 to 0.7 | 0.5 to 0.6 |
| One `&&`, likewise | 6.3 | 2.1 |
| The seven rare pairs, on idle edges | 1.3, 2.0, 2.7, 1.4, 1.1, 4.9, 1.3 | 0.8, 1.4, 0.9, 0.8, 1.1, 1.5, 0.9 |
| An `&&` without a match, likewise | 8.0 | 7.8 |

The load ended before the old build's last three searches did, which favors it. Acknowledgement p99 over the whole load was 843 ms before and 117 ms after. Neither was compared with a run without searches, and the disk was shared.
What is left under load was not profiled. The batch of unlikely traces in each step, and the wait behind work on models, are the first suspects.

## Giving way

Waiting for an idle core at every piece of work would hold up the search for one id for a whole merge. Never waiting would let a scan take a core from the model. So 5% of a core is free, with a burst of 0.4 s, and the rest waits behind all work on models.
Requests are read from the disk before the turn is taken.

The first run under load did not show that this works. Three edges, the center and the load shared 12 cores, so each edge believed that it had nine turns to give, and the disk was shared with other work.
The median of each second's acknowledgement p99 was 36 ms in a minute without searches and 64 ms in the next with them, with eleven seconds of 0.6 to 1.2 s whose cause was not found. Data age was 134 and 116 s.
The second run gave each edge two cores of its own and a disk in memory, and switched the searches on and off every 6 s. Its figures, in the page on performance of b28d206d, show a small cost. Both are single runs.

## Dropped keys

A key that is dropped later is still in the index. A hit is always checked against the request without that key, and a condition that names the key never asks the index.
Progress is given as time covered, and not as requests read, since that count would tell whether a guessed value had been sent. A search under any key still reads one more request for a right guess, which takes under a millisecond and is not reported.
