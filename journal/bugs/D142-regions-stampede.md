# D142: regions move from one busy center node to the next, and overload each

**Status:** open.

**Found by** a run with twelve regions, made by a model.

**How it shows.** Six regions came to be at one node of five, and data reached 19 minutes old. No loss was seen.

**Likely cause.** After any refusal a region goes to the next node, and sends its backlog again.

**Tests.** None. That run used unreleased work. The rule is the same here, but one delivery of 90 s did not show it.
