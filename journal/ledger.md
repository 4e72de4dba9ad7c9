# The center's ledger

## The problem

Any of three nodes takes any delivery and answers any query. A window must be applied once, and no node may answer from an
old state: "pending" after "applied" is a wrong answer too.

## Decisions

- **One compare-and-swap on the region's head** applies a window, its notes and the names of its files together. There is no
  leader on this path.
- **Every node mirrors the ledger in memory, and each query first reads one key from etcd** and waits for its mirror to reach that
  revision. Reading the records themselves would be 720 values for an hour of 12 regions. A lease on the mirror would save the
  round trip, but a paused node would trust it for too long.
- **A gap is a loss, without a handshake.** The shipper hands over a delivery only after all earlier ones were confirmed. So a stale shipper can
  only repeat, and a window past the expected one proves that something was rebuilt.
- **A lost model of unknown content marks 24 hours.** Any window that far back may have had late spans in it. When the spool loses a
  model, its entry still says which windows it held, and only those are marked.

## Does the simulation see anything?

It passed 300 seeds and all 73 crash points on its first full run, which proves little. So we broke the code:

| Change | Caught by |
|---|---|
| Answer from the mirror without asking etcd | the random faults |
| Commit without the compare-and-swap | only the test of concurrent deliveries, not the simulation |
| A roll-up hides the late spans that came after it | the random faults |

## What we got wrong

- **A rebuilt region counted resends twice.** We reasoned that refusing a second model for a decided window was enough, and the manual said
  so. A check written from the promises alone found 81 spans where 75 were sent. The region had lost its duplicate index, so a
  resend came as a *late* span in a new window's model. Since c831044 no model adds to a window across such a break. That also hides
  honest late spans there, but those windows are marked, and a count that is too low and says so is the lesser harm. A restored center
  is told apart because its region skips windows on the same chain, and there late spans still count.
- **Roll-ups and retention fought.** Retention deleted a roll-up without moving the horizon past it, and the keeper made it again. The
  test of retention by size saw 41 kB under a limit of 40. Fixed in 9fb8af0.
- **Lost files showed only when a query met them**, so the list of windows said "applied". The keeper now looks for them (4b6986e).
