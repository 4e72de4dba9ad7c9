# Z7: one region's long cut makes a healthy region refuse data

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it shows.** The healthy region refused its senders after 1,244 s.

**Cause.** A region kept every span's key for the absent one, or passed it to the center. At the full rate that is 325 MB a minute, and models leave about 100 MB of the link. The rest piled up until intake pushed back.

**Fix.** Each key says how likely it is to be asked for. When the disks hold no more, the shipper [thins](../thinning-keys.md) reserves down to the keys of unanswered and failed calls, which the link does carry.
Push-back counts only what thinning leaves of the windows that the center lacks and of the five minutes before them, so no other region bears on it.

**Cost.** A reserve has two more bits a key, and is version 3. Thinning takes about 50 ns a span on the shipper.

**What cannot be kept.** Once disks and link are both exhausted, a call to the absent region that has no client span, or that was also answered at home, is not joined. Its window is marked.
Nothing in the caller's region tells such a span from any other, so to keep it is to keep something of every span for the whole cut. The journal entry has the arithmetic.

**Tests.** `TestKeysGiveWayWhileAnotherRegionIsCutOff` in `internal/center/query`; `TestAThinnedReserveAnswersWithWhatStays` in `internal/model`; `ledger/cut_region_stops_healthy_one` in `test/cases`.
