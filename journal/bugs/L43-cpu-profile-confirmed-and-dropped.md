# L43: some CPU profiles are confirmed and not stored

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it showed.** A CPU profile gets 200 and is not stored if it is folded stacks with `units` other than `samples`, its service's name ends in `.live`, or its counts have an unusual name.
Four such profiles, written for the test, all counted as 0. No SDK was seen to send them.

**Cause.** The query was read by one rule for folded stacks and by another for a pprof. For folded stacks any `units` but `samples`, and any listed suffix, meant "not time". A pprof's counts were time only under a few names.

**Fix.** Both formats have one rule. `units` are read in any case, and a unit of time makes the counts times. A suffix that is also an ordinary word, such as `.live`, names a type only if there are no `units` and the label names the service without it. A pprof's only column counts as samples if its period is of time, unless its name says otherwise.

**What cannot be known.** `app.live` with no label and no `units` may be a service or a profile of live objects. It is stored under the whole name, so nothing is lost and nothing is added to the time of `app`. Refusing it was considered, and would have broken services such as `cache.memory`.

**Tests.** `TestTheQuerySaysWhatPlainCountsAre` and `TestAPprofSaysWhatItsOwnCountsAre` in `internal/edge/intake` failed before. The first to show it was `readers/cpu_profile_confirmed_and_dropped` in `test/cases`.
