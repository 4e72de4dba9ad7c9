# D30: packets that the center sends again are not counted in the link's rate

**Status:** fixed.

**Found by** a model's reading of the code, and then measured.

**How it showed.** On a link of 1 Mbit/s with 5% loss, over the kernel's TCP, with the region fetching as fast as it could, the busiest 10 s towards the region had 1.040 Mbit/s.

**Cause.** The shipper paces both directions, but its kernel counts only its own retransmissions. Asks for keys are the one large thing that the center sends. An ask that is fetched twice was always counted.

**Fix.** Each reply says how many packets the center has sent again on that connection, and the shipper counts them. The same run then had 0.967 Mbit/s.

**Cost.** A little of the link's rate under loss. Earlier regions ignore the number.

**Tests.** `TestTheCentersRetransmissionsCountAgainstTheRate` in `internal/link` holds the shipper's half. The center's half needs real loss, and has only that measurement.
