# D60: clients that stopped reading held the memory of all queries

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. 2416ff7 does not have it: it came with the counting of D13 and D56.

**How it showed.** Eight clients asked a center of 1 GiB for Jaeger searches, and stopped reading. A search for 20 traces of 500 spans was still a 503 after 320 s, and was answered once they had closed.

**Cause.** An answer counted for all that making it takes until it was written, and writing had no deadline.

**Fix.** Once it is encoded, an answer counts only for its bytes. A client that does not take the next 256 KiB in time is cut off: 30 s, or up to five minutes ([D63](D63-steady-reader-cut-off.md)). That holds for Jaeger's APIs, the UI and `real/traces/ID`.

**Cost.** A client that pauses for that long within such an answer must ask again. An export still waits five minutes, and holds one of the four turns of exports meanwhile.

**Test.** `TestSlowClientsLeaveMemoryToOtherQueries` in `internal/center/api`.
