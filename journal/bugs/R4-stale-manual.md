# R4: the manual is stale, or disagrees with itself

**Status:** fixed. It was also reported as M4, M13, M23 and M26.

**Found by** a model's reading of the code and the documents.

**How it showed.** `faults.md` said that the spans which only a third voter has are not counted after another's device goes back, and `coordination.md` said that they are. The sizes of models and disks were measured on different releases, and two pages advised disks that the page on sizing called too small.

**Cause.** Each fix or measurement had changed only the page nearest to it.

**Fix.** The fault was tried on real processes, with the link up and with it cut. The spans are counted, so `faults.md` was the stale one. But [L30](L30-partly-replayed-model.md) lost some in 3 of 11 runs with the link cut, and the page now says so.
A minute of both workloads was fitted again at 757cb055, and the sizes of the spool and the center now follow from that. All pages leave the size of a region's disks to one table.
The sentences on the scrub, dropped keys, look-ups by id, a certificate's life, rows and the number of voters follow the code.
The center's guides and sums were not measured again, and their page says so.

**Tests.** `TestSpansThatOnlyTheThirdVoterHasCountAfterADeviceWentBack` in `test`, with `-old-device`. Only a reading shows the rest.
