# W126: a call can vanish if its side call is fitted apart

**Status:** open.

**Found by** an independent test of the graph's fixes, run by a model.

**How it shows.** A call to a host that sends no spans fetches a token from another, and a shard fits the two spans apart. The call is missing, with no mark, if the token took most of its time or came from a remote IP address.
It also is if neither states a path, and a slow token comes from a host within the call's domain. c298602d did the same.

**Cause.** A wrapper and its request have the same rows and times. Only their paths differ, and an anchor has none.

**Fixed so far.** A join keeps both if they are named for different methods.

**What failed.** Taking each such request for a side call doubled wrapped calls: that was W31, W61 and W121. A hash of the path in each open client's anchor has not been tried.

**Tests.** Expected to fail when cut by span: "a token from another path at an address" and "a token that differs only in its address", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
