# P13: the UI's own routes ignore some parameters

**Status:** fixed.

**Found by** a model's reading of every route for [P8](P8-ignored-parameters.md), which is fixed in the public APIs.

**How it showed.** A route under `/ui/api` answers 200 to an unknown parameter, a second value of one, a malformed `shape` and some bad values of `role`.

**Cause.** These routes lacked the public API's check.

**Fix.** Each route takes the parameters that say what a page is about, and its own. It refuses any other, a second value, an unknown role and a malformed shape. The ids of a pasted line go in one `id`, with commas. A route still accepts a page's parameter that does not bear on it, such as the baseline in the list of keys.

**Tests.** `TestNoRouteOfThePagesIgnoresAParameter` in `internal/center/webui`.
