# When a span with a bad clock arrived

## The problem

A span with a bad clock should count at its arrival. The 20-minute fault mix failed on it with seeds 31337, 48611 and 90217:

```sh
go test ./test -run TestMixedFaults -timeout 40m -args -mix-for 20m -mix-seed 31337
```

In three windows, one service with a bad clock had a few more spans than had arrived near that window: 8 to 11 wrong counts, of about
57,000 in each run. The service's total over all windows was right, so nothing was lost or counted twice. Each window was the one
in which an outage of the region ended.

A record held no time of arrival. A shard knew only that data was acknowledged after one cut and by the next, and moved the span to the
later cut. That is a good guess while cuts are frequent. Across an outage the two cuts are as far apart as the outage is long.
`TestBadClocksCountAtTheirArrivalAcrossAnOutage` shows it in two seconds. Writing it turned up two more of the kind: a span 11 minutes early
passed for a good one after an outage of two, and records that had been set aside counted when they were taken up again.

## Options

| Option | Why, or why not |
|---|---|
| Take the earlier cut | Nodes accept data for 15 s without a cut, so it is wrong by up to that much |
| Let `check` allow the window in which an outage ends | It weakens the test to fit the fault |
| Have the cut say when each range was written | The writer knows, but the outage may have killed it |
| Write the node's wall clock into each frame | One wrong clock would move spans, which nothing else allows |
| **Write the region's time into each frame** | Chosen: 1 more byte a request, and the same on every replay |

## The region's time at a node

It is the time of the last cut that the node heard, plus what its monotonic clock has counted since. A node that was paused hears of old cuts
when it wakes, so a new cut may set the estimate back only by a quarter of the time since the one before, and by 0.5 s at most. That is as fast as the region's time
itself falls behind when the voters' clocks go back. A shard never takes a time later than the cut that holds the frame.

A monotonic clock does not count a sleep. So for 10 s after a region's machines woke, their frames had the time before the sleep, and good spans
passed for early ones and were moved there. A node whose wall clock has just jumped ahead now writes no time, and the shard goes by the cuts.

The time is rounded down to a second, since windows end on whole seconds. So a second's frames still share one block of a slice, and the shard does nothing more for each span.

The first try took 8 bytes, and failed `TestABusyRegionRecoversWithinThreeMinutes` four times of four. That test rations the shards in bytes, and its requests are tiny.
So the time is in seconds, and takes the place of an empty list of profiles.

With this, all three seeds pass.

## Resends past the horizon

A good span that is resent after its fingerprint has expired falls in an old window, which is how the center knows to mark it. A bad one fell in a fresh window, unmarked.

| Option | Why, or why not |
|---|---|
| Mark every window that has a bad clock | One broken host would mark a region for good |
| Keep the fingerprints of such spans for longer | Any bound on them is passed by one busy host, and then the same choice comes back |
| Keep the newest forgotten time of each service | Two hosts with different errors would mark each other's spans |
| **Keep the stretch of times that each resource's forgotten spans had** | Chosen. A clock that runs never returns to that stretch, so only a resend, or a clock that was set back, marks a window |

Since [L16](bugs/L16-bad-clock-resend-unmarked.md) the stretches are kept by service, as a resend may have another resource.
It costs nothing for good spans, and about 130 bytes in etcd for each bad clock and window. Two cases stay unmarked. A clock that stands still, as when a sender
leaves out its times, shows nothing either way. And a span that was too early at first may be resent so late that it has become a good one.

No horizon can prevent such resends altogether. Fingerprints take about 6 bytes a span, so a day of them at 500,000 spans/s would be 260 GB, in three copies.
