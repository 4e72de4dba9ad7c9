# D1612: if one region is late, asks and answers wait behind the next models

**Status:** fixed.

**Found by** a model that ran the fleet at full size, on 3bb4f9ed, on machines of which some were slow.

**How it showed.** Two of twelve regions delivered a window at 146 s. That window's calls were joined at 205 s in the median region, and past 238 s in the last. Regions took 11 to 18 s to fetch two asks, and up to 31 s to send a reply of 2 MB.

**Cause.** A region's next model begins to cross about 145 s after a window's start. While it does, all other calls share 3% of the link, with savings of a quarter of a second.

**Fix.** Asks and replies have 3% of their own, which they may save up for two windows. That is 9 MB at 20 Mbit/s, or a reply and four asks. It can delay a model by 3.6 s, and a long backlog by another 3%.

**Tried first.** I let all calls save for two windows. `TestModelsGoBeforeTheLane` then failed, since recalls could take 40% of a small model's time.

In [the next run](../where-the-time-goes.md#the-sixteenth-run-at-8e59a5a2), on quieter hosts, calls were joined within 158 s until the faults. Their age after a death stays among the known issues, as D563.

**Not built.** The pacer counts both directions together, though asks come down while models go up. A pacer for each direction would let a late region fetch all its asks beside its own model. It must then allow for the acknowledgements of each direction in the other.

**Tests.** `TestAnswersForKeysPassAModelOnlyWithinTheirShare` in `internal/link`. Without the savings, its reply takes 35 s, where it may take 6.
