# A5: raw data was freed after a sample of the model was decoded, and profile totals wrapped

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model; the sampled check was also a known weakness (journal/commit-check.md).

**How it showed.** One service's profiles of one window added up to over 2^64 ns. The model was committed and its raw data freed, the center could not decode it, and the region's link was blocked. Over a long range, `profiles` gave 1.55e18 for 2.0e19 (H3).

**Cause.** Nothing bounded a sum of profiles. A leader that was busy or short of disk decoded 1 MiB of trees and as much of stacks and values, and the center 1 MiB of values. A leader short of disk also freed what it had failed to read.

**Fix.** The sampled depth is gone. Raw data goes only after the center or the leader has decoded every blob. A service's time and samples in a window stop at 2^64-1: further profiles count without their time under the version `(other)`, which flags it. Other sums of time stop there too. The center's merger begins a new series rather than wrap, and an answer that has no room for its total is a 422.

**Cost.** Not measured again. By journal/commit-check.md, a whole check of a reference minute takes 12 to 14 CPU-s, which added 7 to 10 s of data age on a 2-core leader whose disk is a third full, and all values take the center 4 CPU-s. Trees are now checked on all cores.

**Considered, or wrong at first.** A bound of 2^60 for each service would have kept every later sum safe, but flags totals that 64 bits hold exactly.

**Tests.** `TestProfilesPastTheLargestTotalAreFlaggedAndTheModelDecodes` and `TestProfilesWhoseTimePasses64BitsAreRefused`. No test plants a coder's fault in a large model; the code that skipped part of one no longer exists.
