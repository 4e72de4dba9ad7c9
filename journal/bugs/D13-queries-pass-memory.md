# D13: queries pass the center's memory budget

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** A trace of 400,000 spans took a center of 1 GiB to 1,984 MiB. Eight `profile` requests with no service took one of 2 GiB past 3 GiB.

**Cause.** A span was charged 500 bytes and takes about 5 kB on its way out, and only until its query ended. A region's sum of profiles was charged once it was finished, and as many were made at once as there are cores.

**Fix.** An answer's traces count at 5 kB a span until they are written. One that has no room is left out of a search, with a warning, and its look-up is a 422; it can be exported. Profiles of all services take turns, and are charged after each model.

**Cost.** A search returns at most 51,000 spans for each GiB of `memory_bytes`. Wide profiles wait for each other. In one run the eight requests took the center to 1,456 MiB. They were refused as too large, as a single one is by 2416ff7.

**Tests.** `TestATraceThatIsTooLargeToShowIsRefusedButExported` and `TestTracesCountAsMemoryUntilTheyAreWritten` in `internal/center/query`. No test holds the turn of wide profiles.
