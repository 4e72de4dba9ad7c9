# W11: the service graph falls apart at RabbitMQ

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** Producers reach `orders:created`, while consumers hang from `orders:created:billing`. Names such as `logs:amq.gen-…` each make a node.

**Likely cause.** A destination's name is taken whole, and only two prefixes are folded.

**Tests.** `TestRabbitMQsProducersAndConsumersMeetAtOneNode` in `internal/center`.
