# C20: the center's copies of request digests go with its etcd data

**Status:** open. It is what the fix of [C8](C8-resend-past-horizon.md) left.

**Found by** two models, one of them on real processes.

**How it shows.** If the center loses its etcd data, and a region is rebuilt or has had to forget its own digests, a request that is sent again can count twice. Its window is marked.

**What was tried.** Nothing yet. The files would need labels by which the center finds them again, as it finds its models.

**Tests.** None yet that is expected to fail.
