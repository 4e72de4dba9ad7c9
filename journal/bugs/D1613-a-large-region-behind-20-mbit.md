# D1613: behind 20 Mbit/s, a region of 83 edges at 1.5 million spans/s is flagged

**Status:** open.

**Found by** the [fifteenth run on separate machines](../where-the-time-goes.md#where-a-region-breaks).

**How it shows.** Every window gave up the values that are shared within a trace, for 1 to 107 services. Data was 151 s old before the restarts, and up to 290 s during them, and the region pushed back.
Behind 40 Mbit/s, the thirteenth run was unflagged, refused nothing, and was at most 143 s old.

**Cause.** Unflagged, a model takes 81 to 85 MB of the link, and may take half of a window's worth, which is 73. [The design](../many-small-edges.md) has a way to save about 14% without loss.
To let it take three fifths would fit, but a backlog would then drain more slowly, so we did not.

We do not know why the restarts were worse. Two replays ended 32 and 64 s after their seals. Between the two runs, holders began to read ahead for a replay and segments were read past the page cache. The second of those is taken out again. One edge also took 23 s for a slot.
[Without those reads](../where-the-time-goes.md#the-83-edges-at-0a9e5cee), another run was at most 150 s old through ten restarts and did not push back. One service was still flagged in every window.

**Tests.** None. It takes more cores than one machine has. The commands are in `docs/reference/performance.md`.
