# W24: functions with long names merge, and anonymous ones differ between releases

**Status:** open.

**Found by** an independent test of spans and profiles as common libraries make them, run by a model.

**How it shows.** Two methods of a generic type, with 70% and 20%, became one with 90%. Equal profiles from two directories compared as wholly different.

**Likely cause.** A name is cut at 1,024 bytes with no digest. An anonymous function has its whole path in its name.

**Tests.** `field/long_generic_names` and `user/anonymous_in_release_directory` in `test/cases`.
