# From a request's bytes to its record

## The problem

An edge took about 6,400 ns of CPU a span, and was to take 4,500. In the profiles of three edges at 500,000 spans/s, inflating took 425 ns on the reference workload and 462 on fleet.
The walk with making the record took 1,133 and 1,267. The aim was to save 600 ns of these on both. **That was missed.** The changes below save about 190 ns of these, and 100 more in inflating profiles. A fat span saves about 3,300.

The fat variant, with spans of 4 KB, had never run at its full 2 GB/s.

## The limit

The kernels of [the roofline](roofline.md) take 450 ns to inflate and 480 to make a record. The machine has 32 vCPUs of AMD Zen 5 at about 3.3 GHz, which seem to be threads of shared cores.
While its neighbours were idle, our walk, encoding, live counts and index terms together took **510 ns**, and while they were busy the same binary took 1,340.
Writing through 8 MB between requests changed nothing (718 ns with inflating, both ways). So this code was already near its kernel, and most of the distance to the budget is the host's.

A span has 15.1 attributes. Of those 3.7 were new to their resource in the request, and 1.9 were not in the dictionary. It has 105 bytes of gzip, or about 90 tokens. A fat span has 530 bytes.

## Method

A test program took one edge's third of 80 s of a region of 420 services, gzipped as `load` does it, through all that intake does, and timed the second half by its thread's CPU time.
The builds ran at the same time on one core, [as before](what-an-edge-still-costs.md#method), and it compared a hash of their frames. Each pair of figures below is one such run.

## What was kept

| Change | Measured, in ns a span | Before | After |
|---|---|---|---|
| [Inflating by vectors](#inflating-by-vectors) | Inflating, reference | 320; 383 | 242; 272 |
| | Fat | 2,851; 3,377 | 1,774; 1,935 |
| [A sieve](#the-sieve) before the search for credentials | Encoding, fat | 5,914; 6,526 | 2,728; 2,797 |
| Literal integers are picked out without a branch. The one reading of an attribute says whether it is a numeral, which needs no search. A slot of a service's table has eight bits, not one, for the entries that it has pushed elsewhere. These three were timed together | Encoding, reference | 363; 395 | 340; 372 |
| | Fleet | 474 | 429 |
| A service's resources in one request share their spans' attributes, of which 3.5 a span were distinct in their resource and only 2.2 in their request | All, reference; fleet | 867; 837 | 839; 802 |
| | Small batches; direct | 1,557; 1,027 | 1,478; 1,038 |
| The lengths of a block's codes are read from a register | Inflating: reference; small batches; fat | 263; 448; 2,239 | 258; 422; 2,178 |
| A search of a ring for traces reads only their spans. It must still pass every field of the others, as the last id counts. Such searches took 26 ns for each span of a region | Parsing a request for one trace, for each of its spans | 316; 346; 261 | 159; 166; 130 |
| A trace state is read by plain loops, and no longer ends the quick reader of a span | The test's seed had few states, and showed no gain. In the profile of fleet at the full rate, reading them took 36 ns | | |

Frames are byte for byte the same after all but the sharing, which changes the order in which codes are given. With it a frame has 60.15 bytes a span for 60.10, and 77.32 for 77.58 with small batches.

All together, on a new seed, in three runs:

| ns a span | 8d773cc6 | After |
|---|---|---|
| Reference | 1,102; 1,224; 1,194 | 1,017; 1,005; 1,002 |
| Fleet | 1,019; 1,299; 1,279 | 911; 1,123; 1,062 |
| Fat | 6,794; 8,765; 8,043 | 3,468; 5,166; 5,180 |
| Small batches | 1,508; 2,391; 2,330 | 1,282; 1,985; 2,011 |
| Direct | 1,137; 1,080; 1,053 | 1,015; 966; 944 |

Two regions of three edges also ran side by side on four cores, with 70,000 spans/s of fleet each, before the sharing was written. Inflating spans took 354 ns and 281, and the walk with the record 1,129 and 1,034.
That is one run, of about 600 samples for those two. Nothing here was timed at the full rate.

## Inflating by vectors

[The lanes](gunzip.md#lanes-our-own-again-in-front-of-the-library) hide the wait for each symbol, but still take about 12 instructions for it. We reckoned three designs for AVX-512.

| Design | Reckoned, in cycles a reference span | Why |
|---|---|---|
| Sixteen lanes, with gathers from the tables | 500, against 700 | A gather costs about as much as the loads that it replaces |
| 64 lanes, with the tables in registers | 330 | A block has about 9 KB, so the lanes would mostly read each other's overlap. Small requests would gain nothing |
| **Decode the size of a token at every bit, and then follow the chain** | 260 | It does nine times the work, but 64 at once, and guesses nothing |

The third needs only the size of a code, and that changes at few places of the code space. So seven bits settle it, or else four more in one of 16 small tables, and all fit in registers.
The few prefixes of 11 bits that have two sizes go to a decoder in Go. The map from a bit to the next token's is squared four times, so only one look-up for each 64 bits waits for the last.

It took about twice what we reckoned: 58 ns to measure, 40 to follow, 33 for the literals and 10 for the matches, and copying takes 58. Those times fit one 64-byte permutation a cycle, where we had assumed two.
It needs no matches to find its step, so profiles gain most: in running edges their inflating fell from 148 ns a span to 48. `BenchmarkInto` went from 2,027 to 2,440 MB/s on small batches, and from 550 to 826 on direct senders.

Processors without AVX-512 VBMI2 and GFNI keep the lanes, and the tests run both. It has been timed only on Zen 5. `TestCodesOfEveryShape` writes streams that no compressor would, with codes of 15 bits and tokens of 48.
The checksum and the library still have the last word.

Copying matches in pieces of 32, 64 or 128 bytes, with a prefetch or without, made no difference on the reference workload (231 to 237 ns). Pieces of 64 were 6% better on fat spans.

## The sieve

The first look at a payload went seven bytes at a time by a table of pairs, and stopped wherever a word ended in the last three letters of a known one. That was a quarter of an edge's CPU on fat spans.
The sieve looks at the last five letters and the character after them, in 32 groups, for 64 places at once. It only chooses where the old test is asked, so it cannot change what is blanked unless it misses a place, which a test checks.

Groups made by sorting the words let 45 places of a span pass. Joining the two that cost least, again and again, leaves 12, and takes 5 ms once. That saved only about 200 ns more: the sieve then waits for memory, as a request of 2 MB has left the core's cache.

**A wrong guess.** We took it that a known word's last three letters stand together. But the hash of those gives "." the code of "n", so `mon.go` matters to the scanner. The test found that at once.

## The fat variant at its full rate

Five edges of 8 cores on separate machines took 500,000 fat spans a second, with the code from before these changes. Seven windows were 100 to 119 s old and unflagged, and an edge took 19,000 ns a span.
Intake refused nothing for memory, and the edges waited for their disks for a tenth of a core. Acknowledgements were slow, with a p99 of 1.8 s, and about 350 of each sender's 248,000 requests timed out once.
The host of one edge withheld 3.7 of its 8 cores on average, and that edge alone logged requests whose senders had given up. So we take the host for the cause.

The rings get 265 MB/s, so 3.2 GB on each of three edges reach back only 36 s.

## What gained too little

| Tried | Result |
|---|---|
| [Hashing and reading attributes with AVX-512](from-bytes-to-records.avx512.patch), with loads under a mask and four lanes of AES at once. It has half the instructions, so I expected 60 ns | 10 ns, for 100 more lines of assembly. Each attribute's place waits for the size of the last |
| [The two loops that find repeated attributes, in assembly](from-bytes-to-records.loops.patch) | 13 ns, for 90 lines |
| One word for a variable's size, choice and tag; a shorter chain in the hash of a shape | Nothing, within 5 ns. We suspect the ends of those loops, which are guessed wrong |
| I suspected that the host makes each load wait for the addresses of earlier stores | It does not: 1.12 against 1.17 ns in a loop made to show it |

## What stands in the way

The profile is flat. On a busy core, hashing the attributes takes 67 ns a span, reading the distinct ones 50, finding repeats 58, shapes 55, variables 46, and no other step over 25.
Halving the instructions of three of those saved 10 to 13 ns each, so what remains are waits within each span: for a size before the next field, and for branches that depend on a span's kind.

**A payload with a secret's name or an "@" is still scanned whole,** at about 5 ns a byte. If every fat span had an e-mail address, we reckon that would cost a region 8 more cores. The scanner carries its state from the text's start.
