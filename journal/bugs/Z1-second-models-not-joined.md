# Z1: a second model's calls to other models are never joined

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** Those calls are missing, in marked windows.

**Likely cause.** Joins read only each window's first model.

**Tests.** None. It has not been reproduced.
