# W1032: the graph of a thin operation is empty, with no warning

**Status:** open. No fix has been tried.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A wrong answer. Plain use is enough, for an operation with under 0.1% of a small service's time in a window.

**Promise.** "the answer warns of the rest".

**How it showed.** `SelectSeries` gave nothing for 40 ms, with status 200. `profile` warned of it, but also told the user to add the label `span_name`, which every sample had.

**Cause.** `eachSeries` never reads `Unattributed`.

**Runs.** `series_of_operation_short`: 3 of 3 runs.

**Tests.** `intake/series_of_operation_short` is expected to fail.
