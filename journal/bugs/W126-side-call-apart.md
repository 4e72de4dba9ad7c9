# W126: a call can vanish if its side call is fitted apart

**Status:** fixed.

**Found by** an independent test of the graph's fixes, run by a model.

**How it shows.** A call to a host that sends no spans fetches a token from another, and a shard fits the two spans apart. The call is missing, with no mark, if the token took most of its time or came from a remote IP address.
It also is if neither states a path, and a slow token comes from a host within the call's domain. c298602d did the same.

**Cause.** A wrapper and its request have the same rows and times. Only their paths differ, and an anchor has none.

**Fix.** The stamps of an open request and of a client at the top of a fragment have details: the span's end to 66 µs, and 9 bits of a hash of its path's last part. The fragment's also has its duration. A join applies the shard's rules to those.

**What failed.** Taking each such request for a side call doubled wrapped calls: that was W31, W61 and W121. The hash alone would not do either, as an RPC and its transport state different paths, and only their ends show that they are one.

**Cost.** A minute's reserve at 10,000 spans/s grew by 3% for the reference load and 6% for the fleet load, and models by under 0.2%. Each end at the center has 2 more bytes. [Thinning](../thinning-keys.md) drops the details, so what must fit the link in a long cut has not grown.

**What cannot be known.** With no paths, a slow token from a host in the call's domain makes the spans of a wrapper, such as S3's. One pair of paths in 511 has equal hashes. That and a thinned reserve leave a join as coarse as before, which is part of [W31](W31-layers-in-different-pieces.md).

**Mended after an independent test of the fix, run by a model.** A join took a side call that outlived its call for the transport.

**Tests.** "a token from another path at an address" and "a token that differs only in its address", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
