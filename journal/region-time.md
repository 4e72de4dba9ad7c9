# The region's time

## The problem

Cuts carry the region's time, and that time seals windows. It cannot go back, so a jump ahead cannot be undone: a region that follows clocks an hour ahead needs four hours to come right.

At first the time was simply the median of the voters' clocks. [D18](bugs/D18-clock-step.md) added an exception: a jump was left out *if the center denied it*. So following a jump was the default,
and each case in which the denial was missing, late or itself wrong needed a fix of its own. There were eight more: D49, D50, D54, D61, D62, D64, G32 and G43.
A cut carried five fields for them, and with the link cut a jump was still followed.

## Options

| Option | Why, or why not |
|---|---|
| Take the time from the center, and carry it on by the boot clock | One wrong clock at the center would move every region at once, for good. The promises also define the time by the voters |
| Keep no offset. If most voters jump, push back until they return or the center agrees | It is the least code. But a step of the clocks then stops intake for as long as it lasts, and senders drop what is refused for minutes. Regions already carry on through a jump that the center denies |
| Always take the median of the elapsed time, the voters and the center | It is one line. But while the voters are ahead, any blip of the center's clock moves the region, which was D54 and D62 |
| **Never follow a jump, unless the center has made it too** | Chosen |

## The rule

The time is the median of the voters' clocks, less the jumps that they have made. A jump is a step of over 15 s against the time that has passed, either way. The cuts record the sum as the *skew*.
To move the time takes two witnesses. The center's clock can move it toward the voters', and never past them.

If the center has borne out the region's time in the last two minutes, and nothing has interrupted the region since, its clock must first agree with the voters' for 10 to 90 s.
That is what is left of the fixes for a center whose own clock is wrong. The leader keeps that timer in memory, so a new leader only waits longer.

## What the region may not know

The old rule followed a jump because it looks like a sleep of the machines. Two things answer that.

- Linux's boot clock counts a suspend, and nobody can set it. So a sleep that it shows is time that has passed, and is followed with no center.
- Any other skew may still be a sleep, or an outage in which the clocks were put right. Until the center bears the time out, the region claims to have been up only at times when it was up *by both clocks*.
  That is worked out at each cut from how long some node has been storing data. It replaces a field that the cuts carried, and the three cases that set it.

So with the link cut, a jump of an hour marks up to an hour of windows as down, although they have all their spans. The marks stop when the link returns.

## Wrong at first

- The first draft carried the time on from each cut by the leader's monotonic clock. A node hears of a cut some milliseconds after its time, so that would lose as much every second. Reading the voters less the skew does not drift.
- Steps of up to 15 s were to be followed in every case. But while there is a skew, putting one clock right can take the median back by a few seconds (D49), which must come off the skew.
- A skew of under 15 s was dropped at once. While clocks were slewed back, that took the time 15 s ahead, as the test of D50 showed.

## What is left

- Voters that all start with wrong clocks are followed if the center does not [answer within 10 s](bugs/D18+-voters-restart-with-clocks-ahead.md), since nothing else says how long the region was off.
- A hypervisor may stop machines so that only their wall clocks show it. With the link cut the region then runs behind until the link returns. Spans that seem over ten minutes early count at their arrival, in windows that are marked.
- Clocks that are slewed move the time, by at most the rate of the slew.
