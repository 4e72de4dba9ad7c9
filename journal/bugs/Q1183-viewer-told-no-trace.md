# Q1183: a viewer was told that a trace does not exist

**Status:** fixed.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** A viewer who pasted the id of a trace that exists got "No trace was found with this id", and the refusal twice.

**Cause.** The trace's page took every error to mean that there is no such trace, and went on to search for the id as a value.

**Fix.** After the status 403, the page shows only the refusal.

**Tests.** `TestAnIDThatIsNoTracesIsSearchedForAsItWasPasted` in `test` failed before.
