# W216+: if the center's clock is over a minute behind the ruler's, every rule gets an empty answer with no warning

**Status:** open. No fix has been tried.

**Found by** a model-run tester who tried suspected losses on real processes, on 0ab53f81.

**How bad.** Alerts are silently blind. It takes one bad clock: that of a lone center which starts with it and has one region, or that of the ruler.

**How it showed.** The center has 50 new failures. A rule's `increase` at the present gives no series, no warning and no info, in every run. After the center's clock was put right, no run saw those failures. Graphs are right meanwhile.

**The promise.** 2: every view shows which windows it lacks. A rule sees every span in some run. `promql.md` also says that a range which ends in the future has a warning.
The guide does ask for clocks in sync. The center logs a difference from its region, but no shipped alert watches clocks.

**Cause, by reading.** `prepare` in `internal/center/prom/prom.go` takes a query for a rule's only if its time is under a minute ahead of the center's. Any later one names windows that are in the center's future, and nothing warns of those.

**Runs.** `slow_center_blinds_rules`. It changes the time that the center's process reads, and not the machine's. With `--ruler` it needs no such trick.
It showed in 5 runs of 5 with the center 70 to 300 s behind, one of them with the default window, and in 2 of 2 with `--ruler`. The control passes, and so do 8 to 45 s.

**The remainder as it was written, a center that starts ahead, is milder.** We tried 5 minutes, 2 hours, 3 days and 40 days.

- While the clock is wrong, every rule gets an empty answer, but with a warning that the newest window is pending.
- Once an error of 5 minutes or 2 hours is put right, the next run sees what the others missed. A later cut and late spans were then read rightly.
- `applied_at` stays wrong for those windows. After 5 minutes' error, the windows that followed took the last wrong date too. After 3 or 40 days' they did not.
- In the three runs that compared them, counts were exact, and none of the three minutes of history expired.

**Tests.** `leads/slow_center_blinds_rules` is expected to fail.
