# U13: the demo's ports are random, and it can fill the disk

**Status:** open.

**Found by** a model that followed the README.

**How it shows.** The demo prints only the UI's address, so an SDK's defaults reach nothing. After six minutes it had written 1.1 GB.

**Likely cause.** It chooses every port at random, and each of its nodes plans on the whole disk.

**Tests.** None. That run used unreleased work, and the code here was only read.
