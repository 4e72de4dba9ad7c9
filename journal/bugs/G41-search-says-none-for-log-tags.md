# G41: a Jaeger search said "none", unwarned, for three ordinary tags

**Status:** fixed. It was left by the fixes of G6 and G23.

**Found by** an independent test of the clients and their answers, run by a model.

**How it showed.** All 20 spans had the tag, and the answer had no trace and no warning: for an attribute `event=push`, for the type of any exception but a span's last, and for a log's field `error=timeout`.

**Cause.** Three keys were taken to have one source. `event` was read only as a log's name, `error` only as the status, and `exception.type` as fully kept.

**Fix.** `event` stands for both keys (`values.KeyEvent`). `error` with a text is looked for like any attribute. `exception.type` warns if spans with logs may have had the value, as an exception's other keys do.

**Wrong at first.** `event` gave no warning, though a log can have a field of that name too. An independent test of the fix, run by a model, showed that.

**Cost.** A search for an exception type or an `event` that no span had is a 404 with the reason, if the spans had logs. A model cannot tell whether a span had earlier exceptions.

**Considered.** Keeping every exception's type. It changes what intake stores, and stored models would still need the warning.

**Tests.** `TestASearchFindsTagsThatLogsMayHaveOrSaysThatItCannot` in `internal/center`, which failed before.
