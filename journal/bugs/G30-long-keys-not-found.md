# G30: a search by a long key missed its traces, with no warning

**Status:** fixed. It was left by the fix of [G23](G23-shown-tag-finds-none.md).

**Found by** an independent test of the clients and their answers, run by a model.

**How it showed.** All 20 spans had a scope's attribute with a key of 240 bytes. A search by it gave the 3 real traces, and no regenerated one. So did a search by a span's key of over 256 bytes.

**Cause.** Intake shortens a key to 256 bytes, and counted the prefix that it gives a scope's. The search compared the key as it was sent with the shortened one.

**Fix.** The prefix does not count, and a search shortens its key as intake does.

**Cost.** A scope's key may take 21 bytes more.

**Tests.** `TestASearchFindsLongKeys` in `internal/model/values`, which failed before.
