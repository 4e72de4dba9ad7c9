# W300: a region that was upgraded during a cut refused spans

**Status:** fixed. No release had it.

**Found by** an independent test of the joins, run by a model.

**How it showed.** A region on 1672ed94, with a disk of 4 MiB, took 280 spans a second while its link was cut. It was upgraded after five minutes. Within a minute it refused all spans for its keys, until the heal, though half of its spool was free.

**Cause.** The span index had [a new format](../one-index.md), and files of the old one were not thinned. So all their keys counted as ones that never give way, and they may fill all the room that keys have.

**Fix.** Such a file takes the two steps that 1672ed94 had, and is written in its own version again. It cannot be converted, as its anchors lack 16 bits of the trace's hash. In the same run the region now refused nothing, and had used 59% of its spool at the heal.

Later fragments do not keep their parents' keys in it. 1672ed94 did not keep them across a restart either, and such windows are marked.

**Tests.** `TestTheKeysOfRelease1672ed94AreThinned` in `internal/model`, which also compares the result with a file that the release thinned.
