# C15: after an upgrade from 2a0b32d, a resent profile of an open window counts twice

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** An edge of 2a0b32d acknowledged a profile, and the region was upgraded before that window's commit. The sender sent it again. It counted twice, and no window was marked.

**Cause.** A record of 2a0b32d may have other stacks than its resend, so its fingerprint was its bare identity. That went into a new file, and the resend looked for the bare identity only in narrow files.

**Fix.** Such a record's fingerprint is its *outline*: a hash of its identity and its end. Every profile looks for its outline, within the duplicate horizon (`shard/profilekey.go`).
The resend can also be read first, if the old segment's holders are away. So while old data may be unread, a profile records a second fingerprint, for which an old record looks.

**Not done.** Looking for the bare identity in new files would drop later profiles of a sender that gives all one push id, and would not help if the resend is read first.

**Cost.** One more look-up for each profile. Two fingerprints for each while a shard has narrow files or no files, so half as many profiles then fit in etcd.

**Test.** `TestAProfileThatTheFirstReleaseTookAndItsResendCountOnce`, which failed before.
