# U11: a function that was already large could not get hot

**Status:** fixed.

**How it showed.** A function went from 72% to 86% of the CPU, and its time more than doubled. The card said "None clearly did".

**Cause.** Its *share* had to grow 1.5 times, which no share over two thirds can.

**Fix.** The ratio now applies to its time for each request, and is 1.25. Its share must grow by 5 points, or by a third of what the other functions had, so that 95% to 97.5% counts too.

**Tests.** `TestAFunctionThatWasLargeCanGetHot`. On 732badbd, each fails.
