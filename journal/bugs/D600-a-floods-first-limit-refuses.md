# D600: a flood's first limit refused a load that the region could count

**Status:** fixed.

**Found by** `TestTwiceTheLoadThatARegionCanCarry`, in CI. One of eight runs side by side then had a refusal too.

**How it showed.** About 15 s into a flood, one request was refused, and two windows were marked incomplete. The region could count 1.7 times that load.

**Cause.** A region publishes its first limit as it begins to store slim spans. That limit follows from the costs of full spans, less a tenth, and took 4 s to rise. Here it was 316 kB a second, and senders offered 320.
A rate limiter saves up 4 s of its limit for bursts, but a new one began with nothing saved. A heavy sender then had room for under two requests at once, so chance decided.

Two more faults let the shards' lag reach 32 s, where 35 s lowers the limit:

- An edge seemed to have room for 5 s longer than it had. It divided its time at work by all that had come, and not by what it had read.
- Once slim spans had made counting cheap, the region went back to full ones with its backlog unread. Each such swing made the backlog longer.

**Fix.** A flood's first limit begins with all its savings. Room goes by what was read, and an edge with a backlog of over 24 s has none, even if it has yet to finish a step. A region that could not keep all traces whole stores slim spans until its backlog is under 12 s.
An edge's load in `status` is now what whole traces would need, since a region that stays slim has idle time and is still overloaded.

With `shard_rate`, slim spans save more than they do in earnest, so the test's region still swings between the two, now with a lag under 20 s.

**Margin.** The table is from the real pace and rate limiters in virtual time, with the test's sizes and burstier senders than it has. The test offers 5,000 spans a second.

| Of 200 seeds, those with a refusal, at | 4,000 | 5,000 | 6,000 | 6,500 | 7,000 | 7,500 | The worst lag at 5,000 |
|---|---|---|---|---|---|---|---|
| Before | 3 | 101 | 196 | 200 | 199 | 200 | 36 s |
| With the savings | 0 | 0 | 0 | 0 | 16 | 86 | 36 s |
| And staying slim | 0 | 0 | 0 | 0 | 15 | 74 | 34 s |
| And room by what was read | 0 | 0 | 0 | 0 | 0 | 16 | 20 s |

On real processes, each test then ran 20 times, eight at once, at a load average of 160 to 765 on 32 cores. `TestTwiceTheLoadThatARegionCanCount` passed all 20, with data at most 60 s old.
`TestTwiceTheLoadThatARegionCanCarry` passed the first 13, in which no rate limiter came within 12 requests of a refusal. **The last seven failed together,** in the half minute in which the load average passed 700.
Edges then did not answer each other for 2 s or more, several lost their leases, and requests ran into the senders' timeout of 5 s. In two runs the limiter also refused some of the wave that followed.
That test allows no request to be given up, so it cannot pass on a machine that stands still for 5 s.

**Cost.** A flood that must be refused gets in 4 s more of counted spans, once.

**Tests.** `TestAFloodThatCanBeCountedIsNotRefusedAsItBegins` in `internal/edge`, and `TestANodeThatOnlyCountsIsAtItsLimit` in `edge/pace`.

The two tests on real processes check that their load is twice the capacity. They measured that by the bytes that the region stored, which are halved for as long as it chooses to store slim spans.
So that check read from 2.1 to 2.4 for one load, and would fail a region for reacting sooner. It now measures full spans until the region reacts, as in release 1672ed94. Its bound is the same.
The load of `TestTwiceTheLoadThatARegionCanCount` is as before: 3.6 times what its shards can count of full spans, and 1.7 times of slim ones. A model that did not write the change found both tests as strict on the product.
