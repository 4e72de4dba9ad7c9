# W1042: a search of regenerated traces takes `cloud.region` for `tracefold.region`

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** If spans have their own `cloud.region`, `{ resource.tracefold.synthetic = true && resource.tracefold.region = "us" }` gives 200 and none of 20 traces. That breaks promise 5.
`byRegion` in `tempo/regenerated.go` reads the key that W16 gave back to the sender.

**Tests.** `queries/regenerated_search_takes_wrong_region` is expected to fail.
