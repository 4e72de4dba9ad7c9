# L1035: an OTLP profile in an older Collector's JSON got 200, and its samples were lost

**Status:** fixed. It is what the fix of [L197](L197-json-without-profiles-confirmed.md) left.

**Found by** a model-run tester of senders and profiles, on 0ab53f81, with the library of Collector 0.137.

**How it showed.** A profile of 100 samples counted as one with none. The same in protobuf got 400.

**Cause.** That form has `sample` and `line` where today's has `samples` and `lines`. OTLP has a receiver ignore unknown members, and L197's check looked only at the request's top.

**Fix.** The check now goes down to each profile, stack and location. An object that lacks the member with its data gets 400 if it has an unknown list or object that is not empty. The answer names both members.

**Considered.** The Collector's decoder can refuse every unknown member, in one line. But the next release of the protocol that adds a member would then lose all of its senders' profiles.
To refuse a profile without samples would cost an idle process its whole batch.

**Tests.** Five rows of `TestWhatIsNoProfileIsNotAcknowledgedAsOne` failed before. The script is `intake/older_otlp_json_confirmed`.
