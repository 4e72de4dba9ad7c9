# L43: some CPU profiles are confirmed and not stored

**Status:** open.

**Found by** an independent test of senders and clients, run by a model.

**How it shows.** A CPU profile gets 200 and is not stored if it is folded stacks with `units` other than `samples`, its service's name ends in `.live`, or its counts have an unusual name.
Four such profiles, written for the test, all counted as 0. No SDK was seen to send them.

**Likely cause.** `parseIngestQuery` and `stacks.columns` pass over whatever they do not know to be time, and not only what they know to be something else.

**Tests.** `readers/cpu_profile_confirmed_and_dropped` in `test/cases`.
