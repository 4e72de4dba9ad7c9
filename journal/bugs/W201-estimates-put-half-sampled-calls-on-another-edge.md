# W201: the estimated graph puts a call on another edge if one of its spans was sampled out

**Status:** partly fixed. The [exact counts](../exact-counts.md) are right. The number of calls is as wrong as it was, and now has a doubt.

**Found by** the model that tried to fix W200, by trying the reverse.

**How it shows.** `cart` keeps one span in 16 and `bank` all. Of 160 calls, the estimated graph has 10 from `cart` and 150 from `(caller not seen)`. Their sum is right. If `bank` keeps one in 16, and `cart` keeps all but knows it only by an IP address, the edge to `bank` has the right 160, but the address has 150 more. Neither has a mark.

**Cause.** The one span that is left of such a call does not name the other service.

**What was considered.** An answered call could take the larger weight, and the excess be subtracted from `(caller not seen)` or from the address. That is right on average, but is often below zero in one window. Counters cannot fall, and a floor of zero would again count up to twice too much at low rates. It was not built.

**Fix.** The estimate of what `cart` sent is 160, and so is that of all that `bank` received. A caller that was sampled out stays unknown. The edge has the doubt `sampled-apart`, and so has the one from `(caller not seen)` or to the address.

**Tests.** `TestCallsWithASpanThatWasSampledOutAreEstimatedByTheOther` in `internal/center`.
`TestTheEstimatedCallsOfAClientThatSamplesMoreAreOnItsEdge` asks for the right number, and is expected to fail.
