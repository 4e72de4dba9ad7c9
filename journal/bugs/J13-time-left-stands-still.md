# J13: the spool's time left stood still in a cut

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It came with the fix of [D45](D45-root-clients-keys.md).

**How it showed.** With models that were mostly keys, `status` said "room for 1m5s more" while the spool grew from 0.6 to 9.5 MB.

**Cause.** The default bound grows by the spooled keys, so the room under it stayed the same. The keys' own room was not looked at.

**Fix.** The figure is the sooner of the two, and the bound counts only what is not keys (`windowsLeft` in `edge/spool.go`).

**Cost.** None. The figure does not foresee how fast the reserves will grow, nor a refusal for fingerprints.

**Tests.** `TestKeysInModelsTakeTheKeysRoom` in `test/sim` now holds each forecast to within three minutes of the push-back. It failed before.
