# N8: spans without ids were joined to each other

**Status:** fixed.

**Found by** a model's check of a record under faults. Every count was right, but an export of 54,000 spans took 90 s, and a profile put nearly all of that in the search for one key.

**How it showed.** Clients without ids called an outside host 120 times, and two unrelated services served 660 requests without ids.
The graph had 660 calls from one of the clients to those services, and none to the host. An export of the 840 spans took 34 s, and a Jaeger search ran into its limit of 30 s.
Release 732badbd invents the same calls, though it counts fewer of the spans ([N2](N2-spans-without-ids-merge.md)).

**Cause.** An anchor's key is a hash of the trace id and the span id, so all spans without ids had one key.
The center took each such server for one that shares its client's id, as Zipkin's do. Regeneration compared each anchor of that key with every other, once for each of them.

**Fix.** A span without an id gets no anchor, since no child can name it. The linker already passed over such spans. The same input now gives the 120 calls to the host, and its export takes 0.1 s.

**What is left.** Models that are already stored keep their anchors, and so their calls.

**Tests.** `TestSpansWithoutIDsAreJoinedToNothing` in `internal/center`.
