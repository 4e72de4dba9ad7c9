# D35+: decoding cannot be cancelled

**Status:** open. It is what the fix of [D35](D35-shared-text-in-profiles.md) left. It was also reported as D37+.

**Found by** a model's reading of the code and the documents.

**How it shows.** One allowed request takes 10 s of CPU, and one push delayed a commit to 54 s.

**Likely cause.** The decoders do not look at their context.

**Tests.** None. It shows only as CPU time, which depends on the machine.
