# D104: closing and repairing segments can use up a disk's reserve

**Status:** open.

**Found by** a simulation of full disks on unreleased code (commit b28d206d). By reading, this code has it too.

**How it shows.** In a quarter of those runs some edge was far into its reserve, and once it had no byte free. Nothing was lost.

**Cause.** A copy that closes a segment is not checked for room, and copies that are made side by side each find the same room free. `journal/segment-fills.patch` in that commit is an untested fix.

**Tests.** None. It depends on where copies are placed, which a seed does not fix.
