# I21: after a short outage, a steady service was listed as an ongoing surge

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** A service of 100/s was down for three windows. From then on it showed "0 → 100/s", and the outage was no longer listed.

**Cause.** The stretches before and after were both taken for rises over the three empty windows. The first was dropped, as nothing precedes it.

**Fix.** A rise in traffic must also stand out from the level at which the track began.

**Cost.** None.

**Tests.** `TestTrafficThatComesBackIsNoSurge` in `internal/center/webui`, which failed before.
