# W1024: grouped by `span_name`, samples count twice if one name is another's template

**Status:** open. No fix has been tried.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A wrong answer. It takes a service with both `GET /orders/{id}` and `GET /orders/17`.

**Promise.** An operation's total is exact.

**How it showed.** 10 s showed as 15 s in `SelectSeries`, and the 2 s without an operation were gone.

**Cause.** `OfOperation` takes in the names that have the asked one as their template. `eachSeries` in `pyroscope/series.go` calls it for each stored name.

**Runs.** `operation_counted_under_template`: 3 of 3 runs.

**Tests.** `intake/operation_counted_under_template` is expected to fail.
