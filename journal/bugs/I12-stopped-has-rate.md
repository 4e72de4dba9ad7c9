# I12: a stopped service has a rate

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** A service of 40/s showed 7.83/s, and 2.24/s after 14 minutes.

**Cause.** The mean since the change includes the window in which it stopped.

**Fix.** The rate after a change is the median of its windows after the first.

**Tests.** `TestAStoppedServiceHasNoRate`.
