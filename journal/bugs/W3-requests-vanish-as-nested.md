# W3: requests and their failures vanish as if they were nested

**Status:** open.

**Found by** an independent test of spans and profiles as common libraries make them, run by a model.

**How it shows.** 40 requests with 8 errors counted as 4 with none, and 50 messages with 10 errors as 5 with none.

**Likely cause.** Nesting goes by the spans' kinds alone.

**Tests.** `field/leaked_context_requests` and `field/consumer_receive_batch` in `test/cases`.
