# N4+: one edge's old settings bring dropped values back

**Status:** fixed. It is what the fix of [N4](N4-credentials-reach-the-center.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it showed.** All 100 hidden values showed again, though two of three edges still dropped the key.

**Cause.** The heartbeat, and what was taken out of models and real traces, went by the shipper's settings alone.

**Fix.** Each member's record has its keys, and the shipper uses those of all members, even ones that are away. So what the old edge lets in does not leave the region either.

**Cost.** A key comes back only once every edge has started without it, or has been forgotten.

**Tests.** `TestADroppedKeyIsInNoAnswerWhateverBefallsTheCenter` in `test/sim`, and `suspected/old_settings_show_dropped` in `test/cases`.
