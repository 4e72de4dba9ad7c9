# M11: no flag says that trees were not timed

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** Trees are not timed on a short link, or in the window after traffic falls, so timing can miss its gates.

**Likely cause.** No flag names timing.

**Tests.** None. There is no such flag yet for a test to ask for.
