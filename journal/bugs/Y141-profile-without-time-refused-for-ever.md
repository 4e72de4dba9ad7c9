# Y141: a profile of a blanked service could be refused at every try

**Status:** fixed. It came with the fix of [L87](L87-resend-after-an-old-backlog.md), and was never released.

**Found by** a model's review of that fix. It was shown in the package, and not on real processes.

**How it showed.** A sender gives push ids and no time, and its service's name is blanked. After two days, each of its profiles took 8,640 look-ups in stored files. Intake allows those 2 s, and then asks the sender to retry.
A span with a random clock does the same to every profile of a blanked service. The region need never have run an early release.

**Cause.** Intake asked every file that might have the profile's end, and such senders put that into all files.

**Fix.** A region looks only if it may have a profile that a release up to c298602d took. It then asks all recent files, and the 32 old ones that are nearest to the profile's end, for up to a second.

**Cost.** Beyond those, the time decides the partition, as it did in 1672ed94. That can be wrong only for a profile that came around an upgrade through c298602d, and comes again in another request over 16 minutes later, while over 32 nearer files have its end.

**Tests.** In `internal/edge`, `TestAProfileWithNoTimeIsRoutedWithFewReads` failed before, and `TestAProfileIsSoughtFirstInTheOldFilesOfItsOwnTime` guards the order.
