# F21: a service's first messages count twice across a seal

**Status:** open. It is a regression since 2416ff7.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** A service's first messages from a topic counted twice when a seal cut their traces, with no flag.

**Cause.** Not confirmed. It is likely that of F18.

**Tests.** Expected to fail: the script `calls/receive_counts_twice` in `test/cases`.
