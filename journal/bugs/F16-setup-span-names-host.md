# F16: a client's set-up span doubles its call and hides its failure

**Status:** open. It is F2 by another trigger. The doubling came with H4's fix.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** Under each client span was a set-up span that named the host, in imitation of Go's otelhttptrace. 100 calls counted as 200, and 100 timeouts showed 0 failed, with no flag.

**Cause.** A nested client span that names a host is taken for a call of its own.

**Tests.** Expected to fail: the script `calls/setup_span_names_host` in `test/cases`.
