# U1: a job's shape was called new because a sample missed it

**Status:** fixed.

**How it showed.** A job sent 30 requests once a minute. Against 3 of 7 baselines of 4 minutes, its shape was "new". Calls that had vanished were not listed at all.

**Cause.** Call trees read a sample of the models, and the test for "new" took the sample's trees for independent draws. A job's trees all lie in one model of twelve.

**Fix.** A shape or a call is new, or gone, only with proof (`webui/absence.go`). If the two samples differ in their mix of calls, a range of up to ten times its sample is read whole, which also puts its shares right.
In a longer range the exact sums must lack one of its operations, calls or failures. Otherwise it is "not in the sample", and its time is not said to have grown.
The baseline of Attributes had the same fault, with 12 models. It now reads as many as the range does.

**Options.** Always reading every model would take minutes at 500,000 spans a second. Searching only the windows that have the shape's top operation finds a job cheaply, but leaves the shares and the critical paths wrong.
A list of shapes in the sums would be exact, but a reference minute has over 100,000. None of these was built.

**Cost.** A comparison whose samples differ reads up to eleven times as much. Its answer is cached.

**Tests.** `TestAShapeIsNewOnlyIfNoModelOfTheBaselineHasIt` and `TestWhatOnlyASampleLacksIsNotCalledNew`. On 732badbd, each fails.
