# A18: a segment file that loses its last frames passes for torn

**Status:** fixed.

**Found by** a model, while it fixed [A4](A4-short-copy.md).

**How it showed.** A region of one node acknowledged five frames and lost power. The file was then cut after the fourth. The segment closed there, with no mark.
With three nodes, the other copy of those frames had to be destroyed or cut as well.

**Cause.** The header lagged by up to a second. A file that had lost its end, but not as far as the header said, looked like one that a power cut tore.

**Fix.** A holder syncs the frames, then the header with their end, and only then confirms. What lies below the header was confirmed, and what lies above was not.
The guesses at whether a tail is torn (blank sectors, old blocks) are gone, and a torn file no longer waits for the third holder. The file's layout is unchanged.

**Cost.** Two syncs for each commit on each holder, in place of one, so an acknowledgement takes one sync longer. That was not timed. A file that an earlier release left open in a crash
is believed up to its last sound frame, so damage to its last write passes for a torn tail.

**Considered.** A header in the same sync as its frames may reach the disk first, and so proves nothing. A file that is grown ahead of its writes shows a cut, but not zeroed sectors.

**Left.** A file that is replaced by its own old copy, while the rest of the directory is current, is consistent in itself. Only another holder shows that.

**Tests.** `TestTheLossOfAFilesLastFramesIsReported`, `TestDamageBesideTheFramesIsNoLoss` and `TestATornWriteLeavesNoDoubt` in `internal/edge/segment`.
