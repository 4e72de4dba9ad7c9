# W24: functions with long names merge, and anonymous ones differ between releases

**Status:** fixed.

**Found by** an independent test of spans and profiles as common libraries make them, run by a model.

**How it showed.** Two methods of a generic type, with 70% and 20%, became one with 90%. Equal profiles from two directories compared as wholly different.

**Cause.** A name was cut at 1,024 bytes with no digest, and a mapped file's name at 100. An anonymous function has its whole path in its name, so the rule for [namesakes](../../docs/reference/profiles.md#namesakes) never saw that path.

**Fix.** A long name keeps its start, a digest and its end, where Go puts a generic's method. Answers take an anonymous function's name apart, and give its file the rule for namesakes. That mends stored profiles too.

**Considered.** A digest within the old 1,024 bytes would have changed a profile's fingerprint, so a resend across the upgrade would have counted twice. The limit grew to 1,152 instead, and fingerprints read only the first 1,024. Storing an anonymous function's file apart from its name had the same flaw.

**Cost.** A long name takes up to 128 more bytes, and differs from its cut form in a comparison across the upgrade.

**Tests.** `TestLongNamesThatDifferAnywhereStayApart`, `TestLongNamesOfMappedFilesStayApart` and `TestAnonymousFunctionsAreMatchedBetweenReleaseDirectories` in `internal/model/stacks` failed before. `TestNormalize` had expected the cut. The first to show it were `field/long_generic_names` and `user/anonymous_in_release_directory` in `test/cases`.
