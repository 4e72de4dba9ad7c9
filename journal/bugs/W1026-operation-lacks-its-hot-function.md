# W1026: one operation's profile lacks its hot functions, with no warning

**Status:** open. No fix has been tried.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A wrong answer. Plain use is enough, for the same services.

**Promise.** `profiles.md`: below `[pruned]`, "every function has its true self and total time, which makes `pprof -top` right". The manual makes no exception for an operation.

**How it showed.** The allocator takes 40% of each operation, under 50 callers. The service's profile has it at 40%. With `operation=` it has 0%, and `compare/profiles` does not list it. There is a bare `[pruned]`, but no warning, no caveat and no flag.

**Cause.** `OfOperation` drops `folded`, which only its comment says. `operationCaveats` in `center/query/profile.go` speaks only of time that lost its operation.

**Runs.** `operation_lacks_its_hot_function`: 3 of 3 runs.

**Tests.** `intake/operation_lacks_its_hot_function` is expected to fail.
