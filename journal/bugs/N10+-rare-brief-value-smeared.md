# N10+: a brief value of very few traces regenerates anywhere in its window

**Status:** open. It is what the fix of [N10](N10-brief-values-smeared.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** Five spans had a value in the first 20 s of a minute. Three of them regenerate over 5 s later, with no flag.

**Cause.** A change of rate needs about 13 traces before a model keeps it.

**Tests.** `TestABriefValueOfFiveRequestsRegeneratesWhenItOccurred` in `internal/model/regen` is expected to fail.
