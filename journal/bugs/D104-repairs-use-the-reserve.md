# D104: closing and repairing segments can use up a disk's reserve

**Status:** open.

A simulation of full disks once had no byte free, and lost nothing. [The notes on chance failures](../chance-failures.md) have the cause, and a fix as a patch. It is not applied, because the other tests of full disks have not been run with it.

**Tests.** None shows it.
