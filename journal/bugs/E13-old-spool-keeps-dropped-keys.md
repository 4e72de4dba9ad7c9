# E13: a dropped key left in models that the first release had spooled

**Status:** fixed. It was what was left of [E2](E2-drop-keys-paths.md).

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A region on 2a0b32d spooled during a cut, and was upgraded with new `drop_keys`. The center then served 456 of the dropped values in traces, and a profile's dropped version. With the fix it serves none, and every count is exact.

**Cause.** `model.Without` passed over models of version 2, since nothing writes their blocks of attributes.

**Fix.** Those blocks only number the words of their shelf. So they stay, and each word with a dropped key becomes a placeholder with the same number. The file is laid out again as version 2.

**Cost.** Such a model is copied once as it is shipped. Its placeholders show how often each dropped value came, but not the value.

**Tests.** `TestAModelOfVersion2LosesAKeyToo` in `internal/model`, which failed before.
