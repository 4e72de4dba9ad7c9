# D105: a large region stays slow after a rolling restart

**Status:** open.

83 one-core edges were restarted 3 s apart, under the 1 million spans/s that they could just carry. For the five minutes after the last restart they took 10,000 to 150,000, while the one machine that we looked at was 83% idle. Commits caught up only once the senders had stopped. Counts stayed exact.

The cause is not established. We suspect the rate limit: each shard asks 83 holders for every log position, however few bytes that has. The controller divides that time by the bytes, so the less it admits, the slower it believes the node to be. [The run](../large-region.md) has the figures.

**Tests.** None shows it.
