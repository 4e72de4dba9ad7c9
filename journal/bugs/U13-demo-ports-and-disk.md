# U13: the demo's ports are random, and it can fill the disk

**Status:** fixed.

**Found by** a model that followed the README.

**How it shows.** The demo prints only the UI's address, so an SDK's defaults reach nothing. After six minutes it had written 1.1 GB.

**Cause.** It chose every port at random, and each of its nodes planned on the whole disk.

**Fix.** The first edge takes OTLP's usual ports on loopback if they are free, and the demo prints both addresses. Each of its seven nodes got a disk budget of 512 MiB. The incident then outlived its models within 15 minutes, so the edges now have 1 GiB each and the center 4 GiB.

**Cost.** The demo keeps less history, and less for recalls. After six minutes it held 1.1 GB as before, with no window marked or coarsened. No run was long enough to fill the budgets.

**Tests.** `TestTheFirstEdgeTakesTheGivenAddressesThatAreFree` in `internal/tools/cluster`.
