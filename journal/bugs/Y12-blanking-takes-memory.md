# Y12: blanking one small request takes an edge past its memory

**Status:** open.

**Found by** an independent test of senders and the Collector, run by a model.

**How it shows.** A request of 92 kB, with 60 MiB of text, took about 14 times that text in memory.

**Likely cause.** What blanking finds and copies is not charged.

**Tests.** `senders/blanking_takes_memory` in `test/cases`.
