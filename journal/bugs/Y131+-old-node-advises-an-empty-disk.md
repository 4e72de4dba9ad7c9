# Y131+: a node of 1672ed94 among later ones advises an empty disk

**Status:** open. It is what the fix of [Y131](Y131-other-release-taken-for-lost-disks.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** The node takes the others for absent, and its advice loses data if it is followed. The later nodes log the real cause.

**Cause.** That build is released, and cannot be changed.

**Tests.** None. No change to this code could make one pass.
