# W214+: a runtime that is not listed splits one function into many

**Status:** open. It is what the fix of [W214](W214-generated-names-split-functions.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** Two names that differ only in a generated number, such as Clojure's `fn__1234`, are two functions.

**Cause.** A number may also be the program's own, so each runtime needs its rule.

**Tests.** `TestAGeneratedNameOfAnUnlistedRuntimeIsOneFunction` in `internal/model/stacks` is expected to fail.
