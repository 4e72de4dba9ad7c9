# Remembering requests when spans must be forgotten

## The problem

A region must forget the fingerprints of spans when its disks are short, which on small machines is after 16 minutes. A later resend then counted twice ([C8](bugs/C8-resend-past-horizon.md)).
[An earlier entry](remembering-spans.md) shows that 57 bits for each span are needed to know a resend *in any batch*, and turned down a digest of each request as a replacement for fingerprints.
But SDKs and the shipped Collector resend the same request. So digests are now kept beside the fingerprints, and outlast them.

## Decisions

| Question | Chosen | The others |
|---|---|---|
| What is hashed? | The sum of a hash of each span's ids, times, kind and service. If a span lacks an id, also the whole request | Hashing every request whole needs no special case, but reads 700 bytes a span and not 49 |
| How does a digest become durable? | It is an item in the request's frame, so it is replicated, cut and replayed with its spans | A file that intake writes itself would need its own replication, and could name a request whose frame was lost |
| Who stores them? | Shards pass them to the leader, which makes one file a window, in the format of fingerprint files | A file for each shard would pass the 32,768 that a region lists within 7 hours at 80 shards. Cutting them out of fingerprint files as those go would make forgetting need reads and free room, just when the disks are full |
| Who looks? | Intake, which answers a match with success | A shard has only its own traces of a request |
| When? | If a file older than half the horizon has the request's latest end. Fresh requests match none | Looking only where fingerprints are already gone is a race: they can go between the acknowledgement and the shard's read |
| What if the file's holders are away? | The request is refused for now if the fingerprints have gone too, and otherwise left to the shards | Always refusing would stop late data that the shards can set aside. Always taking would count twice for a passing fault |

The first draft filed a digest under its request's earliest end. One late span in a request is then enough to put an old time in a new file, so late requests would be looked for in many.

## When even digests do not fit

By arithmetic, 500,000 spans/s in requests of 398 take about 2 GB for two days in each copy, and in requests of 50 eight times that. A disk of 8 GiB cannot hold the latter.
The region must then refuse or forget.

Refusing would mean that the pace of intake counts each request as 180 spans, since a digest is kept 180 times as long as a young fingerprint. That takes a third off what a small region carries
with large requests, and four fifths with small ones. Senders drop what is refused for minutes, so it trades a certain loss for a rare double count that is marked.
So digests give way, but last: only when no old fingerprint is left to go, and never within a twentieth of the disk budget.

## The center's copy

This was first built in b28d206d. The wrong guess below is of that build.

| Question | Chosen | The others |
|---|---|---|
| What does the region ask? | For a whole file, which the shipper caches. The file's record stays in etcd, so fresh requests still cost nothing | A question for each request is a round trip of 150 ms. A Collector's queue of 1,250 requests a second would need batching, on a lane that carries five calls at once |
| When is a file sent? | Once the spool is empty, no older data is unread or set aside, and no model [waits to be judged](counted-bytes.md) | With its own model, as first proposed, or after the next window's, as in b28d206d. But one shard may have left a request's spans unread. If the region were then lost, its resend would be acknowledged and never counted |
| What if the link is cut? | The request is taken, and its windows are marked | Refusing is what we do while a holder in the region is away. But a sender whose clock stands still matches the oldest files for ever, and would be refused for as long as the link is cut |
| How much of the center's disks? | At most a tenth, and what they take comes off the models' half of the limit | A share of their own let third copies fill more of each disk, and a center at its limit then stopped when one node of four died. Two hundredths was the first bound. That is ample beside real models, but the test's center has 1 MiB, and kept too few |
| How does a rebuilt region list the files? | By one question | b28d206d took a round trip for each, which is seven minutes for two days at 150 ms |
| Which requests wait for that list? | After the group opens, those that ended over a grace earlier | b28d206d held all that ended before a node's start, at every start of any node. No later request can be in a model at the center |

**A wrong guess.** At first, any moment without a connection counted as a cut link. An independent check then counted 20 spans for 10 when a sender was already retrying as the rebuilt edges started, which is what a Collector does.
It counted 15 to 19 just after the shipper or a center node was killed. A link now counts as cut only after 20 s of silence, and old requests are held for up to 7 s after an opening. They are not refused, since some senders never retry.

So after a rebuild, the requests of the last two or three windows are not recognised. Those windows are marked.

## Marks for bad clocks

A resend can change sides between its arrivals. The table says what finds it once its fingerprints have gone.

| First arrival | Second | Before | Now |
|---|---|---|---|
| Good | Good | The center marks windows before the forgotten time | The same |
| Bad | Bad | Marked if the clock had run, was one of 256, and had arrived within a day | Its resource's forgotten times, or those of all that found no room |
| Too early | Good | Unmarked | The same lists. Good spans pay one comparison, unless some forgotten time lies ahead |
| Good | Too late | Unmarked | The range of all forgotten good times |

One set of forgotten times for the whole region would be simpler. But one host whose clock is three hours ahead would then put the present in it, and every window would be marked for good.
For the same reason, times that have lost their resource count against good clocks for only two days.

## Cost

`BenchmarkDigest` in `internal/span/record` took 9 to 14 ns a span for a request of 512, on a shared AMD EPYC VM that was busy. Hashing each span straight after writing its 49 bytes took 19 ns, on a request of 6.
In the profiles of three running edges, over a minute of 7.5 million spans, digests took 0.12 of 58 CPU-seconds. That is 16 ns a span, or 0.2%.
