# Towards the roofline: 1.6 times, where the aim was 2.5

## The problem

[Tuning](edge-speed.md) had stopped at a flat profile and about 8,700 ns of an edge's CPU a span. Flat is not near the limit, so we wrote a kernel for each stage, gave each a budget,
and rebuilt the stages. The aim was 3,300 ns. **A first attempt at each stage reached 6,700 on the reference workload, and [a second](#the-second-attempt) 4,900.**
[The figures of release 2416ff7](release-2416ff7-figures.md) have the runs. This entry ties together those of the stages.

## The limits

The kernels were a separate program, which did each stage's work on a captured reference minute: 2,260 ns in all, and 1,550 on an idle machine. They kept no promise under faults.
The hardware's bound of 640 ns is an estimate, from counted bytes, symbols, fields and system calls at measured unit prices. A budget is the kernel plus our guess at what it left out.

## The first attempt

Medians of three runs on an idle machine, on the reference workload, in ns a span. The last column is from each stage's own entry. Most of those figures are from a busy machine, so they do not add up to the difference.

| Stage | `2a0b32d` | `dfa5b77` | Budget | What each change gained by itself |
|---|---|---|---|---|
| Inflate | 874 | 546 | 600 | [Six lanes in one block](gunzip.md#lanes-our-own-again-in-front-of-the-library): 1.5 times the library |
| Walk and record | 1,332 | 1,153 | 650 | [Shapes and runs](shapes-and-runs.md): 200 off the walk, 60 off cutting slices, and nothing off encoding |
| Gather to merge | 3,302 | 2,285 | 500 | [Flat batches](shard-speed.md): a shard from 2,380 to about 900. [Columns](owners-speed.md): an owner from 1,670 to 960 |
| Profiles | 713 | 642 | 300 | [Drafts](profile-drafts.md): from 377 to 271 in a benchmark, which a running edge does not reach |
| Sockets, disks, scheduler | 1,824 | 1,338 | 1,050 | [Carrying](carrying.md): 420 for a timer slack, 400 for our own gRPC server, 340 for reused memory with fewer pings, 120 for direct writes. Some of that is from the last row |
| etcd and the collector | 186 | 319 | 200 | Worse, and 230 to 505 on fleet. The likely cause is that the heap now has 1 GiB of room and no longer doubles; we did not time that alone |
| In no stage | 557 | 401 | 0 | |
| All | 8,786 | 6,717 | 3,300 | |

[Keys on demand](keys-on-demand.md) halved fleet's model, from 64 to 34 MB. Reference models grew from 22 to 27 MB.

**The new code does more than the old.** [Rows](rows.md) and [values by row](values-by-row.md) came first, and the whole edge then took 12,000 ns on a busy machine, with 7 GB of memory. Much of the
stages' gain went to paying that back. We have no idle run of that commit, so we cannot say how much.

These runs followed the work, one each, at load averages of 70 to 200. **None carried its rate**, so they show only the order in which the stages moved.

| Commit | Inflate | Walk | Gather to merge | Profiles | Sockets | The rest | All |
|---|---|---|---|---|---|---|---|
| `54223e3`, with rows | 816 | 1,378 | 5,649 | 812 | 2,472 | 904 | 12,033 |
| `8b261a9` | 679 | 1,131 | 4,425 | 1,175 | 2,753 | 1,232 | 11,395 |
| `62eb1f4` | 412 | 1,189 | 3,877 | 832 | 1,987 | 894 | 9,191 |
| `2571686` | 410 | 1,199 | 3,278 | 765 | 1,586 | 978 | 8,217 |
| `64ceaa2`, catching up at 578,000 spans/s | 430 | 1,129 | 2,021 | 506 | 1,542 | 639 | 6,268 |
| `e087c94`, at only 151,000 spans/s | 475 | 1,065 | 3,747 | 2,024 | 2,719 | 2,022 | 12,050 |

## What the first attempt left

One idle run of `dfa5b77`. Each sample goes to the innermost package of ours on its stack, with the system calls and copies that it made.

| ns a span | Reference | Fleet | |
|---|---|---|---|
| `span/record` | 1,428 | 1,526 | The walk, encoding, slices and unpacking |
| `segment`, `batched`, `node`, `peer`, `unary`, `vfs` | 882 | 884 | Sockets, TLS and disks |
| `values` | 747 | 875 | Logging at shards, counting at owners |
| `gunzip` | 737 | 773 | Spans and profiles |
| `model`, `group`, `tree` | 511 | 665 | Trees |
| `stacks` | 285 | 279 | |
| `codec` | 252 | 292 | Checksums and compression |
| `shard`, `dedup` | 199 | 223 | |
| `entropy` | 146 | 193 | The model's coder |

By function, in another run: system calls 420, the inflater's two loops 505, `memmove` 227, `futex` 117, waiting for the writer's table 108, logging values 102, and nothing else over 80.
So the profile is flat again. A value is hashed and coded by a writer, decoded and numbered by a shard, coded again for its owner, and decoded and counted there. Those steps lie in the first and third rows, which are a third of the edge.

## Wrong guesses

- **That a kernel plus a margin is a budget.** The counting kernel took 240 ns, and we allowed 50 to 110 for what it left out: timing, slow trees, causes, joins, coarsening and the coder.
  It was also another design, which counts on arrival and keeps a span's row and tree apart. The stage takes 2,285.
- **That a stage's benchmark predicts a running edge.** Profiles take 271 ns alone and 642 there. We think that the stages evict each other's tables; these VMs have no counters to show it.

## What we then meant to try

Even with gathering, counting and merging for nothing, an edge would take 4,400 ns. So no one redesign reaches 3,300. The gains here are estimates.

| Change | Gain, ns | Cost |
|---|---|---|
| [Store with each tree the values that all its spans share](owners-speed.md#not-mended-the-spans-of-a-trace-disagree-on-the-tenant). They are half of all cards, and regenerated spans would agree on a tenant | up to about 350 | A new model |
| [Pass a writer's codes through to the owner](shard-speed.md#values), numbered by service | 170 | Dictionaries at owners, and digests on the network |
| [Read sockets on a beat](carrying.md#not-done) | 130 to 260 | A poller of our own, and latency |
| Give the heap more room where memory allows | up to 130; 270 on fleet | Memory |
| [A writer's table with slots of 8 bytes](shapes-and-runs.md#what-was-tried) | under 110 | |

Together those would give 5,700 at best. To go further, a value must be handled once and not three times, as in the kernel, whose writer sends each batch straight to its service's owner.
That needs its own answer to duplicates and to an owner's death, which is why we did not build it.

At `dfa5b77` fleet took 7,444 ns, data age was 106 and 115 s, and eight variants were 1.21 to 1.37 times as fast as `2a0b32d`.

## The second attempt

Each stage got a different design. The figures are ns a span on the reference workload, from one kind of idle machine on different hosts. `2a0b32d` took 8,786 beside the first column and 7,555 to 8,508
beside the last, so up to a seventh of the difference may be the host.

| Stage | `dfa5b77` | `5cd6c29` | Budget | The change; its entry has what each part gained by itself |
|---|---|---|---|---|
| Inflate | 546 | 516, 555 | 600 | Four literals in each step of a lane, which does not show here |
| Walk and record | 1,153 | 820, 851 | 650 | [A table for each service](tables-by-service.md) |
| Gather to merge | 2,285 | 1,852, 1,766 | 500 | [A byte for each variable](values-once.md), and [fewer passes and a new coder](short-seal.md) |
| Profiles | 642 | 473, 459 | 300 | [Blocks encoded at the shard](profile-blocks.md) |
| Sockets, disks, scheduler | 1,338 | 866, 878 | 1,050 | [Senders read on a beat](beat.md) |
| etcd and the collector | 319 | 172, 153 | 200 | Less garbage, and texts in pages |
| In no stage | 401 | 197, 189 | 0 | [A slower monitor thread](beat.md) |
| All | 6,717 | 4,897, 4,850 | 3,300 | |

It also took 9 s off the reference workload's data age, and 13 s off fleet's.

### What gained nothing

Whole edges at `951f1e9`, in three alternating pairs on an idle machine.

| Tried | With | Without |
|---|---|---|
| Profile-guided optimization, from a profile of the same code | 6,448; 6,530; 6,200 | 6,896; 6,382; 6,316 |
| `GODEBUG=asyncpreemptoff=1` | 6,503; 6,577; 6,226 | 6,878; 6,352; 6,271 |

We had taken the 250 ns under `runtime.asyncPreempt` in a busy machine's profile for a cost of its own. Turning preemption off did not bring them back.
Keeping no digest of an id saved 30 ns, and was undone: a frequent value that followed ids regenerated 2,974 times of 3,000.

Halfway, the benchmarks of values and trees had gained about a quarter, and the running stage 2%. A profile showed 400 ns in `memmove` and 110 in zeroing. Copying slices and chunks once,
and reusing their memory, brought those to 180 and 50. **Count the bytes that a running edge touches before its instructions.**

### What is left

| ns a span, by the innermost package of ours | Reference | Fleet |
|---|---|---|
| `span/record` | 1,013 | 1,063 |
| `gunzip`, for spans and profiles | 682 | 701 |
| `values` | 615 | 720 |
| `segment`, `batched`, `beat`, `peer`, `vfs` | 590 | 609 |
| `group`, `tree`, `model` | 422 | 505 |
| `codec` | 182 | 195 |
| `stacks` | 176 | 152 |
| `shard`, `dedup` | 159 | 169 |

By function, in the other run: the inflater's two loops 500, system calls 360, `memmove` 183, gzip's checksum 88, and nothing else over 65.

Gathering to merging is 1,300 ns over its budget, and all other stages together are under 300 over theirs. So the goal now rests on that one stage, and two attempts within its design gave 1,800.
We would next count less: store with each tree the values that all its spans share, which would also cut fleet's bytes and [make a large model's spans agree](agreement.md) on their tenant.
By our estimate that gains up to 350 ns. The rest needs the kernel's design, which counts on arrival at the service's owner. Neither is built.

Not measured: a third round that counts, 20 windows beside `2a0b32d`, the variants at their full size or against rooflines of their own, and the Collector beside today's code.
