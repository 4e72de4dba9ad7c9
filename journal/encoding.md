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

## One symbol for a number

The coder was 150 to 190 ns a span of an edge's CPU, all of it after the seal. A number took up to nine decisions, each waiting for the one before, and a loop whose end no CPU could guess.

A number under 8 is now one symbol of 16, and one under 1,024 is two. A context keeps the running sums of its 16 weights in four words, so counting a symbol is four additions, and finding one is four subtractions and a count of bits.

| | Decisions | Symbols |
|---|---|---|
| Write, in ns on a busy machine | 47 | 12 |
| Read | 62 | 28 |
| A reference minute without profiles, in bytes | 22,732,000 | 22,697,000 |

Tables that are stored with each chunk would be quicker still. We did not build them: small blocks would need the adaptive coder anyway.

The first weights added up to 3.3 uses and cost 1% more in the small blocks of values, which have many constants. They now add up to 1.5. The rate of forgetting made no difference.

The old form is still read. A block says which it has by a needless byte in its first varint, so no caller has to know.
