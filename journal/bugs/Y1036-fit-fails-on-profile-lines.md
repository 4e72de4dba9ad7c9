# Y1036: `fit` refuses a Collector's file that also has profiles

**Status:** fixed.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A nuisance. Plain use is enough, if a profile has a link or the label `span_id`. The error speaks of misplaced spans.

**Promise.** None in the manual, which names only metrics and logs. The code means to pass over profiles too.

**How it showed.** The file exporter of Collector 0.164 wrote 208 lines of spans and one of profiles, and `fit` stopped at that line.

**Cause.** `request` in `span/otlpfile/convert.go` skips `resourceProfiles`, but searches its `dictionary` for the keys of spans.

**Runs.** `fit_fails_on_profile_lines`: 2 of 2 runs, and once with the real file.

**Fix.** The dictionary is passed over with its profiles.

**Tests.** The row "Collector, with other signals" in `internal/span/otlpfile/form_test.go` has such a line. The script is `intake/fit_fails_on_profile_lines`.
