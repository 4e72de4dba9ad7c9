# Z6: earlier releases' windows keep their errors, with no warning

**Status:** partly fixed: searches no longer deny a pod, and the rest is open. It was also reported as V14.

**Found by** a model's reading of the code and the documents.

**How it shows.** They can have invented calls (N8), trees that never were (F9), mixed tenants (H2), mixed samples (H20) and missing calls (G27, G37). Their searches could deny a pod (W26).

**Cause.** The spans are gone, so no such window can be fitted again.

**What is fixed.** A model before version 6 does not say whether intake left out values of a resource's key. If it has any use of such a key without its value, a search for a kept value now says that it cannot know, and counts by that key say that they are not exact.
Other keys, and keys whose values are all kept, gain no warning. The cost is a needless doubt where it was the model that trimmed the values.

`windows` now gives each window's `model_version`, as information and not as a mark. It is absent for the windows that a center up to 1672ed94 applied, which tells them from newer ones.
It outlasts folding. To name their releases too, the route would have to read the head of each one's model, and those expire after two days.

**Why the rest is open.** The versions of a model and of its sums tell the release, but not whether its mistake happened. A mark by version alone would be on every graph and every regenerated trace for as long as the old windows are kept,
which is 400 days of sums and two days of models by default. Nearly all of those marks would be false, and a program that waits for an answer without `incomplete` would get none.
A narrow mark needs evidence for each mistake, as [G37](G37-old-models-lost-keys.md) found for one, and that must outlast folding. H20 leaves none. For the others it has not been built:

| Mistake | Releases | Evidence that could be used |
|---|---|---|
| N8 | Up to c298602d | An end whose key is that of a span without ids |
| Failed calls that were taken for answered | Up to 732badbd | A service with more failed client spans than failed calls, though failed attempts look the same |
| F9, H2 | Up to 2416ff7 | A model before version 4 that has claims, or several tenants in a row |

**Tests.** `TestJoinsThatAnEarlierReleaseBeganAreFinished` in `internal/center/query` reads the versions around an upgrade. `TestASearchDoubtsAPodThatAnEarlierReleaseKeptOnlyForOtherSpans` in `internal/center` has a model that c298602d fitted. Expected to fail: `ledger/old_window_keeps_its_error` in `test/cases`, where 0 of 100 failed calls show.
