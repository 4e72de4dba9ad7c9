# W12: a rule never saw a window that was slow to show

**Status:** fixed.

**Found by** two independent tests that recorded what clients got while center nodes failed, both run by models.

**How it showed.** A rule that ran once a window, and always got an answer, skipped a whole window. It took a commit that waited for five seconds, or joins that were late, as after the death of one center node.

**Cause.** A rule gets whatever its last run cannot have seen, and the center worked that out from stand-ins. One was a record's `AppliedAt`, which is taken before its write.
The other was the belief that a delivered window shows in the service graph, which in fact waits for its joins. A join that finds nothing leaves no time in the ledger.

**Fix.** Each node notes when it first saw each change to a region's deliveries and joins (`ledger/sightings.go`). Every query reads the latest ledger, so from that moment every node's answers had the change.
A rule now asks those notes. That replaces the guess about which regions the last run had waited for.

| Option | Result |
|---|---|
| A second write, with the time of the first | Not built. It can be as slow as the first, and its node can die between them |
| Notes in memory alone | Not built. A node that has just started would have to give every rule the last window again |
| Notes in memory, copied into the record of each heartbeat | Chosen. It needs no new write, and a node that was away or slow takes the earliest time that any node noted |

**What is subtle.** The end of the joined windows goes back for a moment at each delivery, so a rule takes the least value around the time of its last run.

**What failed first.** The first version took no notes of a region that had yet to deliver, so a slow commit of its very first window was still missed. The test on real processes showed that.

**Cost.** A heartbeat's record has up to 64 notes more, of about 150 bytes each. The field is optional, so stored records read as before.

**Related.** A rule can still see a window in two runs. That is [V17](V17-rule-sees-burst-twice.md).

**Tests.** `TestARuleSeesEachWindowHoweverLateItShows` in `internal/center`, whose cases with a delay failed before.
