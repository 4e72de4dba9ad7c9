# Q18: a wide call tree leaves out its largest call

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** A call with 85% of the critical path was among "+5 small".

**Cause.** Lines were filled depth first, up to a limit.

**Fix.** Paths are chosen by their critical time before they are listed. A table that is sorted by change shows rows as far as its largest.

**Tests.** `TestAWideCallTreeKeepsItsLargestCall` in `internal/center/webui`. The first to show it was `pages/call_tree_hides_largest` in `test/cases`.
