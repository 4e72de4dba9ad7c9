# Work that was never released

Commit b28d206d holds a body of work on top of release c298602d: a faster region, a smaller model, a center with a bucket and long history, search, sign-in and Kubernetes.
It is one commit, since the original ones, which ended at ffb6448e, were not kept. The next commit restores the released tree.

It was set aside for two reasons. It failed CI three times, each time in one test. And every known bug had been measured on c298602d, so fixes had to start there.

Its `journal/bugs` was read against the released code. The bugs that the release has too are in [bugs](bugs) under the same ids. D103 is L5 there. The release did not have D101, D120, D143, F28, F29, H25, N11, P40 or P41.

It is now being [ported in slices](porting-in-slices.md). Its stored formats get new version numbers, as later fixes have used the same numbers for other changes.
