# L1590: a profile that 0ab53f81 counted can count again if its first resend after the upgrade has another form

**Status:** open. No fix can exist. It is what the fixes of L1027, L1029, W230+ and L1111 left.

**Found by** the model that made those fixes, by reading.

**How it would show.** Release 0ab53f81 counts a profile, the region is upgraded, and the first resend differs in a way that would have counted twice in that release too:
an array's texts have other places in the dictionary, equal stacks were merged, or the two sample types were parted.
For JFR, the next dump has its own `from` or `until`, has lost its first chunks, or has over four new ones.

**Cause.** That release kept only a hash of bytes that the resend does not have, and that cannot be worked out from it.
A resend that gives the old hash is known, and then gets today's fingerprints too, so any later one may have any form.

**Tests.** None. It takes a resend that straddles that one upgrade, and there is no fix for a test to wait for.
