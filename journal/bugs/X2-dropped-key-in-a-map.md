# X2: a dropped key within a map that came through a Collector was still shipped and served

**Status:** fixed.

**Found by** an independent test of senders, run by a model.

**How it showed.** Spans with `customer={"email": ...}` went through the shipped Collector, and `email` was dropped later. The center's export still had the addresses, and spooled models still took them out of the region.

**Cause.** A stored map was searched for the key's bytes followed by the tag of a value. The Collector writes the value first. The same search also took a text with those bytes for the key.

**Fix.** The value is parsed, at any depth. Only a value that has the key's bytes somewhere is parsed, and the cost was not measured. Intake and real traces already parsed theirs.

**Test.** `TestADroppedKeyIsFoundInAMapWhateverTheOrderOfItsFields` in `internal/model/values`.
