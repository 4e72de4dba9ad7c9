# V11: late spans wait without end while their fingerprints are away

**Status:** open. It was also reported as M14.

**Found by** a model's reading of the documents.

**How it shows.** Requests are refused, and the disks stay full until a holder returns or an operator acts.

**Likely cause.** Only the absent nodes could tell whether those spans are resends.

**Tests.** None. It has not been reproduced.
