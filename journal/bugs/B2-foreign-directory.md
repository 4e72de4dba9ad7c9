# B2: one voter on another installation's directory replaced the group's data

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** 360 of 3,120 confirmed spans showed, beside 1,450 that the installation never got.

**Cause.** A directory recorded only its name. Openings are numbered by the clock, so the foreign pledge made running voters leave, and the foreign log ranked first.

**Fix.** The state records a group, which is new at each start from empty disks, and the certificate's authority. A directory from another group than most voters' has no say. With another authority too it is refused. Otherwise it may be from before a rebuild, so it joins as a new disk and keeps its etcd data.

**Cost.** The state has version 2. One backup under a new authority no longer seeds two empty voters by itself. A lone voter has nobody to contradict it, and directories that all still have version 1 cannot be told apart.

**What went wrong.** A random identity alone cannot tell a rebuilt group from a foreign one, and the authority alone would refuse backups after a new `init`.

**Tests.** `TestAnotherInstallationsDirectoryIsRefused` and `TestALaterGroupOfTheSameInstallationDoesNotOutrankTheMajority` in `internal/node/coord`.
