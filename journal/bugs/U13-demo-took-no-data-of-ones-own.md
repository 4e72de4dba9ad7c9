# U13: a newcomer could not send to the demo, and it could fill the disk

**Status:** fixed.

**How it showed.** The demo chose every port at random and printed only the UI's, so no documented command could be pasted, and an SDK's defaults reached nothing. `status` needed a flag with that port. After six minutes the demo had written 1.1 GB, and each of its seven nodes planned on the whole disk.

**Fix.** The first center and the first edge take 7400, 4317 and 4318 where those are free, and the demo prints them. `status` asks that center by default. Each edge has a budget of 1 GiB, and the center 4 GiB.

**A wrong guess.** We first gave the center 1 GiB too. It then kept 17 minutes of traces and profiles, so a slow reader lost the baseline from before the incident.

**Tests.** `TestTheGuideOnTheDemo` needs those ports and that default. No test runs long enough to reach the budgets.
