# The entropy coder

## The problem

A query for one service must not decode the other 2,099, so tables are stored in small blocks: the
attribute tables average 600 bytes. Code tables and compressor headers are a large part of a block that size.

## Options

The same numbers, from the attribute tables of 3 million reference spans, without their text:

| Coding | Bytes | One service decodes alone |
|---|---|---|
| Varints | 6,554,000 | yes |
| Varints by column, zstd for each service | 1,713,000 | yes |
| Varints by column, zstd over all services | 1,278,000 | no |
| Adaptive binary arithmetic coding, for each service | 1,211,000 | yes |

The zstd rows came from a throwaway patch that logged each value as it was written. We did not
build rANS or Huffman coding: both need a table for each column and context in each block.

## The decision

The adaptive coder. It is 29% smaller than zstd at the same granularity, and contexts cost nothing
to declare. On a geometric source it is within 2% of the entropy.

The price is speed: 33 ns to write a number and 41 ns to read one, at about 3 bits each. That is
why the attribute merger keeps the blocks that it encoded for its offer, and does not encode them again.

Two details were chosen on purpose:

- Odds stay 1/256 away from certainty. A constant costs 0.006 bits, and in return a block's size
  bounds what it can claim to hold, so a decoder may allocate by a count.
- `inspect` gets bytes by column from the reader's position, so a block stores nothing for it.

Text is not modelled. It goes to zstd, or to lists of names that the link can leave out.
