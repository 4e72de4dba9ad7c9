# A21: a recovered segment went into a model that the center did not apply

**Status:** fixed. It was a part of [B16](B16-former-voters-start-first.md).

**Found by** a model, while it looked for where B16's spans go.

**How it showed.** Voter 1 had gone on alone. Then all three were started with the old list, voter 1 between 7 and 12 s after the others. Its segments were read again, but in 4 runs of 6 its last window had none of its 150 to 200 spans, marked. With the fix, none of 6 lacked any.

**Cause.** The old log takes voter 1's time for an outage, and seals those windows again. A segment that was recovered before that went whole into the model of the window in which it began.
The center had that window already, so it did not apply the model, and with it went the segment's spans of the next window. A segment that was recovered a moment later counted, as late spans.

**Fix.** If the cut that ends an outage has a segment that was begun during it, the outage's windows are committed empty, as after a loss of all etcd data (`maySealAgain` in `edge/leader/outage.go`). So the spans always come as late ones.

**Cost.** None elsewhere: only a segment that was registered again can be that young.

**Tests.** `TestAPassedOverSegmentCountsPastTheCentersLastWindow` in `test/sim`, which failed before.
