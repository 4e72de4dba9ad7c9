# P13: the UI's own routes ignored some parameters

**Status:** fixed.

**Found by** a model's reading of every route for [P8](P8-ignored-parameters.md), which fixed the public APIs.

**How it showed.** A route under `/ui/api` answered 200 to an unknown parameter, a second value of one, a malformed `shape` and some bad values of `role`.
It also ignored parameters of its own in some combinations: `base_to` without `base_from`, `operation` without `service`, and an operation or a route on a table of callers.

**Cause.** The pages sent their whole state to every route, so no route could refuse anything.

**Fix.** One file, `internal/center/webui/parameters.json`, lists what each route takes. The server refuses anything else, with the public API's check.
The pages import the same file, and send each route only its parameters. A list in each language would have drifted.
The ids of a pasted line now go in one `id`, with commas, so that no parameter of these routes needs an exception to be repeated.

**Tests.** `TestNoRouteOfThePagesIgnoresAParameter`. The browser tests fail if a page sends a parameter that is refused.
