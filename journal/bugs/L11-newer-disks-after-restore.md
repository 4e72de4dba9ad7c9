# L11: a spool is discarded if an older snapshot ran in between

**Status:** open.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it shows.** 0 of 1,770 spooled spans counted. Their windows were marked.

**Likely cause.** The center compares writers, and a writer is a whole run of an edge. So it takes every later model of that run for a replay.

**Tests.** `restore/newer_disks_after_restore` in `test/cases`.
