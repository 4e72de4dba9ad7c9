# N5: functions in folders with digits were merged

**Status:** fixed.

**Found by** a model's reading of [H19](H19-namesakes-of-one-base-name.md), which called it something that cannot be known.

**How it showed.** `get` in `/app/v1/views.py` (1 s) and `get` in `/app/v2/views.py` (3 s), of one service and version, showed as one function of 4 s.
So did any two whose paths differed only above their own folder, and two in different services.

**Cause.** To keep `/releases/41/app.py` and `/releases/42/app.py` together, an answer guessed that a folder with a digit belongs to a build.
But each series already says which service and version it is of. That fact was not used.

| Option | Outcome |
|---|---|
| The whole path, always | Never merges wrongly. But where each release has its own directory, a comparison of two versions shows every function as new |
| Find each version's root directory, and strip it | Needs a guess again: a version with few samples lacks whole folders, which then look like roots. Not built |
| **Another path is another function, except across versions of one service** | No guess about names. Across versions, a function is known by the shortest end of its path that no namesake in one version has |

**Cost.** None at an edge, and no format changes. Stored windows get the new rule too. Releases in different directories that send no version now show apart.

**What is left.** If one version has only `orders/views.py` and the next only `users/views.py`, in all the profiles that an answer reads, their `get` is one function across the two. That is just how a moved directory looks.

**Tests.** `TestWithinAVersionAnotherPathIsAnotherFunction` in `internal/model/stacks`. It takes over the cases of `TestFoldersAreToldFromBuilds`, and the case "two builds" of another test.
Three of those expected two directories to merge with no version, which is this bug; they now have two versions, and expect the same.
