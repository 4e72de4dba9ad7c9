# Unknown is never zero: a property test

`test/unknowns` runs three regions and a center, of three nodes each, for 24 windows of simulated time. Spans go through an edge's decoder and fitter, and the models through real spools, links and ledgers.
There is no intake, and no real traces.

A seed draws calls within and between regions, profiles, late spans, and up to four of twelve troubles: a model lost by its region or by the center, push-back, a cut link, too many names, ids, rows or services,
flat trees, an added dimension that is missing for a time, and expiry of models or of sums. Twelve interfaces then get 60 random questions each, and again after a cut link heals.

- A figure that differs from a naive count needs a mark: its own, or one of the answer that names its region or none.
- A mark needs a cause near the question's range. For calls, near is 16 windows and any region. With no trouble drawn, no answer may have one, but for traces that reach the open window.
- Two things pass unmarked. A window may lack late spans that are still behind a cut link, as any window may yet get some. A graph may end before a window that is not overdue.

## What it found

[H21](bugs/H21-refolded-rows-mix-values.md) and [G27](bugs/G27-open-call-beside-a-miss.md), in seeds 1 to 12. Its other failures there were its own: the open window and the graph's end, above.

On 2416ff7 both fixed seeds fail, with 76 answers of 2,160 untrue and unmarked: in `operations`, `profiles`, `export`, PromQL and Jaeger's search. That port leaves out flat trees, as the build has no budget of paths.

## Fresh seeds

Each seed is three runs: with no, one and four kinds of trouble.

| Seeds | Build | Failed | Answers | True | True and marked | Untrue and marked | Awaiting late spans | Untrue, unmarked | Marked in vain |
|---|---|---|---|---|---|---|---|---|---|
| 101 to 130 | H21 fixed, and a first fix of G27 | 103, 110, 124 | 73,440 | 59,785 | 4,106 | 9,489 | 54 | 6 | 0 |
| 201 to 230 | Those three fixed too | None | 71,280 | 58,657 | 4,218 | 8,327 | 78 | 0 | 0 |
| 42001 to 42030 | be46f6bf | 42022 | 73,440 | 58,274 | 4,563 | 10,525 | 77 | 1 | 0 |

The first three are in [G27](bugs/G27-open-call-beside-a-miss.md), and are now fixed runs beside seeds 8 and 10. After the second row, two of their marks were narrowed, as existing tests refused them.
Seeds 301 to 330 were begun on that last build, and stopped for lack of time after 15 of about 100 rounds of questions. None had failed.

In 42022, `tenant` was no dimension in one model, which took a late span of each of the two windows before it. A search over both found the right number of regenerated spans with the tenant, but one was in the other's window.
A model [counts such values for all its windows together](../docs/reference/attributes.md#what-is-kept), as in 2416ff7, and a search warns only if some of those are outside its range. The test asks for more. Neither was changed then. [Values are now counted by window](bugs/N3-values-cross-windows.md), and that seed is among the fixed runs.
