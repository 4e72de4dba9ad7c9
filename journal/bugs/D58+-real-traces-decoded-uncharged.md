# D58+: real traces are decoded before they are charged

**Status:** open. It is what the fix of [D58](D58-look-ups-uncounted.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** A protobuf look-up may hold 16 MiB from each region, and each search decodes a trace before it weighs it.

**Tests.** None. It has not been reproduced.
