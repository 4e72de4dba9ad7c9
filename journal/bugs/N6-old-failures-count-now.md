# N6: failures of 25 hours ago counted as failures now, unmarked

**Status:** fixed.

**How it showed.** A sender's backlog had 300 failed spans that were 25 hours old. They count at their arrival, as promised. But `operations`, PromQL, Jaeger and exports showed them as new, with no word of it.
Only `windows` and the UI named the service.

**Cause.** The ledger lists each model's services with a bad clock, and no other answer read that list.

**Options.**

| | Result |
|---|---|
| List the windows under `incomplete` | No new field. But one host with a wrong clock would make every overview incomplete for good, and checks that skip incomplete windows would skip them all |
| A flag on the rows of the sums | Exact by window, but it needs the model to keep that, and stored windows would never get it |
| **A list of its own, from the ledger** | It covers stored windows and roll-ups, and reads no file |

**Fix** (`center/ledger/badclocks.go`, `center/query/badclocks.go`). Every answer has `bad_clocks`, and every interface makes its warnings from that. It lists only the answer's own services, and for calls, those at both ends.
A window names at most 100 services, in order. A service whose name sorts after the last of a full list is reported as possibly among the rest.

A profile with a bad clock also counts at its arrival, and no model listed its service at all. Now it does. A profile that states no time is not listed.

**Cost.** An answer about calls reads its counts once more, if any service in its range had a bad clock.
A model does not say which of its windows took such spans. So the service's answers are also marked in the windows to which that model added late spans.

**Tests.** `TestEveryAnswerAboutAServiceSaysThatItsClockWasBad` and `TestABadClockIsNotHiddenByAHundredOthers` in `internal/center`, which failed before. `TestAProfileWithABadClockListsItsService` in `internal/edge/shard` covers profiles.
