# L195: a profile of an unknown kind costs the CPU profiles in its request

**Status:** fixed. It came with the fix of [L164](L164-unknown-sample-types-confirmed.md), and no release had it.

**Found by** an independent test of that fix, run by a model.

**How it showed.** A push with a CPU profile and one of `cuda/nanoseconds` got 400, where 1672ed94 stored the first. No sender tries again after 400, and a Collector puts many senders' profiles into one request.

**Cause.** Every type that was on neither list might be CPU time, and so had its request refused. No list of all other things can be whole.

**Fix.** If nothing in the profile or its series names CPU time, wall time or samples, it is refused only when the request has nothing to store. Otherwise it is passed over, and counted in `tracefold_intake_ignored_profiles_total`.

**Second fix.** That left the sender of such a profile with a plain 200, and [L1110](L1110-async-profilers-types.md) showed that a real CPU profile can be among them. The answer now names the types that were not stored.
OTLP has a partial success for that, which Collectors log. A push has nothing like it, so over HTTP it gets a header, and over gRPC nothing. A push names its series in `__name__`, though, and one that says CPU or wall time there is refused with 400.

**Considered.** To store the others and still answer 400 loses nothing, but tells the sender that all were lost.

**What cannot be known.** A CPU profile with no sign of that, in a request with one that is stored, looks like a profile of anything else.

**Tests.** `TestAProfileOfAnotherKindCostsNoCPUProfileInItsRequest` in `internal/edge/intake` failed before the first fix, and `TestAnOTLPAnswerNamesAProfileOfAnUnknownTypeThatIsNotStored` before the second.
