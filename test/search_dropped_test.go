package test

import (
	"slices"
	"testing"

	"tracefold/internal/center/archive"
	"tracefold/internal/node/config"
	"tracefold/internal/span/search/searchtest"
)

// The other edges' rings have the key, but a region shows no key that any of its edges drops.
func TestASearchFindsNothingByAKeyThatOneEdgeDrops(t *testing.T) {
	s := upSearched(t)
	orders := s.sellWithGo(s.tap(0, new(searchtest.Sent)), 100)
	findsEveryOrder := func() bool {
		var found archive.RingResults
		s.get(archive.SearchPath+"?attr=order.number&limit=1000&region=r1", &found)
		return len(found.Traces) == len(orders) && !slices.ContainsFunc(found.Regions, func(r archive.RegionCovered) bool { return r.State != archive.Finished })
	}
	await(t, "the rings to have written every order", findsEveryOrder) // or the kill loses those that wait in memory
	one := s.edges()[0]
	s.must(config.Set(configPath(one), "drop_keys", []string{"order.id"}))
	s.kill(one)
	s.restart(one)
	await(t, "every edge to answer by a key that stays", findsEveryOrder)
	var found archive.RingResults
	if s.get(archive.SearchPath+"?contains=ORD-&limit=100&region=r1", &found); len(found.Traces) > 0 {
		t.Errorf("%d orders are found by the dropped key", len(found.Traces))
	}
}
