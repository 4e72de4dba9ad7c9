# M8: a group's first voter can start a second history

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** If it is replaced with an empty disk and its first file, which lists only itself, it serves alone until it hears from the others. That time is then marked.

**Likely cause.** To that node it looks like a first start.

**Tests.** None. It has not been reproduced.
