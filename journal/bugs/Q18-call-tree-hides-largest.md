# Q18: a wide call tree leaves out its largest call

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** A call with 85% of the critical path was among "+5 small".

**Likely cause.** If most paths have no critical time, the list is filled depth first.

**Tests.** `pages/call_tree_hides_largest` in `test/cases`.
