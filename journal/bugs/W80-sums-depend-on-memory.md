# W80: failed calls to an alias depend on what the center has heard

**Status:** partly fixed. The [exact counts](../exact-counts.md) are right. The number of calls is as wrong as it was, and now has a doubt.

**Found by** the test that was written for W48.

**How it shows.** A service in another region answers at an address for the first time, and some calls to it fail in that window. They stay on the address's edge, with no mark. In one region they count for the service.
Also, a call that only a reader gives to its service returns to the host once that service has been gone for a day.

**Cause.** Sums still store what the center remembered of addresses, polls and services when it made them, and it remembers a day.

**Not built.** Sums that depend on their model alone. Addresses change hands, so readers would need a stored directory of answers by time, for all of history.

Two smaller ways were weighed, and neither was built. A join could move the failures when it first finds who answers, but it sees only the calls whose keys were asked for, and nobody asks for a call that never arrived.
A reader could move them, as it does for names. But a host's row has its good and failed calls together, without their operation, and the signs that tell a gateway from a dead service are those of one window. Without them a reader would blame healthy services, which is worse.

**Fix.** What was sent depends on its model alone, and stays on the address. The edge to the address has the doubt `failed-at-address` if a service has answered other calls to it in the range.

**Tests.** `TestFailuresAtANewAddressAreSentToItAndMarked` in `internal/center`.
`TestFailuresAtANewAddressCountForItsService` asks for the right number, and is expected to fail.
