# N10: a brief value is spread over its window

**Status:** partly fixed. It is left for a value that only a few of a row's requests have.

**Found by** a model, while it tried the neighbours of [H9](H9-burst-smeared.md).

**How it shows.** An attribute had a value for 20 s. 1,185 of the 1,997 regenerated spans with that value were over 5 s outside that time. For one request in a hundred, 13 of 20 still are.

**Cause.** A span's values are counted for the whole window, and dealt to any span of their row. Only a trait is tied to a tree, and so to a time.

**What is fixed.** A shard notices when a row goes from one steady value of a key to another, or between one value and a mix, and keeps that key as a trait of the service for the rest of the window.
It remembers each service in which a key did so. These traits have an allowance of their own, which busy services cannot take from quiet ones, and a service that finds no room is flagged.

**Cost.** At 100,000 spans/s on one shard, the models of the reference and fleet workloads stayed within 0.01% of their size, those of the messy one grew by 0.2%, and none gained a flag.

**What is left.** It takes 16 runs of values to see a mix, and a rare value has fewer. A busy shard also looks at one trace in 32, so it is late to notice a change in a quiet row.
To keep every rare value as a trait would cost bytes for each key that is skewed.

**What failed.** The first rule for a mix was undone. A busy service's mix used up the one allowance for all guessed traits, so 330 of another service's 600 tasks got the wrong tenant, and a key remembered only one service.

**Tests.** In `internal/model/regen`, `TestABriefValueOfSomeRequestsRegeneratesWhenItOccurred`, `TestABriefValueOfTwoServicesRegeneratesWhenItOccurred` and `TestABusyServiceWhoseValuesChangeOverIsFlaggedAndCostsOthersNothing` failed before. Expected to fail: `TestABriefValueOfFewRequestsRegeneratesWhenItOccurred`.
