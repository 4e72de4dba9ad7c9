# B8+: complete windows get false marks

**Status:** open. It is what the fix of [B8](B8-restore-unnoticed.md) left. It was also reported as G34+.

**Found by** a model's reading of the code and the documents.

**How it shows.** A loss or a restore marks up to a day of windows that lack nothing.

**Likely cause.** Nothing records which windows a loss could have touched.

**Tests.** None. No test could pass until it is decided how narrow such a mark must be.
