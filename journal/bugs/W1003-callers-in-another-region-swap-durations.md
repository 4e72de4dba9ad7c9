# W1003: callers in another region get each other's durations, with no flag

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the core, who recorded clients under faults, on 0ab53f81.

**How bad.** A wrong answer, by a factor of 90 in the script. Plain use is enough. Release 1672ed94 has it too.

**How it showed.** Two services call one operation in another region. One's requests take 10 ms and read a cache. Twice as many of the other's take 1 s and query a database.
`edges` gives the quick caller a p50 of 933 ms, both in the row and under `received`. It has no `coarsened`, mark or doubt. The same happens within one region if the callers' spans come a window late.

**Promise.** "Durations are the spans' own" (promql.md, Sent and received), and percentiles within 1.1% unless flagged. W354 says that the tops of fragments keep their own durations, and W355 covers only spans under an internal one.

**Cause, by reading.** `topBuckets` in `internal/model/ends.go` ranks the pieces within each shape, and then deals a block's durations evenly over all its shapes. All pieces under twice the median share a block.
So it is right only if those pieces have one shape. A timed block has each top's true duration in `Times`, which this does not read.

**Runs.** `callers_in_another_region_swap_durations`, also with `--late`. It showed in 4 of 4 runs. A recorded run had one such row.

**Tests.** `core/callers_in_another_region_swap_durations` is expected to fail.
