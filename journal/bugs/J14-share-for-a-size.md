# J14: `disk_bytes: 0.8` was taken as the whole disk

**Status:** fixed. It was left by the fix of [J12](J12-leading-zero.md).

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** A share in place of a size started without a word, with the default. `recall_bytes: 0.1` kept no requests.

**Cause.** A size is rounded down to whole bytes, and zero stands for the default.

**Fix.** A size that only rounds to zero is refused, in files and flags (`Bytes.UnmarshalText`).

**Tests.** `TestAShareIsNoSize` in `internal/node/config`, which failed before.
