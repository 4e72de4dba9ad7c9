# P13: the UI's own routes ignore some parameters

**Status:** open.

**Found by** a model's reading of every route for [P8](P8-ignored-parameters.md), which is fixed in the public APIs.

**How it shows.** A route under `/ui/api` answers 200 to an unknown parameter, a second value of one, a malformed `shape` and some bad values of `role`.

**What to try.** Give these routes the check that the public API has. The pages send their whole state to every route, so they must first send each route only what it takes.

**Tests.** `TestNoRouteOfThePagesIgnoresAParameter` in `internal/center/webui`.
