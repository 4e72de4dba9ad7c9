# D18+: voters that restart with clocks ahead are followed

**Status:** open. It is what the fix of [D18](D18-clock-step.md) left. It was also reported as V19 and M19.

**Found by** a model's reading of the code and the documents.

**How it shows.** That holds even while the center denies it. Recovery takes four times the jump, or a rebuild.

**Likely cause.** The leader does not ask the center before its first cut.

**Tests.** `TestVotersThatRestartWithClocksAheadAreNotFollowed` in `test/sim`.
