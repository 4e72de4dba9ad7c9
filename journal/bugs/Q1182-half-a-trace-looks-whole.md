# Q1182: a trace that lacks one region's spans does not say that spans may be missing

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** Once one of an order's two regions had overwritten its spans, the trace showed the other half under the green banner. Its note was "r2: recall reaches back to…", which a whole trace of that time has too. If the region is cut off, the note says that it did not answer.

**Cause.** The trace's page prints the archive's notes as they are. They give a reason, and leave the reader to conclude that spans may be missing. The center cannot know whether the region ever had any.

**Tests.** `TestOpenUIATraceWithoutOneRegionSaysThatSpansMayBeMissing` in `test` is expected to fail. It runs only with `-open-ui-bugs`.
