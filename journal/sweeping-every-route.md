# Sweeping every route for secrets

## The problem

`test/routes` asks a center for all that it can say, and tests then look for a dropped value in the answers. It mounted five packages by hand, and asked only by GET.
So it missed Tempo's and Pyroscope's APIs when they came, and PromQL by POST. It also looked only for values that an answer shows. A search can give a value away without showing it, since the ring's index keeps the hashes of values that are dropped later.

## The design

| Need | Chosen | Rejected |
|---|---|---|
| The routes | The patterns of the function that the center itself mounts | A list in the test, which is what went stale |
| RPCs | Each method of the service's descriptor, with the fields filled by name, in Connect's JSON and in gRPC | Pyroscope's typed client, which is a list by hand again |
| A route that refuses every query | The test fails, and names it | To trust the queries. The first run showed that the UI's `breakdown` had been refusing them all |
| Searches | A search leaks if it names a trace, and the same search for a value that nobody sent names none | To compare whole answers, which have times in them |

`TestNoRouteShowsOrFindsACredentialOrADroppedValue` runs this on real processes, since a simulated edge has no ring. Before the drop it requires that each family of routes shows or finds the value, so that a sweep which sees nothing cannot pass.

To check the sweep itself, the ring's scan was made to match spans that still had their dropped keys. The first version saw that only through searches which use no index, because it killed the edge, which then indexed its open file anew.
It now stops the edge cleanly, so the old hashes stay, and the same defect also shows through `value=`.

## What it found

No route leaked. The simulation's test failed all the same: it checks that the center has not simply lost the data, by asking that half of the answers which had the value still name the service.
Lists of a key's values never name the service, and they were now over half. It now takes the answers that had both, and asks that three quarters of those still name the service.
