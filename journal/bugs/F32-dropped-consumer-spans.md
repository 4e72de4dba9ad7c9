# F32: a service that stops making consumer spans loses its edge for a day

**Status:** open.

**Found by** a model's reading of the code.

**How it shows.** 21 messages showed as 1, with no mark.

**Likely cause.** Its `receive` spans are taken for empty polls, though they say that they brought messages.

**Tests.** `TestAServiceThatDropsItsConsumerSpansKeepsItsEdge` in `internal/center`.
