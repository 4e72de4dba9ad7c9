# U7: a callee was split at its caller's onset

**Status:** fixed.

**How it showed.** A click on a callee gave "Split at" the caller's time. The callee's trouble had begun earlier, so its baseline held its own incident.

**Cause.** Links passed the moment as `since`, which means that the operator chose it.

**Fix.** Links to another service, operation, region or value pass it as `around`. The page takes its own change at that time, and splits there only if it has none.
The center now decides a page's two ranges and its regions in one function (`webui/comparison.go`). The browser used to.

**Tests.** `TestEachServiceHasItsOwnOnset`, and in a browser `TestACalleesPageHasItsOwnOnset`. On 732badbd, each fails.
