# D150: the ring could pass its limit by a few kilobytes

**Status:** fixed. No release had it.

**Found by** `TestBorrowsTheDiskThatNothingElseNeeds`, which failed in 3 of 60 runs.

**Cause.** There were two. The ring took the disk's free space plus its own size for what it could have, but its own size has an upper bound for each index, and so is a little more than the disk holds. And when it shrank with nothing to write, it did not count the padding of the open file.

**Fix.** It leaves a file's size for the first, and a block for the second.

**Tests.** That test is unchanged, and passed 600 runs. It still failed now and then with only the first fix.
