# F32: a service that stops making consumer spans loses its edge for a day

**Status:** fixed. [W81](W81-receives-beside-untied-consumers.md) is what it left.

**Found by** a model's reading of the code.

**How it shows.** 21 messages showed as 1, with no mark.

**Likely cause.** Its `receive` spans are taken for empty polls, though they say that they brought messages.

**Fix.** A shard notes which consumer spans are under a `receive` span. A `receive` span that states a message counts unless its version has had consumer spans elsewhere, as under their producers. A join withdraws it if its own comes later.

**Tests.** `TestAServiceThatDropsItsConsumerSpansKeepsItsEdge` in `internal/center`.
