# The writer's second attempt: tables by service

## The problem

After [shapes and runs](shapes-and-runs.md), a running edge spent 546 ns a span on inflating and 1,153 on the walk and the record. The aim was 900 for both,
and twice the speed of `2a0b32d` for every sender.

**Both aims were missed.** The walk and the record are 30% cheaper, inflating 7%, and a frame is no smaller. Only JSON reached twice.

## What was kept

Gains are ns a span on the reference workload, each from runs side by side on a busy machine.

| Change | Gain | Cost |
|---|---|---|
| **An attribute is checked only when the dictionary lacks it.** A hit was checked when it was added | 80 off the walk, with a shorter hash | The parser alone no longer proves a request valid |
| **A table for each service**, read in order before its probes, in front of the writer's one table. With the next two lines, which were built together | 95 to 145 off encoding | 40 MB for 2,100 services. A value that another service has a code for is inline once more often: 1.5 bytes |
| **The writer keeps its entries' contents.** Defining one again in a new segment is a copy, so encoding knows nothing of segments | | 10 MB, by estimate |
| The loops that probe, divide and spell out were rewritten until the compiler spilled nothing: 20, 42 and 50 instructions an attribute became about 16, 20 and 38 | | More `unsafe` |
| **A request is encoded in its turn to be decoded**, and its inflated bytes are freed before the wait for disks. Under the segment's lock only a copy remains | Inflating fell from 597 to 431 in whole edges, one run each. Later runs gave 407 to 560, so much of that may be the machine | The sample's traces are copied out first, at the highest rate that it can have |
| A size must lead its slot twice as long to get a code. Before, 2,700 sizes got codes by chance, and filled the tables | About 25, with a plain map in place of the list of services by last use | |
| Four literals in each step of the inflater's lanes, not three | 25 | |
| A holder appends a slice's items as it reads frames, with no copy between | 7, and the garbage of staging | |

The first version of the tables gained nothing. Each first use of a value in a service looked into the writer's table, at about 400 ns a look, and message sizes made 0.2 of those a span.
Looks are now rationed by key: each new code earns four, and each success one more.

## Results

All builds ran in one thread, in turns of 8 requests, with the second-level cache flushed before each turn, on a machine with a load over 100. The traffic is
a third of the requests of a sixth of the services for 120 s, with a new segment every 15 s; the figures are of the second half. The captures are whole. Each row is one run, in ns a span.

| Sender | `2a0b32d`: decompress + record | Before | Now | Against `2a0b32d` | Bytes: `2a0b32d`, before, now |
|---|---|---|---|---|---|
| Reference, gzip | 684 + 930 | 396 + 883 | 370 + 616 | 1.6 | 51, 54, 51 |
| zstd | 336 + 899 | 336 + 856 | 334 + 596 | 1.3 | |
| snappy | refused | 214 + 803 | 213 + 551 | | |
| None | 851 | 821 | 561 | 1.5 | |
| JSON, gzip | 5,338 + 1,019 | 2,248 + 956 | 2,201 + 723 | 2.2 | |
| Small batches | 940 + 1,390 | 560 + 1,280 | 530 + 912 | 1.6 | 54, 58, 56 |
| 50 services in a request, 10 spans each | 844 + 1,164 | 400 + 1,056 | 370 + 874 | 1.6 | 58, 57, 55 |
| Fat | 4,411 + 1,250 | 3,689 + 1,338 | 3,645 + 826 | 1.3 | 52, 57, 54 |
| Direct | 680 | 619 | 524 | 1.3 | 48, 47, 50 |
| astronomy-shop | 511 + 906 | 299 + 894 | 290 + 757 | 1.4 | 39, 53, 53 |
| hotel-reservation | 173 + 279 | 126 + 287 | 118 + 265 | 1.2 | 29, 37, 37 |
| trainticket | 155 + 195 | 108 + 147 | 103 + 150 | 1.4 | 26, 23, 23 |

JSON's first figure includes converting it, with today's converter in both later columns. `2a0b32d` made no shapes, and left rows to the shard.
An uncompressed request also costs 220 to 460 in all builds, which the recall ring spends on compressing it.

In whole edges the two stages took 597 + 1,285 before, and 510 + 774 and 455 + 773 after, in single runs while other work shared the machine.
**In a writer's first 20 s nothing is gained**, since every service is still filling its table: `BenchmarkServer` took 1,450 to 1,740 before and 1,550 to 1,620 after.

## What failed

| Idea | Result |
|---|---|
| **No digest for an id**, which is a key that closed without one repeat. We guessed that no writer would ever name its values | It gained 30, 300 on fat spans, and 4 bytes, and the results above include that. But an id can turn into one hot value, as when a client retries one order. On three edges, 3,000 uses after 6,000 ids regenerated as 2,974 and 26 placeholders, where `2a0b32d` was exact. With digests they are 3,000 again |
| Hashing with AES, in assembly: 28 instructions an attribute for 58 | 25 off the walk. The loop waits for each attribute's size before it can find the next, and for the request's bytes |
| Huge pages for the writer's tables | No gain |
| Linking a request's traces without a branch | 10 worse |
| Neighbouring codes for the values of a key | Nothing for the writer, and the reader that wanted them was redesigned |
| The inflater's steps one lane after another, in 35 instructions for 39 | No gain: the processor does not overlap the lanes by itself. It is still bound by the wait for three lanes, and there are no registers for six |
| Shorter, wider or prefetched copies of matches | Within 3% |
| A CRC with four sums, in AVX-512 | 10, which is not worth assembly |
| The CRC after each round, while the output is in the cache | No gain, also on fat spans: the library's loop waits for its own sum |
| Reading the output's memory before each round, in a running edge | The copies were faster by as much as the reading took |
| One shared list of free buffers, in place of one for each processor | Perhaps 15, within the noise. Kept, since it holds fewer |

## Only reckoned

- **Predicting each attribute from the operation's last span.** In Go a compare of 40 bytes costs about what their hash does, and the AES trial bounds that gain. Only runs of constants and ids get cheaper,
  by about 100 in all. It would be a second path beside this one, and spans with optional attributes would often fall off it.
- **One pass for the walk and the record.** It saves storing and loading 16 bytes an attribute, about 30. Requests of 49 spans, whose data all fits the cache, are walked no faster than those of 430.
- **Codes of one byte that count within a key** would save about 3 bytes. With codes by service, each segment would define a shared value once for each service.

## What is left

I guessed that the record was bound by its 2 MB table, and then that it was bound by a few hot loops. Neither held: of 600 ns, hashing takes 80, the three loops 105, and no other function over 30.
By our estimate it is 4,500 instructions a span, on a core that runs 3 a cycle while its sibling is busy. The kernel's 480 was measured beside 590 for the library's inflater, which takes 684 here, so
on this scale it is about 550. We are near that on the reference workload, and have no kernel for the other senders.

To halve it again, one routine in assembly would have to take a usual span from its bytes to its shape and variables. We reckon 200 for that, at the price of having the walk written twice.
