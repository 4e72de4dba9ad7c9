# Y12: blanking one small request takes an edge past its memory

**Status:** fixed.

**Found by** an independent test of senders and the Collector, run by a model.

**How it showed.** A request of 92 kB, with 60 MiB of text, took about 14 times that text in memory.

**Cause.** Each place found took 16 bytes in a growing list, the blanked text was built whole, and the request was then copied. Nothing was charged until the end.

**Fix.** Only the places are kept, and the copy is written straight from them, after its memory is charged. A request with over 2,000,000 credentials is refused as too large, which bounds the list and what blanking can add.
That limit used to count texts with credentials.

**Tests.** `TestBlankingIsChargedAndBounded` in `internal/span/record`, and `senders/blanking_takes_memory` in `test/cases`.
