# L1382: putting back snapshots of every disk loses acknowledged spans, and no window says so

**Status:** open. No fix has been tried.

**Found by** a model that compared the documents with the promises, on 0ab53f81.

**How it shows.** The devices of a region and of its center are put back together. The 100 spans that were acknowledged after the snapshots are gone. Their window says only that the region was down.

**Cause.** Both see a power cut, and nothing that remains knows of the later data. Copies of the files, in place of the devices, are noticed and marked as a loss.

**Tests.** `upkeep/snapshots_of_every_disk` is expected to fail.
