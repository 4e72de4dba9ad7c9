# D143: queries of a model in the bucket make thousands of requests

**Status:** partly fixed. An export still does.

**Found by** [the run with twelve regions](../whole-fleet.md), and for exports by an independent test, run by a model.

**How it showed.** The list of one window's profiles ran for over 30 s and failed, which ended `check` in ten regions. In a small center, an export of 23 minutes took 473 s from the bucket, against about 30 s from the disks.

**Cause.** A model is read by the service or by the page, one request after another.

**Fix.** A query of all services reads such a model in chunks of 2 MiB, as joins do.

**What is left.** An export reads pages of keys at random, in every model within 15 minutes. It should fetch all of a model's pages in one request. Among twelve full regions, we estimate that one window takes most of an hour until then.

**Tests.** None shows what is left. `TestAQueryOfAllServicesReadsAModelFromTheBucketInFewRequests` in `internal/center/query` holds the fix.
