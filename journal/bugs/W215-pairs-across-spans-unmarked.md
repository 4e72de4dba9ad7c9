# W215: an export weakens a cause that spans regions, and does not say so

**Status:** partly fixed: the answer now says what the model does not know. The pair is still not kept.

**Found by** a model that used the system as an operator would.

**How it showed.** All 1,509 real orders with a planted pair of values failed. The export had 2,327 such orders, of which 64% failed, and no mark.

**Cause.** Values are counted for each row and status. The failed orders keep the pair, as all of them have it. The others get each value by itself, so some get both. [V26](V26-invented-pairs-unflagged.md) marked that only within one span.
Regions are not the cause. In a test of 600 orders, 25 were invented with the callee in the caller's region, and 27 with it in another. The run that found the bug was not repeated.

**Why the pair is not kept.** No edge sees both spans of a trace that crosses regions. To keep any pair, each would have to ship every span's values with its tree, which is shipping the spans.

**Fix.** A trace is unpaired unless one of its spans has all the values that were dealt to any. So one whose spans only share a tenant is not. An export that had such a trace ends with a warning in a trailer, which `tracefold export` prints.
If the trace crosses regions, it also has `tracefold.unpaired` on its top span, and wherever it enters a region.

**Wrong at first.** The attribute was on the top of every such trace. That changed what the frozen data of earlier releases regenerates, which an upgrade must keep.

A single trace that is unpaired has a warning of its own in Jaeger's API and on the UI's page.

**What is left.** Within one region an export warns only in its trailer, which a proxy can drop.

| Option | Verdict |
|---|---|
| A warning in the header of each export that crosses regions | The header is sent before any trace is known. It would be on every healthy export, beside the warnings of lost data, and would miss the case within a region |
| Mark every span of such a trace | It would hide the spans whose own values are unpaired |
| A new attribute | Programs that strip the marks before they compare, as `fidelity` does, would take it for an invented value |

**What the mark overstates.** It says "may". Where traits happen to keep a pair, as between two spans that are each alone in their region, the trace is still marked.

**Tests.** `TestATraceThatMayPairValuesOfTwoSpansIsMarked` in `internal/model/regen` fails on 1672ed94. `TestAWarningAfterTheTracesIsPassedOn` is in `internal/tools/export`, `TestATraceThatMayPairValuesSaysSo` in `internal/center/viewer`, and `TestThePageOfATraceThatMayPairValuesSaysSo` in `internal/center/webui`.
`TestACauseThatTakesValuesOfTwoSpansAlwaysFails` in `internal/model/regen` asks for the pair itself, and is expected to fail.
