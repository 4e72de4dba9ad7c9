# M24: the UI's header turns red for a healthy region

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** At full load, data reaches an age of 114 s in each minute.

**Likely cause.** The header turns red at 110 s.

**Tests.** None. It needs a browser and a region at full load.
