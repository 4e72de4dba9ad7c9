# L51: a request counts twice if it is sent again just before its fingerprints are lost

**Status:** fixed. It is what the fix of [C10+](C10+-same-request-after-declare-lost.md) left.

**Found by** the model that fixed C10+, from the code.

**How it showed.** A request was sent again, and all holders of its fingerprints died before that window was committed. After `declare-lost` it counted twice, in a marked window.

**Cause.** Only intake looked for digests, and it had seen no need to. A slice does not say which request a span came in.

**Fix.** The shard asks a holder of the range, which has the whole frames. That looks for each frame's digest in the windows that had ended when the range came, and names the runs and profiles of those that it finds.
A shard asks before it sets a record aside, and for every range that came before it noticed that fingerprints are absent. It trusts no window of which some data is still unread.

**What went wrong first.** Asking only about records that would be set aside failed half of the test's runs. A segment with one surviving copy is read only after `declare-lost`, and by then nothing is set aside.

**What was not done.** Looking at intake for every late request would make acknowledgements wait for reads, and miss a resend that comes before the first commit. A digest in each slice would cost bytes and time at every cut.

**Cost.** While fingerprints are absent, a shard waits up to 10 s a window for such answers. Past that, or if the digests are gone too, the region has forgotten the request, which is [C8](C8-resend-past-horizon.md).

**Tests.** `TestTheSameRequestCountsOnceThoughItsFingerprintsGoJustAfterIt` and `TestTheSameRequestCountsOnceThoughItReturnsAfterItsFingerprintsWereDeclaredLost` in `test/sim`, and `TestOnlyTheDigestsOfEarlierAndWholeRequestsShowAResend` in `internal/edge/shard`.
