# W82: regenerated spans show a shard's finding

**Status:** fixed.

**Found by** an independent test of the clients, run by a model.

**How it showed.** 20 of 20 regenerated RPC clients had `tracefold.nested=apart`. c298602d had none.

**Cause.** Regeneration adds each dimension that a span's attributes would not give it, and did not except this one.

**Fix.** It does now.

**Tests.** `TestNoRegeneratedSpanShowsAShardsFinding` in `internal/center`.
