# F28: a model that the center loses marks the requests of every service

**Status:** fixed.

**Found by** `test/unknowns`, after requests whose nesting is unknown began to be marked.

**How it showed.** The center loses a model and keeps its sums. Jaeger's monitor then warns, for that region's window and for every service, that a nested span may be counted as a request. The figures were right in each case that was seen.

**Cause.** A shard once remembered whether a late server span lay under another of its service. Now a join finds that out, and it needs the parent's model (`Ledger.openCallers`).
So the doubt is real, but an answer from sums has come to depend on a model. The mark covers all services because such spans are counted only by window.

**Fix.** The file of ends has an excerpt of its model: the index, the names and the trees. A join reads that once the model is lost.

**A wrong guess.** The names alone mended one of the two failing seeds. But a server span that may share its client's id needs a duration, and only the trees have that.

**Cost.** By the sizes of a reference model's parts, about 20 MB more for a region's minute, for the two hours that ends are kept. That was not measured. Durations in the structure would make the trees needless.
A model that is too small to get a file of ends, or that a release stored, still gets the mark if it is lost.

**Tests.** `TestALostModelMarksNoAnswerFromSums`, `TestUnknownIsNeverZeroNoneOrComplete` and `TestACallWhoseCalleeWasCountedFlatAMinuteEarlierIsMarked` in `test/unknowns` failed before.
`TestAModelThatIsGoneMarksOnlyTheWindowsOfItsCalls` expected a lost model's calls to be missing and marked. Its fault now gives exact calls, which `TestACalleeIsJoinedAfterItsCallersModelWasLost` asserts.
The old assertions remain, for the loss of a model that has expired and is kept only for joins. The excerpt is not yet used then.
