# E3: a region went on sending to a withdrawn center

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** All 5,810 spans that were sent 20 to 80 s after the withdrawal reached that center, with real traces.

**Cause.** Only servers watched their open connections. A client checked at the handshake alone.

**Fix.** The shipper checks before each request. Connections that a node dials to its peers are watched, as accepted ones were.

**Cost.** None measured.

**Tests.** `TestNothingIsSentToAWithdrawnCenter` in `internal/link` and `TestAConnectionToAWithdrawnNodeEnds` in `internal/node/peer`; the case `operator/withdrawn_center`.
