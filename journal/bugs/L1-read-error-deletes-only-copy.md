# L1: one failed read deletes the only copy

**Status:** fixed.

**Found by** an independent test of a region's faults, run by a model.

**How it showed.** A lone edge lost all 10,360 spooled spans, and three edges 9,420 of 10,400. A center does it too.

**Cause.** The scrub checked that some node could deliver the file, read its own copy for that, and then deleted that copy. The store made the same mistake in three more places.
One wrong checksum deleted a whole copy, even the last. A surplus copy went because etcd listed enough holders, whose copies nobody had read. A nameless model whose label failed one read was never offered for recovery.

**Fix.** A failed read only makes a copy suspect, and it goes on serving its sound blocks. Repair reads it again, and otherwise writes a new copy over it, from whichever node has each block.
One function, `release`, deletes the copy of a named file, once other holders have just read theirs from their disks. Labels are tried until they read.
Likewise, a segment without a record is neither deleted nor set aside while an I/O error hides its content, and the recall ring tries a file five times before it drops it.

**Cost.** Two other nodes read a file before a surplus copy of it goes, as in a drain. A damaged last copy keeps its room until its name expires.

**What failed.** At first any failed read began a hasty scrub and a repair at once. On a disk that fails every few reads, both then spun without a pause.

**Tests.** `proof_test.go` in `internal/node/store`, and `region/one_read_error_deletes_only_copy` in `test/cases`. `removals_test.go` in `test/sim` checks each removal on whole regions. Every simulation of the store now fails if a node removes a last sound copy.
