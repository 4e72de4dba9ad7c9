# A profile is known by its samples, in whatever form they come

## The problem

Five bugs counted a profile twice, with no mark: [L1027](bugs/L1027-otlp-profile-resent-in-other-batch.md), [L1028](bugs/L1028-otlp-profile-resent-across-drop.md),
[L1029](bugs/L1029-otlp-profile-with-repeated-stacks.md), [W230+](bugs/W230+-collector-parts-sample-types.md) and [L1111](bugs/L1111-jfr-dumps-count-twice.md).
An identity was a hash of encoded bytes, a partition came from a name after `drop_keys`, and the unit that was judged was larger than the unit that senders move.

## What was built

- **OTLP is hashed as it decodes** (`topprof/otlpcontent.go`). A sample type's hash is the sum of each value times a hash of its stack, attributes and link, so order and merging do not show.
- **The unit is the smallest that can travel alone** (`intake/forms.go`): a type of time in OTLP, and a chunk in JFR.
- **A record can name further fingerprints,** which a shard looks for, records, or both (`stacks/aliases.go`). The shard knows nothing of OTLP or JFR.
- **The partition goes by the executable** before any key is dropped (`routeOf`).

| An OTLP profile with | Records | Looks for |
|---|---|---|
| Counts and time | Each of its two columns, as part of a whole | Each of them, as sent alone |
| One of them | Its column, as sent alone; and that these stacks' counts, or time, are in | Its column as part of a whole; and that the other half of these stacks is in |

A pprof and folded text keep their identity. Nothing on the way rewrites their bytes, and no setting enters that hash.

## Options

| Option | Verdict |
|---|---|
| One identity for both halves, which leaves out the values | Two hosts with equal resources, times and stacks would count as one |
| One identity that has the values, divided by the period | Fails where time does not go by the period, as for async-profiler and Node |
| A whole is a duplicate if any of its columns is known | My first design. Two wholes with equal counts and different times would count as one |
| One record for CPU and wall time together | If only the CPU half had arrived, the resent whole would be dropped with its wall time |
| The shard that judges goes by the identity, not the service | A shard prunes and finishes a service's block only because it has all of that service |
| All profiles without a service in one partition | The eBPF profiler's would all meet one shard, and every one would have had two partitions at the upgrade |
| Earlier chunks count at the dump's end | A chunk whose fingerprint has expired would count again with no mark. In its own window it is late data, and marked as such |

## Across the upgrade

Intake still works out what 0ab53f81 would have stored, and names that fingerprint and that digest. A test pins both to values that the release's own code gave.
For JFR it also names the four dumps that can have come just before. A profile that is found so gets today's fingerprints too. [L1590](bugs/L1590-profile-in-another-form-across-upgrade.md) is what cannot be known.

I first told that a region had followed 0ab53f81 by the version of its records alone. On real processes, a region in which that release had committed nothing then counted 480 samples for 280:
today's build commits the backlog, in today's version. So a window's record now says whether it may have that release's data.

## What it costs

- An OTLP profile has four fingerprints where it had one, and a JFR chunk two or more. Past 32,768 in a window, a region's are in its files and not in etcd too.
- Intake takes about 18% longer over an OTLP profile of 500 stacks than before, in four pairs of runs, and about 35% with XXH3 for each frame. Part of that is [work that its shard no longer does](profile-names.md).
- A recording of several chunks is converted twice, counts as several profiles, and its earlier chunks count in their own windows.
- A region that drops an executable's keys refuses profiles without a service after the upgrade from 0ab53f81, until it has committed what that release took. That is about two windows.
- With those keys dropped, `unknown_service` is in several shards, so no shard prunes it. With only the name dropped, two names of one path can be in two shards, and each prunes its part if that is light.
- If the counts are read first, and the time does not go by the period, the time is by the period. It was counted twice before.
