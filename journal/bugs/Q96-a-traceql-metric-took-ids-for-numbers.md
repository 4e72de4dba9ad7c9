# Q96: a TraceQL metric counted the tenant "007" as 7

**Status:** fixed.

**Found by** a test on real processes, run by a model, which sent 40 odd values of one dimension and compared the answers with what it had sent.

**How it showed.** `{ span.tenant = 7 } | count_over_time()` counted two spans, where one had the number 7 and the other the string `007`.

**Cause.** The sums keep a dimension as text, and a comparison with a number took any text that parses as one.

**Fix.** A text is read as a number only if that number's dimension would have just that text. So `007`, `1.10` and `0e1234` stay strings.

**Kept.** The string `"7"` and the number 7 share a row, so a metric counts both. The page on TraceQL says so.

**Tests.** `TestANumberEqualsNoDimensionThatOnlyAStringCanHave` in `internal/span/search`.
