# Q1: an incident that worsens loses its start

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** A service failed 10% from window 8, and 90% from window 20. The only change was from window 20.

**Likely cause.** Any two changes that overlap are taken for one, and get the start of the worse.

**Tests.** `pages/worsening_loses_start` in `test/cases`.
