package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
)

func TestAFailedOrderIsFoundInABrowser(t *testing.T) {
	const order = load.FailedOrder
	b := newBrowser(t)
	s := up(t, cluster.Local{Regions: 2, Edges: 1, Centers: 1, Settings: config.Node{SampleOneIn: -1}})
	s.must(load.SendFailedOrder(t.Context(), s.regions))
	s.await("both regions answer searches", func() bool {
		var found archive.RingResults
		s.get(archive.SearchPath+"?value="+order, &found)
		return len(found.Traces) == 1 && len(found.Traces[0].Regions) == 2
	})

	b.open(s.center)
	const customer = "70412" // which could also be a trace's id
	for typed, offered := range map[string]string{order: "in every span", `order.id="` + order + `"`: "in every span", customer: "Trace"} {
		b.search(typed, offered)
		b.awaits(".span-row.selected", "POST /orders")
		b.sees("main", order, "card-payments", "did not answer within 2 s", "real")
		b.picture("order")
		b.click("header a", "Overview")
	}
	b.search(order[:6], "in every span")
	b.sees("#found", "No span matches", "r1Finished", "r2Finished")
	b.click("#found a", "inside longer values")
	b.awaits("#found", "storefront POST /orders")
	b.open(s.center + "/search?from=60&to=120&value=" + order)
	b.sees("#found", "No span matches", "within 1970")
	b.click("#found a", "Search at any time")
	b.awaits("#found", "storefront POST /orders")
	b.open(s.center + "/search?service=card-payments&errors=1&min_duration=1+s")
	b.sees("#found", "storefront POST /orders", "r1, r2")
	b.picture("search")
	b.open(s.center + "/traces?key=payment.amount&value=184.5")
	b.sees("#real", "storefront POST /orders")

	// The center has kept the trace, so it is still found once the regions have lost it.
	edges, lost := s.Select(pki.Edge, ""), time.Now()
	s.kill(edges...)
	for _, n := range edges {
		s.must(os.RemoveAll(filepath.Join(n.DataDir, "ring")))
	}
	s.restart(edges...)
	s.await("both regions search rings that begin after the order", func() bool {
		var found archive.RingResults
		s.get(archive.SearchPath+"?value=none", &found)
		return len(found.Regions) == 2 &&
			!slices.ContainsFunc(found.Regions, func(r archive.RegionCovered) bool { return r.State != archive.Finished || r.HeldFrom.Before(lost) })
	})
	b.open(s.center)
	b.search(order, "in every span")
	b.awaits(".span-row.selected", "POST /orders")
	b.sees("main", order, "card-payments")
	for _, when := range []string{"last=1h", "anytime=1"} {
		b.open(s.center + "/search?value=overwritten&" + when)
		b.sees("#found", "No span matches", "Not all of r1 was searched: it holds every span only since")
	}
}
