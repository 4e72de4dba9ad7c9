# L36: spans go uncounted after a crash in a commit and the loss of two disks

**Status:** open.

**Found by** a run of the simulator's tests on a loaded machine, by a model. It failed once, and then passed over 30 times.

**How it shows.** The power fails just after a commit has stored one copy of its receipt. The region then loses etcd's data and the two other disks. The spans of that model never count. Their windows are marked.

**Likely cause.** A file counts as stored with two copies, so the surviving node can have the receipt and the fingerprints, and not the model. Those fingerprints then hide the spans in its segments. This was read, not shown.

**Tests.** `TestACrashAfterAnyWriteOfACommitLosesNothing` in `test/sim`, in the case with a late spool after 16 writes.
