# W253: functions that are named by their address count as one

**Status:** open.

**Found by** a model's test of the fix of [W214](W214-generated-names-split-functions.md).

**How it shows.** Distinct functions whose names differ only in an address, such as `sub at 0x00401000`, count as one in profiles.

**What was tried.** Nothing yet. The rules for generated names take the address for one that changes with each process.

**Tests.** None yet that is expected to fail.
