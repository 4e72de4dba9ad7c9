# Y101: an overloaded small edge refused its light senders until the seal

**Status:** fixed.

**Found by** an independent test under overload, run by a model.

**How it showed.** An edge of 256 MiB was offered three to five times what it takes. It refused every sender for the last 5 to 15 s before a seal, which can be longer than an SDK retries. With the `cardinality` workload it did so in each window.

**Cause.** The ceiling reckons 48 bytes for a span. With a burst, more values, or the fingerprints' file that is drafted just before the seal, the window passed its room all the same, and the limit then fell to nothing.

**Fix.** A full window leaves a 32nd of the ceiling's rate, and the quota gives that to light senders first. Intake still stops if the model alone passes the bound, if the flat table is full, or if too much is set aside, as a few spans can add much to those.
In the same two loads, of 150 s each, none of four light senders then had more than one request refused.

**Cost.** A full window can take up to 4% more spans.

**Tests.** `TestAWindowThatIsFullOfFingerprintsLeavesATrickleForLightSenders` in `internal/edge/shard`.
