# The duplicate index

## The problem

Every span is checked against 15 minutes of others: 450 million at the reference load. That is 3.6 GB of plain
fingerprints a region, so they cannot stay in memory on small nodes, and a disk read for each span is out of reach.

## Decisions

- **Group by end time**, as the starting design says. Fresh spans fall in groups that old files lack.
- **Groups repeat every 73 minutes.** Unbounded groups would let a sender with random clocks make one directory
  entry for each span. Equal end times still give equal groups, which is all that correctness needs.
- **One file a tenure, not split by partition.** Sections for 256 partitions times 1,024 groups would make a
  directory of up to 262,000 entries a file. A new owner instead reads blocks that also hold other partitions'
  fingerprints, which costs only after a move.
- **Check when a trace is fitted, not when a span arrives.** A fingerprint must be committed with the model that
  counts its span, and which model that is becomes known only then. See [recovery by replay](recovery-by-replay.md).
- **No sort.** The open window's tables are addressed by a fingerprint's top bits and never wrap, so they are nearly
  in order already, and one insertion pass finishes the job.

## The horizon's clock

The horizon runs on a clock that the cuts advance only while the region accepts data. Working through a full disk
showed a deadlock in that rule: if fingerprints fill the budget, intake stops, the clock stops, and they are never
freed. So a node that is over its budget, on a disk that still has room, lets one request a second through.
