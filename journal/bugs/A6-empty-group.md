# A6: one failed read of etcd's log made a group start empty

**Status:** fixed.

**Found by** an independent test of disk faults, run by a model.

**How it showed.** A second of EIO at a restart lost 9,840 of a window's 9,920 acknowledged spans.

**Cause.** Any error of the check at the start counted as damage, and it was never repeated. etcd also reports an unreadable directory as an absent one.

**Fix.** A finding counts only if it repeats after every byte could be read. A voter that cannot read counts as absent, copies a leader if there is one, and otherwise tries again.

**Cost.** A lone voter with a lasting bad sector now waits for `stop-waiting`, where it started empty.

**Tests.** `TestAFailedReadIsNoDamage` in `internal/node/coord`.

## In segments: read errors that passed made intact segments lost

**Found by** an independent test of disk faults, run by a model.

**How it showed.** Edges restarted, and for 8 s their reads of segments failed. Every segment was declared lost within those seconds, with 8,860 of a window's 10,840 spans.

**Cause.** `isDamage` took EIO for proof that bytes were gone. An error in reading a header or a trailer passed for a bad one.

**Fix.** A copy that gives an I/O error is *unread* (`edge/segment/verify.go`). It is rewritten from another if there is one, and read again otherwise. While a holder is unread, the segment is Away or Stuck, and never Lost.

**Cost.** A real bad sector in the last copy waits for `tracefold declare-lost`. Its windows are marked meanwhile.

**Considered.** Patience before Lost would only move the limit from 8 s to another.

**Tests.** `TestReadErrorsThatPassLoseNothing` and `TestAnOperatorCanGiveUpACopyThatNeverReads` in `internal/edge/segment`; the case `disks/passing_read_error_loses_spans`.
