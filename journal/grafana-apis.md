# Serving Grafana's Tempo and Pyroscope data sources

The figures here were measured on b28d206d.

## The problem

A trial as a new user found that both data sources got 404 on every route, and that PromQL had no exemplars. The center already had the data: a search of
every real span, sums and profiles. The hard part was our promise that a gap never looks like zero, in messages that have almost no place for a warning.

Grafana itself was not run. conda-forge, as it could be reached, had no package of it. So what follows about Grafana's behavior comes from notes on its protocol, and not from a test.

## One judge for all traces

A search has three sources: the rings, the center's stored traces and the models. Some of TraceQL cannot be decided at an edge, such as `traceDuration` or `count() > 2`.

| Option | Why not |
|---|---|
| Teach the edges all of TraceQL | No region has the whole trace, so the center would still decide again |
| An evaluator of TraceQL at the center | Comparisons would exist twice, and would drift apart |
| **Bind the facts that a span lacks, and compile the result with package search** | Each trace is encoded and parsed once more |

Edges get the query with each unknown fact counted in the span's favor. The center binds the trace's real facts and runs the same program on the whole trace.
The first version left a region out if the whole query could not match with its spans alone. That lost `{region r1} > {region r2}`, which a table test caught.

`traceDuration > X` alone would pull every trace over the link. So a first round asks for a span over X, which the index knows, and only a second round asks without it.

## Where warnings go

Grafana fails a search whose answer has an unknown field, so a field for warnings is out.

| Case | Chosen | Rejected |
|---|---|---|
| Nothing found, and not all was searched | 404 with the reasons, as in Jaeger's API | An empty list, which reads as "no such order" |
| Something found | An attribute of the span set | A made-up trace that carries the warning |
| A trace id that is not found | 404 on both routes | Tempo's empty v2 answer, which loses the reasons |
| A step with one region's window missing | No point | The other regions' sum, as in PromQL. There the warning is shown, and here a dip could pass for traffic |
| A flame graph | The name of its root | One more frame, which changes every stack |

"The rings hold spans only since T" would have made every empty search of a new cluster an error. It counts only if the region has history before T.

Pyroscope's series keep the step that was asked for, and spread a window over its steps. With a longer step, a client that divides by its own would show four times the cores at 15 s.

## What Grafana really shows

This section is later than b28d206d. Its graphs had their warnings in the answer's status and in a header, and we assumed that Grafana shows those. The data sources' code reads neither ([G50](bugs/G50-gaps-look-like-traffic-in-grafana.md)).
All that reaches a graph's panel is series, their labels and errors. Grafana was not run, so what it draws is known only from its source.

| Need | Chosen | Rejected |
|---|---|---|
| The reason for a break | One more series, with the reasons as its label and no points | A label on every series, which changes their names, their colors and an alert's identity. A series of zeros, which would read as no traffic and fire alerts |
| An empty graph with a gap | An error | "No data", which is also what a calm service gives. The cost is that a panel of errors with none to draw shows an error while a lost window is in its range |
| A break in a TraceQL graph | The answer's `step` | NaN, which JSON has only as a string, so a script that reads numbers would fail. The cost is that Grafana before 13.2.2 needs a setting of the panel |
| A break in a graph of profiles | One point of NaN | Nothing else works, as that data source sets no interval |
| An outage | A break, for the regions that have data for the graph | A break for any region, which would blank every graph for as long as one region stays idle after an outage |
| The unfinished last step of a total | No point, unless no other step has data | To scale it up to a whole step, which makes the sum of a graph's points wrong |
| A key with several types in one table | Text in all its cells | Leaving out only the placeholders, since real spans mix types too |

The same reading found that the tab for trace ids can send a filter of spans, which was ignored. It is now obeyed.

## The limits that other routes already had

The port was read against the bugs that were fixed after b28d206d's branch began. These had to be applied anew.

| Bug | What was missing |
|---|---|
| [Y10](bugs/Y10-queries-pass-memory.md) | Regular expressions in searches, which every edge compiles, and in Pyroscope's selectors were not measured first. The points of a profile's graph, a pprof and a menu's values were not counted as memory |
| [Y11](bugs/Y11-queries-cannot-be-stopped.md) | One request to Pyroscope could make 128 queries of 30 s each. A request to either API now has 30 s in all |
| [D58](bugs/D58-look-ups-uncounted.md), [D60](bugs/D60-stalled-readers-hold-memory.md) | Exemplars decoded whole traces uncounted. Pyroscope's answers had no deadline for a client that stops reading |
| [G40](bugs/G40-long-names-not-found.md), [X14](bugs/X14-stored-service-keeps-credential.md) | Pyroscope did not take a long name as it was sent. Its graphs, and exemplars, did not find a service whose stored name has a credential |

Tests cover the patterns, the points, the exemplars and the long name. The others were fixed by reading, with the functions that the other routes' tests cover.

## Libraries

Pyroscope's API module and Connect are Apache-2.0, and they add only `gorilla/mux` (BSD). They give JSON, gzip and errors in the right form, so the server uses them too.
The TraceQL parser is our own. Its lexer is five regular expressions: a usual query takes 28 µs and the longest allowed 36 ms, on a busy machine. Fuzzing it for 725,000 inputs found nothing.

## What timing found

Everything that names a service was quick. Reading every service's profiles is not: with 2,100 services in about 30 models, listing services took 2.3 to 4 s,
and listing span names or drawing one flame graph of all passed the limit of 30 s. A pattern such as `service_name=~"cart.*"` went the same way.
A pattern is now matched against the models' lists of names first, a list of services skips those that it has, and a look-up returns what it has after 3 s.
A flame graph of all services is still too slow. It needs a merged tree for each window, which no file has.

## Not built

Traces Drilldown starts from `{nestedSetParent<0} | rate()`, and the sums have no count of roots. Answering with server spans would be a guess, so it is refused.
