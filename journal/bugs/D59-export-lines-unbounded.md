# D59: an export of spans with long values took a center past its memory

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. [D48](D48-long-values-in-an-answer.md) sends users to `export` for such spans.

**How it showed.** One export of spans with sixteen values of 60 kB took a center of 1 GiB to 1,644 MiB. Four exports of spans with four such values took it to 1,416.

**Cause.** A line ended at 512 spans, whatever they weighed, and was held twice. Each scope's buffer also kept the largest size that it ever had.

**Fix.** A line also ends with the trace that takes it past 1 MiB, or the span that takes it past 3 MiB. Buffers that together pass 6 MiB are not kept.
The peaks were then 195 and 177 MiB. `tracefold regenerate` writes its lines the same way.

**Cost.** A trace of over 2 MiB may be split over lines, as one of over 512 spans always was.

**Test.** `TestLinesAreBoundedInBytes` in `internal/model/regen`.
