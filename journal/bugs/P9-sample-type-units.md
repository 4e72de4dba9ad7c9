# P9: counts of objects show as CPU time

**Status:** fixed.

**Found by** a model's reading of what users of other systems reported.

**How it showed.** A pprof had 5,000 values of the type `samples`, and its `sample_type_config` said that they were objects. They showed as 50 s of CPU. A type named `ticks`, which the config called samples, was ignored.

**Cause.** Intake read only the config's keys, to skip heap profiles, and threw the rest away. The profile's reader then guessed from the type's name.

**Fix.** The config goes to the reader (`stacks.SampleTypes`), which renames each type before its usual rules see it. Units other than `samples` or a time make a type mean nothing.
A type of the sender's own with the units `samples` is a plain count of samples, of wall time if its display name says so.
A config that could not be read, or was over 4 KiB, used to say nothing, which gave the same wrong answer. It now gets 400, as a wrong count is worse than a refusal that names its cause.

**An option that lost.** Renaming `ticks` straight to `cpu` would have added a CPU series to a profile that has `ticks` beside a column of wall time.

**The query.** We first ignored its `units` for a pprof, as Pyroscope's reference says, and a later test showed plain counts sent with `units=objects` as CPU time.
Such a pprof is now passed over, unless it states time in its samples or its period, or its config says that they are samples (`TestTheQuerysUnitsSayWhatAPprofCounts`).
A `sampleRate` that is no rate no longer costs a pprof its upload, since Pyroscope ignores that too.

**Cost.** A few map look-ups for each profile.

**Tests.** `TestTheSampleTypeConfigSaysWhatAProfileCounts` and `TestEachWayToSendAProfile` in `internal/edge/intake`.
