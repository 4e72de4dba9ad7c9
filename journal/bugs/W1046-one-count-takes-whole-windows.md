# W1046: one count for a range takes every window that the range touches

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** For 20 s that begin in the middle of a window of 10 s, `metrics/query` counts 300 for 200, with no message. The rings count 200. With default windows, five minutes are counted as six.
`grafana.md` promises "One value for the whole range". `instantOfWindows` in `tempo/instant.go` widens it, and `judge` does not say so.

**Tests.** `queries/one_count_takes_whole_windows` is expected to fail.
It first reached the rings by asking for root spans. The sums now answer that, so it asks by a condition that every span meets and that only the rings can judge.
