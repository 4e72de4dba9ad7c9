# N10: a brief value is spread over its window

**Status:** partly fixed. It is left for a value that only a few of a row's requests have, and for a service that uses up its allowance.

**Found by** a model, while it tried the neighbours of [H9](H9-burst-smeared.md).

**How it shows.** An attribute had a value for 20 s. 1,185 of the 1,997 regenerated spans with that value were over 5 s outside that time. For one request in a hundred, 13 of 20 still are.

**Cause.** A span's values are counted for the whole window, and dealt to any span of their row. Only a trait is tied to a tree, and so to a time.

**What is fixed.** A shard notices when a row goes from one steady value of a key to another, or between one value and a mix, and keeps that key as a trait of the service for the rest of the window.
It remembers each service in which a key did so. These traits have an allowance of their own, with a reserve for quiet services. A key in which no value of the row held for over 12 s takes from another one, so that pods' batches leave room for real changes.

**Cost.** At 100,000 spans/s on one shard, the models of the reference and fleet workloads stayed within 0.01% of their size, those of the messy one grew by 0.2%, and none gained a flag. That was measured before batches had their own allowance, with which a shard may keep up to 131,072 more guessed traits.

**What is left.** It takes 16 runs of values to see a mix, and a rare value has fewer. A busy shard also looks at one trace in 32, so it is late to notice a change in a quiet row.
To keep every rare value as a trait would cost bytes for each key that is skewed.
A service that finds no room has its earlier value spread over the rest of the window, with no flag: 3,823 of the test's 6,800 spans with it are over 10 s late. A change between values that each held for under 12 s shares its room with batches.
A pod that sends nearly all of a row's spans for 12 s looks like a real change.

**What failed.** The first rule for a mix was undone. A busy service's mix used up the one allowance for all guessed traits, so 330 of another service's 600 tasks got the wrong tenant, and a key remembered only one service.

**A regression.** We then flagged a service that found no room (7801546b). An independent test of the fix, run by a model, sent 200,000 lone roots a minute from 8 pods, each with its own `net.host.ip` on its spans.
Runs go by the order of arrival, so each batch of 500 was a change-over. The window and 100 of 100 traces were flagged, though no value changed in time. The batches also used up the room of other services' real changes, which the rule of 12 s fixed.
The flag was undone. That rule is too weak to bring it back: a shard looks at only some traces, so a busy pod beside a quiet one would pass it in every window.

**Tests.** In `internal/model/regen`, `TestABriefValueOfSomeRequestsRegeneratesWhenItOccurred`, `TestABriefValueOfTwoServicesRegeneratesWhenItOccurred` and `TestABusyServiceWhoseValuesChangeOverCostsOthersNothing` show the fix.
`TestBatchesOfPodsWithTheirOwnValuesAreNotFlagged` and `TestBatchesOfPodsLeaveRoomForAnotherServicesChange` failed with the regression. The second also fails without the rule of 12 s.
Expected to fail: `TestABriefValueOfFewRequestsRegeneratesWhenItOccurred` and `TestABusyServicesChangeRegeneratesWhenItOccurred`.
