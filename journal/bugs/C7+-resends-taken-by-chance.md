# C7+: in a flood, resends are taken only by chance while the horizon runs

**Status:** open. It is what the fix of [C7](C7-horizon-runs-in-push-back.md) left. It was also reported as D51+ and V7.

**Found by** a model's reading of the code and the documents.

**How it shows.** On small disks, a prompt retry can so count twice. Its window is marked.

**Likely cause.** In push-back, a resend is told by a sample of four spans.

**Tests.** None. It takes a long flood on small disks, and has not been reproduced.
