# L1623: two OTLP profiles of one scope with equal times count as three when parted

**Status:** open. No fix has been tried. It is what the fix of W230+ left.

**Found by** a model-run tester of profiles, with the real Collector and a limit in bytes. 8d773cc6 has it too.

**How it showed.** A scope had the counts and the time of one thread, and then those of another, with the thread only in the samples' attributes. The Collector cut it after the first. 60 samples counted for 40, with no mark. We know of no sender that writes this.

**Cause.** `goesWith` in `edge/intake/topprof` joins the first profile's time to the second's counts. Neither part then finds the first's counts. To join only the columns that share stacks might do, but the digests of 0ab53f81 need the old grouping.

**Also left.** That tester found that a stack with a count and no time, as Node's idle samples have, made both halves count. That is fixed, unless a sender leaves out the samples whose value is zero.

**Tests.** None yet.
