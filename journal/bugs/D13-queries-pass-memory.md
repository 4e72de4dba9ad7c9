# D13: queries pass the center's memory budget

**Status:** one huge trace is fixed. Profiles are open, and so are several large traces at once: an answer is not counted while it is written.

**Found by** an independent test of the center's answers, run by a model.

**How it shows.** A trace of 400,000 spans took a center of 1 GiB to 1,984 MiB. Eight `profile` requests with no service took one of 2 GiB past 3 GiB.

**Cause.** A span was charged 500 bytes and takes about 5 kB on its way out, and a look-up was charged nothing (`center/query/traces.go`). The cause for profiles is not known.

**Fix.** A trace that would pass a query's memory at 5 kB a span is left out of a search, with a warning, and its look-up is a 422. It can be exported.
`TestATraceThatIsTooLargeToShowIsRefusedButExported` shows that.

**Tests.** None shows what is open.
