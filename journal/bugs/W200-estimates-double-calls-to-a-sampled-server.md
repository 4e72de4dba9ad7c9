# W200: the estimated graph nearly doubled calls to a server that samples more than its caller

**Status:** fixed. W201 is what it leaves.

**Found by** an independent test of the clients and the UI, run by a model.

**How it showed.** `cart` kept every span and `bank` one in 16. For 1,600 calls, `traces_estimated_service_graph_request_total` was 3,068, with no warning. So were the API's estimate and the UI's rate.

**Cause.** An answered call had its server's weight, which stands for the 15 calls whose server spans were sampled out. Those also counted, as open calls with their clients' weight.

**Fix.** If a client's open calls count on the same edge as its answered ones, and its weight is the smaller, an answered call is counted with that weight. The row stores the client's threshold. The durations, and the failures that only the server saw, keep the server's weight, as no open call has them.

**What was not done.** Giving the whole row the client's weight would have made `_server_seconds_count` and the server's own failures 16 times too low. Doing so whatever the open calls count for would have spoiled the edge of a server that its clients know only by address.

**Cost.** Such rows have up to two more dimensions. Windows that earlier releases stored keep their estimates (Z6). If the two ends are in different regions, the server's region alone now estimates only the calls whose spans it kept, and the client's region has the rest, as before.

**Tests.** `TestACallWhoseServerSamplesMoreIsEstimatedOnce` in `internal/center` failed before. `TestAServerThatSamplesMoreAndIsNotNamedKeepsItsEstimate` guards the other case.
