# W2: a call is in no edge if its span has a side call under it

**Status:** open.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** 30 failed calls to a service that was down showed as none. Across regions, the caller's side had 180 of 200 calls.

**Likely cause.** Any child that is no part of a call closes it.

**Tests.** `readers/call_with_side_call_vanishes` and `ledger/client_side_lost_across_regions` in `test/cases`.
