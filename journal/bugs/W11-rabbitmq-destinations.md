# W11: the service graph falls apart at RabbitMQ

**Status:** fixed.

**Found by** a model's reading of the code and the documents.

**How it showed.** Producers reach `orders:created`, while consumers hang from `orders:created:billing`. Names such as `logs:amq.gen-…` each make a node.

**Cause.** A destination was taken whole, and only two made-up beginnings were folded.

**Fix.** A RabbitMQ receiver's `exchange:key:queue` ends at its key, and a generated queue after an exchange is left out. Made-up names are folded in each part.

**What spans cannot show.** A name of two parts may be `exchange:key` or `exchange:queue`, and stays as it is.

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
