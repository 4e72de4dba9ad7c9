# W1119: `select(span:parentID)` is taken, and shows nothing

**Status:** open. No fix has been tried.

**Found by** a model-run tester who built inputs from public reports, on 0ab53f81.

**How bad.** Nuisance. By the manual, what is not supported gets an error.

**Expected.** Each of three children's rows has its parent's id, or the query is refused.

**Got.** 200, and no row has it.

**Cause.** `valuesOf` in `tempo/values.go` gives nothing for ids, since a row has its own. It has none for the parent's.

**Tests.** `public/select_parent_id_empty` is expected to fail.
