# G7: real traces lack spans and say that they are whole

**Status:** open.

**Found by** an independent review of the design, by a model, and a test of the center's answers.

**How it shows.** There are seven ways, each with a script. In one, 5 of 12 exemplars had three of their six spans.

**Cause.** A trace counts as whole unless a doubt is on record. Doubts are judged by the spans' own times, are stored once, and are partly only in memory (`center/archive/notes.go`).

**Tests.** Expected to fail: the scripts `review/exemplar_of_long_trace`, `review/sample_end_clipped`, `review/recall_hides_notes`, `review/recall_clock_ahead`, `review/departed_node_forgotten`, `review/ring_file_deleted` and `answers/exemplar_not_whole` in `test/cases`.
