# Profiles: find a node by its name first

## The problem

Profiles took 590 to 720 ns a span, against a budget of 300. **The budget is still missed:** one full benchmark had 524, and one before these changes 587. Inflating spans fell by a like share between those two, so they do not show the gain.
Since functions have had their files, a reference profile has about 1,000 symbols of 70 bytes, and 1,600 nodes.

## What was built

- **A builder keeps each name's first node in an array.** Most names have no other, so most look-ups touch no hash table, and the table is half its size or less.
- **Pruning adds up namesakes with the builder's table of names.** It had made a Go map for each service, which was 5% of the benchmark's profile.
- **Samples and functions have short paths** for numbers of one or two bytes, and a location's lines are copied four at a time.

Records and models have the same sizes, to the byte. These are µs a profile from `BenchmarkProfile`, with both builds side by side on a busy machine, in one run. The three changes were not timed apart.

| | Inflate | Read | Shard and seal | In all | Before |
|---|---|---|---|---|---|
| Reference | 182 | 335 (400) | 283 (376) | 801 | 964 |
| Public Go | 163 | 470 (543) | 127 (146) | 762 | 854 |
| Public Java | 104 | 235 (265) | 216 (233) | 555 | 602 |

The variant with many profiles ran at a fifth of its size, for 8 s without a seal, once with each build. Profiles took 4,208 ns a span, against 4,855. Sockets and disks took 3,795 against 4,845, with [a beat of up to 30 ms](group-commit-period.md).

## What is left

Compression is nearly half: in a running edge, inflating takes 70 to 120 ns a span, S2 of the names 75, and zstd of the model's names 35.

| Option | Why not |
|---|---|
| Keep each service's functions between profiles | [As before](profile-blocks.md#names-that-a-record-need-not-spell), an upload reaches any edge and its record must be readable alone. The shard already normalizes each name once a minute |
| Code each name against an earlier one's prefix, in place of S2 | Names share words in the middle and files at the end, more than prefixes. Bytes between nodes cost more than this CPU |
| Spell only the names that pruning may keep, and send hashes of the rest | Intake does not know which services are heavy, and those keep every stack |
