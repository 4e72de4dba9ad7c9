package center_test

import (
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/node/pki"
)

// startCenters starts three nodes that take links. Each one's Value is its ledger.
func startCenters(w *linktest.World) *linktest.Group {
	return w.NewGroup(pki.Identity{Role: pki.Center, Name: "center"}, 3, func(n *linktest.Node) {
		l, err := w.Net.Host(n.Name).Listen(n.Name + ":link")
		if err != nil {
			w.T.Fatal(err)
		}
		books := ledger.New(n.Cluster, n.Store, ledger.Config{Window: time.Minute})
		n.Value = books
		n.Tasks.Go(func() { books.Run(n.Ctx) })
		n.Tasks.Go(func() { _ = link.NewServer(n.Creds, books).Serve(n.Ctx, l) })
	})
}

func TestRegionsSpreadOverTheNodesThatAreUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := linktest.NewWorld(t)
		centers := startCenters(w)
		cfg := link.Config{Centers: []string{"center-0:link", "center-1:link", "center-2:link"}, BitsPerSecond: 20e6}
		for i := range 6 {
			w.NewRegion(fmt.Sprint("r", i), 1, time.Minute, new(linktest.WAN), cfg)
		}
		expect := func(want map[string]int) {
			t.Helper()
			time.Sleep(30 * time.Second)
			got := map[string]int{}
			for _, r := range centers.Up("center-0").Value.(*ledger.Ledger).Cached().Regions {
				got[r.Heartbeat.Center]++
			}
			if !maps.Equal(got, want) {
				t.Errorf("the nodes have %v regions, not %v", got, want)
			}
		}
		even := map[string]int{"center-0": 2, "center-1": 2, "center-2": 2}
		expect(even)
		centers.Crash("center-1", 0)
		expect(map[string]int{"center-0": 3, "center-2": 3})
		centers.Start("center-1")
		expect(even)
	})
}
