# A17: replacing edges in turn loses the spans of open windows

**Status:** open. It is what is left of A8.

**Found by** an independent test of A8's fix, run by a model.

**How it shows.** Three edges were replaced one at a time, each after all were ready. Acknowledged spans of the open windows were lost.

**Cause.** `/readyz` and `status` count the copies of stored files, but not of segments.

**Tests.** Expected to fail: the script `operator/replace_edges_in_turn` in `test/cases`.
