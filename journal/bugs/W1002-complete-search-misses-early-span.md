# W1002, W1052: a search says `complete`, and lacks a span from a clock that is a little fast

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the core, who recorded clients under faults, on 0ab53f81.

**How bad.** A wrong answer. Plain use is enough if the clock's lead is more than the ring's reach, which is about 100 s for each GiB at full load. Otherwise it takes an edge that crashes or loses its disk.

**How it showed.** A span ends 40 s after it arrives, which counts as a good clock. The ring then turns over, or that edge is replaced. `operations` counts the span in its window. A search of that window has no trace, no note, and `"complete": true`.

**Promise.** With `complete`, an empty list means that there is no such span (search.md, The answer).

**Cause, by reading.** `covered` and `notes` in `internal/center/archive/rings.go` hold the range's start against times of arrival. They pass over a gap or a reach that ends before the range, though a span may arrive up to `span.MaxEarly` before its end.

**Runs.** `complete_search_misses_early_span`, also with `--replace`. It showed in 4 of 4 runs. Four recorded runs had 81 such misses in complete answers.

## Found again, as W1052

**Found by** a model-run tester of searches and queries: a search is `complete`, and a count in the rings has no mark, though both lack the spans of a sender whose clock is ahead.

**Runs.** `complete_search_misses_fast_clock`, and `--wrap`.

**How it showed.** The clock is 60 s ahead, which is no bad clock. Its edge is killed, or with `--wrap` the ring wraps. Search, TraceQL and the count then have none of its 20 spans, and the sums have all.
It breaks the meaning of `complete` in `search.md`. `covered` and `notes` in `center/archive/rings.go`, and `noteRings` in `tempo/rings.go`, hold times of arrival against the range's start, without `span.MaxEarly`.

**Tests.** `core/complete_search_misses_early_span` and `queries/complete_search_misses_fast_clock` are expected to fail.
