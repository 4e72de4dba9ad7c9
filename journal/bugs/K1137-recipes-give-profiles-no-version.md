# K1137: no recipe of the guide gave a profile its version

**Status:** fixed.

**Found by** a model-run tester who followed the guide as a new user, on 0ab53f81.

**How it showed.** After a bad deploy, the Profile tab had no version to compare.

**Cause.** The guide set the version only in OpenTelemetry's variable, which no profiler reads.

**Fix.** Each recipe gives its profiler the label `version`. The one for the Java agent is not run by any test.

**Tests.** `TestTheGuideOnTheDemo` in `test` wants each example's profiles under that version.
