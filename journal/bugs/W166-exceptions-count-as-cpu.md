# W166: a profile of exceptions counted as CPU time

**Status:** fixed. No release had it.

**Found by** an independent test of clients and connectors, run by a model.

**How it showed.** 5,000 exceptions, sent as `shop.exceptions{service_name=shop}` with `units=samples`, added 50 s to the service's CPU time.

**Cause.** The fix of [L43](L43-cpu-profile-confirmed-and-dropped.md) ignores a suffix that is an ordinary word if there are `units`.

**Fix.** `.exceptions` names a type whenever the label names the service without it.

**What failed.** Doing so for every such word drops L43's `tracking.live{service_name=tracking}`, which is CPU time. The same test also sent `shop.live` with no label, which L43 shows cannot be known.

**Tests.** `TestTheQuerySaysWhatPlainCountsAre` in `internal/edge/intake`.
