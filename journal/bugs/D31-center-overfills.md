# D31: a center at its byte limit overfilled, and then confirmed nothing

**Status:** fixed.

**Found by** two independent tests of the real system, run by models.

**How it showed.** With history at its limit, one death among four centers put 133% of the limit on each survivor, and a fourth node put 125% on the old three.
A node that was alone in its zone got every file. On disks with a large one's proportions, all were full within 20 s, and no window was confirmed or expired again.
Retried deliveries then filled the one node that had room.

**Cause.** The limit was one total for all members, and nothing held a node to its own part. A failed `Stage` left its copies until their ticket expired.

**Fix.** A file needs two copies, and a node keeps a third only within its share (`node/store/share.go`). Over its share it leaves files that have two other live holders, and ordinary repair
brings them to nodes with room. Two copies of everything fit without any one of three or more nodes, so one death expires nothing. Where several stay away for an hour,
the limit becomes what the rest can hold twice (`pool.capacity`). A failed `Stage` or delivery has its copies deleted, and a backlog that does not fit at once is applied a window at a time.

**Cost.** At the limit, a file that moves has two copies for some seconds, and some have two while a node is dead. A node that is alone in its zone no longer has every file,
so those are in two zones. With several nodes dead, large disks can still fill, and the regions then spool for up to an hour.

In the real test with a dead node, whose disks had room for under three windows beyond the share, windows kept being confirmed, but the newest was 29 s old after five minutes, and rising.

**Considered, or wrong at first.** To count only live nodes in the limit would expire history at each restart (see A2). To refuse new copies past the share needs a second
round of every `Stage`. Giving up the largest files first left some with two copies, as the only node with room had them already.
With shares alone the real test still stalled: one delivery failed, and its retries left their files in all the room that was made.
Edges set no share: their spool is at its limit only while the center is away.

**Tests.** `share_test.go` in `internal/node/store`, and `overfill_test.go` in `internal/center`.
