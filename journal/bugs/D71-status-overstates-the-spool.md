# D71: `status` promises more time in the spool than there is

**Status:** open.

**Found by** a failing simulation of unreleased work.

**How it shows.** With the link cut, `status` foretold push-back four minutes too late.

**Likely cause.** `windowsLeft` divides the room for models and keys by the size of a model alone, though each window also adds a reserve of keys.

**Tests.** None. The code is the same here, but it showed only once models were smaller.
