# Reading each attribute once

## The problem

In a running region of the reference workload, the way from a request's bytes to its record took 1,200 ns a span, and inflating 446. The walk's kernel takes 480.
A span has 15 attributes, of which under 3 are new to their request. Yet each of the 15 was hashed, looked up in its service's table, and looked up again for the search index.
Each new one was then parsed twice, and its key was hashed and judged as a credential's name again. A payload of 3 KB was searched a dozen times for credentials, and at each of its colons.

## How we measured

The machine had a load of 130 to 230 on 32 virtual cores, and one binary's times varied by half. So we linked the old and the new package into one program, which gave each request to both in turn and took the thread's CPU time.
Ratios then repeated to about 3%. The traffic is what one of three edges gets in 40 s, and the second half is timed. The machine has no counters of instructions.

## What each change gained

The figures are the new walk's time as a share of the old one's, without inflating. The old one took 660 to 940 ns. Each line includes those above it.

| Change | Share |
|---|---|
| A *sieve* keeps each distinct attribute once. One reading of that, its *gist*, serves the encoder, the screening and the index. A key's hash and kind are kept with its state. The hash is AES on masked loads | 0.87 |
| Fields are found and hashed in one loop, terms are listed without a branch, and a span's first fields are read at once | 0.83 |
| An integer that is a size is written as it is, in 3 bytes, and the policy never sees it. Frames fell from 62.7 to 59.7 bytes a span, which was the aim | 0.82 |
| A variable's spelling is worked out once for each text, and a scope takes no second pass over its spans | 0.79 and 0.80 |
| The sieve's table has 16 KiB, not 32. Side by side on half of the traffic, that took the share from 0.83 to 0.78 | 0.79 and 0.80 |
| Gists are made in the walk, and a few loads are prefetched. We kept it because the encoder's lock is held for less time | 0.78 |
| The policy's second look at a repeated value stops once it has a code | 0.76 |
| The table is cleared for each request, and the masks need no table | 0.74, with more segments |

| Other traffic, at various steps | Old, ns | New |
|---|---|---|
| Fleet | 1,032 | 801 |
| Small batches | 1,139 | 971 |
| Direct | 501 | 385 |
| Fat | 5,077 | 2,517 |
| astronomy-shop, two runs | 952; 795 | 979; 705 |
| hotel-reservation | 195 | 178 |
| Reference without assembly, as on ARM | 1,151 | 1,170 |

**Without the assembly nothing is gained** but the smaller frames. The sieve costs about what it saves in look-ups. Its gain is that one short routine can then read a list of distinct texts.

**Terms** fell from about 100 ns to 42, beside their share of the gist, which takes 45 in all.

**Long texts.** One pass with table look-ups of four bytes tells which searches can find nothing, and a second finds the few colons that follow the end of a credential's name. That is nearly all of the gain on fat spans.
Processors with and without the assembly must blank alike, so a test compares the two ways.

**gzip's CRC** took 28 ns, as the standard library's loop waits for each multiplication. Four folds side by side take 14.

## In a running region

These are three edges at 500,000 spans/s, one run each. The second has the first four lines above, and changes to other stages.

| ns a span | Before | After |
|---|---|---|
| The walk | 1,200 | 968 |
| Of that, terms | 157 | 62 |
| Inflating, whose code was the same | 446 | 399 |

That profile showed what no benchmark had. One load from the sieve's table took 62 ns a span, which is about 90 ns for each of its lines in each request. We take it that an edge's scratch memory is cold, or in another core's cache, whenever a request starts.
So the table is now smaller, sized by the request, and cleared in one sweep. With the smaller table, that load took 32 ns on fleet, whose walk fell from 1,251 to 1,003. The sweep has no figure from a running region.

**The aim was missed.** It was 1,200 ns for inflating and the walk together, and they take about 1,370.

## Against release 732badbd

That release has no search index, makes no digest of a request, and looks for no credentials.
Whole regions ran side by side at low rates, one run each, and all passed `check`. Fixed costs are most of these totals.

| ns a span | Spans/s | The walk: 732badbd | Now | All: 732badbd | Now |
|---|---|---|---|---|---|
| Fat | 12,000 | 2,331 | 3,424 | 24,304 | **26,493** |
| Small batches | 40,000 | 1,388 | 1,770 | 17,646 | 16,550 |
| Direct | 60,000 | 942 | 973 | 13,603 | 12,685 |

`BenchmarkServer` times intake alone, from the socket to the frame. Each pair ran at once on the overloaded cores, after the first five changes, so differences under a fifth mean little.

| ns a span | gzip | zstd | snappy | Plain HTTP | JSON | Small batches | Direct | Fat |
|---|---|---|---|---|---|---|---|---|
| 732badbd | 1,692 | 1,475 | 1,695 | 1,500 | 3,492 | 3,635 | 1,950 | 4,098 |
| Now | 1,648 | 1,516 | 1,630 | 1,818 | 3,968 | 4,044 | 2,180 | 5,357 |

**Fat spans are still slower than in that release.** Screening a payload takes about 550 ns, and it is also hashed twice and checked for UTF-8. One pass for all that might win back about half of the gap. We did not build it.

## AVX2 in place of AVX-512

All figures above are of routines in AVX-512, which 2e91657c has. On another machine, which we think lacks it, fleet's walk then took 1,667 ns, against 1,585 before this work.
So the routines were written again in AVX2 with AES, which nearly every x86 server has, and the first ones were deleted. Only the CRC's fold still needs AVX-512.

| On the first machine | AVX-512 | AVX2 | Go |
|---|---|---|---|
| The walk of a fifth of fleet, ns a span, three runs in turn | 494; 578; 520 | 508; 599; 538 | 701; 810; 729 |
| Screening 64 KiB of JSON, µs | 29; 31 | 38; 35 | 55 |

With the new hash, a test found a hot value left out 16 times, where 15 are allowed. That happened with 1 of 80 keys for the hash. We did not pick another key: a value that comes again within a request now gets back the vote that others took from it.
None of the 80 then failed, and frames kept their size.

## What lost

| Idea | Result |
|---|---|
| Hash and sift in one loop of assembly. It was not kept as a patch | 10 ns an attribute, where we expected 3. Parsing took 280 ns against the old 243 |
| Find fields in Go, and hash them in a second loop. It is the path without the assembly | 76 ns a span, against about 50 in one loop, where hashing fills the wait for each size |
| The sieve's misses as a bit mask, so that no store has a late address ([patch](one-reading.bit-mask.patch)) | No gain |
| Copies of 64 bytes in the inflater ([patch](one-reading.wide-copies.patch)); prefetching its output | No gain |
| Half as long copies there | 4% quicker on fat spans, and 1% slower on the reference workload |
| Random keys for the hash | A test of the policy then failed in 1 run of 100, since two of its values could share 16 bits. The keys are fixed |

Three larger designs were only reckoned. Comparing a span's bytes with those of the one before would skip about 4 of its attributes, for two more branches that cannot be predicted; we put the gain at 15 to 45 ns.
The sieve, the shapes and the variables in assembly would save about 45. Decoding Huffman codes from tables in vector registers might save 55. None is worth its code.

## Wrong guesses

- We blamed wrong guesses at branches, and then loads that wait for stores. By our counts of their instructions, nearly all these loops ran at about 9 a nanosecond, in Go or not. Only fewer instructions helped.
- The encoder first showed the policy all new values of a request, and their repeats afterwards. Two tests failed: a key may keep many long values only once one of them has repeated. It now sees them in their order.

## What is left

The profile is flat. In the benchmark, inflating takes 30%, what is done for every attribute 16%, and the gists 4%. No other function takes over 2%.
Sorting the index's terms at a seal, with their copies, takes about 40 ns in a running edge, and was not changed.
