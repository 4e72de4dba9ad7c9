# An index of every value in the ring

The figures here were measured on b28d206d.

## The problem

An operator with an order id and no trace id found 1 order in 100, although the edges held all of them. Reading a ring costs over 700 ns a span,
so ten minutes of a reference region would take over 200 CPU-seconds. An index was allowed 90 ns a span while nobody searches.
**It costs about 200 in a running edge, so that target is missed.** The rest of this file says where the time goes.

All figures are from a 32-vCPU AMD EPYC VM whose other cores were overloaded, at load averages of 25 to 170. The edges took about 6,700 to 7,600 ns a span in all.

## What to hash

A prototype measured these options on captured requests, outside an edge.

| Option | ns a span | An id in a region's hour | Verdict |
|---|---|---|---|
| A Bloom filter for each request | 50 to 65 | About 3 s, and 8.8 GB read (computed) | Too slow to search |
| An index for each file, of the hashes that the walk already makes of whole attributes | 62 to 82 | 55 ms with the key; 2.5 s without, by trying 47 keys | It needs a list of keys, and a look-up for each order of fields and each type |
| The same, of a hash of the value, with a few bits from the key | 107 to 153 | 0.1 to 0.2 s without the key | **Chosen** |

The prototype's advice was the second, as only it fitted the budget. But the search box gets an order id without its key, which is the main case.
Keeping each file's list of keys means reading every new attribute anyway, which is most of the third option's extra cost. It would also have frozen the walk's hash as a format.

Four bits come from the key. With none, a customer's number would collide with every message size. An entry has 32 bits, shared between the term and the request's number, so files of small requests get more false hits rather than a limit of 8,192 requests.
The index takes 10.5% of the requests' bytes, or 11 bytes a span.

Failed spans, and those of 500 ms or more, list their terms a second time. Nearly every request has some failure, so without that a search for a healthy tenant's failures would read two thirds of the ring.
The reference workload has 2.7 terms a span with them, where the prototype counted 2.4 without. Their CPU was not measured by itself.

## Making it cheaper

`BenchmarkContents` times the finding of terms, with old and new run side by side. The running edge's figures are from CPU profiles of two different runs, at 500,000 spans/s on shared cores and at 330,000 on pinned ones, so they show only roughly what changed.

| ns a span | Benchmark | In a running edge |
|---|---|---|
| First version: pick out the attributes that are new in the request, parse each, and hash its value with XXH3 | 99 | 211, of which picking out is 86 |
| One hash of a masked 48-byte block for strings and integers, with no branch on type or size; a table of half the size, cleared for each request | 89 | 128, of which picking out is 26 |
| Adding the terms to the open file, and sorting and writing them at its seal | 12 for the sort (`BenchmarkSeal`) | 69; at most 45 in the longer first run |

The astronomy shop's capture went from 266 to 187 in the same change, which also lets attributes of events skip those that repeat. The parts of that change were not timed apart.

These gained nothing:

| Guess | Result |
|---|---|
| Wrong guesses at branches are most of the cost | Removing them gained a tenth. The loop has over 200 instructions a term |
| Bounds checks and spilled registers are the rest | Two loops over raw pointers: 83 and 92 ns, against 82 and 90 |
| 256 buckets sort faster than 1,024 | 4.5 and 5.3 ns a term, against 4.2 and 5.1 |
| The encoder pushes the request out of the cache, so terms should come first | 94 and 94 ns, against 89 and 95 |

The second and third are in `journal/search-index-unchecked.patch` of b28d206d.

What is left to try: a vector kernel for the parsing and the hash; taking the parsed attributes from the search for credentials, which reads the same new ones;
reusing the two 12 MB buffers of each file, as the sort costs far more in an edge than in its benchmark; and leaving out sizes and times, which are a fifth of the terms.

## A bug that the drawn queries found

The table of seen attributes was first salted by a counter times a constant, so that it needed no clearing. The walk adds a small multiple of the same constant to the hash of a scope's attribute.
So an attribute could pass for one seen two requests earlier, and get no term. `TestASearchFindsExactlyWhatAScanOfTheSentRequestsFinds` lost 1 trace of 89. No fixed case had put one value in a scope and then in a resource.

## The ring's size

A fixed tenth of the disk held a busy node to minutes, while the room for a cut link or a stalled commit stood empty. A larger fixed share would have shortened the outage that a node survives.
So the ring borrows that room, and deletes its oldest files as the data grows. Admission counts the borrowed bytes as free. It borrows only while a quarter of the disk is free, which leaves time to give way to writers that do not know of it.

Two things had relied on a small ring. A file was a 64th of it, with its index in memory, so it now has its own limit. And every round of exemplars read a part of every index, so they now look only at the newest 16 GiB.
