# Q1194: "Sent and received" does not say that calls came through a topic

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** A consumer in the demo had "Sent 3,942, Received 7,884". Its producer's page had "Sent 3,962, Received –" for the topic.

**Cause.** A producer's span counts as sent to its topic, and the consumer's span below it as received from the producer's service. Both counts are as documented, but the table does not connect the two rows.

**Tests.** `TestOpenUISentAndReceivedSaysWhatCameThroughATopic` in `test` is expected to fail. It runs only with `-open-ui-bugs`.
