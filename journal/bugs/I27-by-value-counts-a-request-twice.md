# I27: By value counted a request twice, and said that counts may be low

**Status:** fixed. It was left by the fix of [I25](I25-by-value-inner-spans.md).

**Found by** an independent test of the clients and their answers, run by a model.

**How it showed.** 100 requests had three server spans each, with the tenant on both inner ones. The page showed 200, under a notice that a count may be low.

**Cause.** Each inner span stood for a request. The model's shapes showed that some requests had two, but that only set the notice.

**Fix.** The shapes also say how many requests have such a span, and if all have the same number, the values are scaled down to that (`countOnce` in `query/innervalues.go`). The notice stays, as a model does not know whether two spans of one request had the same value. It no longer says in which direction a count may be off.

**Wrong at first.** The values were scaled in any case. An independent test of the fix, run by a model, gave one tenant 50 inner spans a request: the others shrank to a ninth, and lost their errors. A model does not say whose requests had more, so such counts stay upper bounds, under the notice.

**Cost.** The service's groups are read whenever its values come from inner spans, also if they are inexact already.

**Tests.** `TestByValueFindsInnerValuesUnderAFilterOrSaysThatItCannot` has a case for each, which failed before. One of its cases and one of `TestValuesCountEachRequestOnceOrSayThatTheyCannot` had expected the doubled count, and now expect the true one.
