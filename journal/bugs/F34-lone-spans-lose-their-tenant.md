# F34: a span that was alone in its model got another trace's tenant

**Status:** fixed.

**Found by** an independent check, run by a model. After a flood with the leader killed, 4 of 4,892 regenerated children had another tenant than their parent.

**How it showed.** That run broke no promise: it kept 99.9%, and no value was invented. Two more floods kept all of 13,750 and 15,186 children, so its own cause was not traced.
But reading for a cause found a case that does miss the 99%. A new shard got 100 servers whose clients were in another region, and then whole traces. 88 of those servers got another tenant, with no flag.

**Cause.** A shard learns that a key goes with the trace by seeing it on two spans of one trace. Until then its trees keep no value of it. A shard that has just started, or that gets one span of each trace, has not seen that.

**Fix.** A lone span with a parent or a callee elsewhere keeps its values with its tree, for the keys that no larger trace has shown yet. Such keys take at most half of the 64 places for shared keys.

| Option | Why not |
|---|---|
| Learn from a whole batch before fitting it | The first batch may have only lone spans |
| Keep the learnt keys across a restart | It does not help a region that only ever gets lone spans |
| Take every new key for shared | A key that only one span of each trace has would stay so, and cost bytes in every tree |

**Cost.** A shard that gets only lone spans of larger traces now keeps up to 32 of their values with each. That was not measured.

**Tests.** `TestASpanThatIsAloneInItsModelKeepsItsTenant` in `internal/model/regen`.
