# C13: a sender with one push id lost its profiles just after the upgrade

**Status:** fixed. It was what was left of C1.

**Found by** an independent test of C1's fix, run by a model.

**How it showed.** For about 15 minutes after the upgrade, such a sender's profiles were acknowledged and not counted, as they were before it.

**Cause.** A release recorded only the id and the labels. Any profile that matched them was taken for a replay or a resend of the one that the release counted.

**Fix.** A release's file is asked only about profiles that end no later than the last window that its model had data for. That covers a fast clock too, as its profile counted in a later window.

**Cost.** The id alone still decides where the end shows nothing: for a bad clock, and for files of 2a0b32d, which did not record that window.

**Tests.** `TestANewProfileWithAnIDThatAReleaseCountedCounts` and `TestAProfileThatAReleaseCountedIsADuplicate` in `internal/edge/shard`.
