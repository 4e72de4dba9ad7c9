# L1383: two equal spans without ids count as one

**Status:** open. No fix has been tried.

**Found by** a model that compared the documents with the promises, on 0ab53f81.

**How it shows.** One request has two spans without ids that agree in everything, down to their times. One counts, and there is no mark.

**Cause.** Such a span is identified by its content, so the second passes for a resend. In two requests nothing can tell them apart. In one request they are likelier to be two spans.

**Tests.** `senders/equal_spans_without_ids` is expected to fail.
