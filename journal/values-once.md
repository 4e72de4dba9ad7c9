# A value's way from the shard to the model

## The problem

After [the first round of speed work](roofline.md), values took about 1,200 ns a span in a running edge. A shard expanded every span into 16 numbers, compared those with
its row's last, and wrote varints. The owner sorted the records, parsed them into columns, surveyed those and counted them. The aim was 500 ns. **It is missed: they now take about a quarter less.**

## How we measured

We saved the slices of three shards of a reference region, 140 s of them, and the chunks of their second window. Old and new binaries read those at the same time, with huge pages,
on a machine at a load average of 30 to 90. Equal runs differ by about 10%. Figures are ns a span, from profiles.

| | Unpacking, with skeletons and rows | Logging | Owner, all of it | Bytes a span in chunks, with trees |
|---|---|---|---|---|
| Before | 300 to 330 | 285 to 345 | about 390, or 510 when the machine was busier | 28.2 to 29.6 |
| Pages of columns | 320 | 355 | 530 beside the 510 | 28.6 |
| **A byte for each variable** | 255 to 265 | 190 | 320 beside the 390 | 29.8 |

In a whole edge, one run each on twelve cores of that machine, these steps took 40 CPU-seconds a minute before and 28 after. The first run carried only 90% of its rate.
On an idle machine the gain was smaller: the packages `values` and `span/record` together went from 2,175 ns to 1,725, and some of that is the writer's.

## What a span has

A reference span has nine variables and a resource. Apart from ids, they have 200 values in all, and 10,000 sizes of messages. Those sizes came on every second span,
and each cost three cache misses: for the writer's code, for whether its slot had the definition, and at the owner. They were also most of the definitions and of the survey's entries.

## First attempt: pages of columns

The spans of each form filled a page of up to 32 at the shard, which went out as columns of fixed width. The owner read those in place, with no sort and no varints. **It gained nothing at either end.**

- A page's state and its next cell are two misses, just as the row's last span was. Writing the columns then cost 50.
- Most forms have a few spans on each shard, so there were about 1.4 million pages, and the owner paid for each position of each page.
- Numbering a key's values side by side gave columns of one byte, and no time.

I had counted work for each value and forgotten the work for each form. The commit is "Log values as pages of columns".

## Second attempt, which stayed

| Change | What it gained |
|---|---|
| A shape's fixed values are named once for each *form*, and a span has only its variables | With the next two, a third of the logging |
| A key's first 127 values have aliases of one byte. The record has that byte for each variable, and nothing is compared | Every span then reads the same few cache lines |
| An integer under 65,536 goes as it is | No definition, and no look-up of one |
| Aliased codes are kept in a table of 16 kB for each writer. The others are looked up after the batch, in a loop of their own | 70, against looking all up after the batch. That in turn was no better than looking them up one by one |
| The shard ends by saying how many spans each form had, so the owner reads each record once, into its form's matrix | With the next, 70 |
| Values with under 0.25% of a key that has over 256 are counted and set aside before the survey | Closing groups went from 38 to 10, for 20 here |
| A tally is one word | Part of that |

It costs the owner 48 bytes a span for the slot at hand, where it was 20 and 16 MB. A span whose attributes never change takes a byte for each, where it took a bit.

A frame of version 1 has all of a span's values in its shape. A form for each such span would have taken 140 bytes of the shard's room, so those are turned into variables.

## What gained nothing

| Tried | Result |
|---|---|
| Loading each form's next cells ahead of the owner's writes | 3.2 s against 3.1 |
| Starting each key's aliases elsewhere in the cache; making a record's bytes in a register | Within the noise; kept |

## What we did not build

| Option | Why not |
|---|---|
| Pass a writer's codes through unread | The shard would not know which codes a slot needs, so every owner would need every writer's dictionary from every shard. We reckoned the gain at 250, less 20 bytes of digests a span on the network |
| Keep with each tree the values that its spans share | The owner must still see them on every span, to find a slow tenant and the keys that depend on it. So it saves only their coding, about 80. See also [agreement](agreement.md) |
| Count at the shard | Causes and combinations are known only once all shards' spans are together |
| Fill the matrices as chunks arrive | It would move a third of the owner's work ahead of the seal, but hold 1.4 GB in the region until then. **So the seal has only got a fifth cheaper** |

What is left is flat, and we reckon that half of it is for each form, class or card, and not for each span. Next we would try cells of 16 bits, since reading records into cold matrices is the largest step, at 100 to 150.

## Bytes

A fleet minute's values are 10.4 MB without words, as before. **We found nothing cheap.**

| Counts | Bands and quotas | Forms and guesses | The rest |
|---|---|---|---|
| 6.3 | 1.9 | 1.0 | 1.2 |

| Option | At most | How we know |
|---|---|---|
| Start each service's odds from those of a whole model | 0.25 MB | Built for a trial, and trained on the same data |
| Name an earlier factor that has the same cards | 0.5 MB, less 134,000 references | We counted them. An earlier guess was 2 MB |
| Code a class against its caller's | About 1 MB | Reckoned |
| Keep the tenant, platform and flag with each tree | 1.9 MB and some of the whole factors' 2.2, less about 1.4 for the trees | Their factors' bytes, and their entropy |
