# Q66: a search misses a dimension's key on an event, or `error=true` on a span whose status is OK

**Status:** no bug, as both tags select what the docs say. Another model tried both on real processes, and agreed, once the docs said that only real traces are searched for a dimension on an event.

**Found by** an independent test of the clients and the UI, run by a model.

**A dimension's key on an event.** [The table of tags](../../docs/reference/jaeger.md#search) says that a dimension selects exactly the spans that had it, and an event gives no span a dimension. So a search of regenerated traces rules out a span whose own value is another, whatever its events had. W90 and W165 were about warnings on just such searches, which were needless. A search of real traces also looks in events, so it can find more, but never fewer.

**`error=true` with the status OK.** The same table says that this tag selects the spans that failed. [The attribute makes a span fail](../../docs/reference/ingest.md) only if its status is unset, as OK is the program's last word. So the search agrees with every count of errors. `otel.status_code=OK` finds such a span.
