# W400: the traces of a backlog could not be read

**Status:** fixed. It came with [shared values](../shared-values.md), and was in no release.

**Found by** reading, while lean models were ported.

**Cause.** A chunk with more than 16,384 groups goes into the query index in several parts, to bound memory. The writer added a reference to the chunk's dictionary for each part, and the reader expects one for each chunk.
So the reader took a dictionary for the catalog. The model's sums were right, but every query for its traces failed with `corrupt data`.

**Fix.** The writer ends each chunk once, after its last part.

**Tests.** `TestTheTreesOfAChunkWithManyGroupsCanBeRead`. `TestABacklogsNamesTakeRoomOnce` has 40,000 groups, but they are spread over many chunks.
