package link_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/pki"
)

func TestNothingIsSentToAWithdrawnCenter(t *testing.T) { withdrawCenter(t, true, 6*time.Second) }

func TestARegionLearnsOfAWithdrawalFromAnotherCenterNode(t *testing.T) {
	withdrawCenter(t, false, 2*time.Minute)
}

// withdrawCenter gives the list to the region, or else to a second center node.
func withdrawCenter(t *testing.T, toRegion bool, within time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		w, got := linktest.NewWorld(t), &receiver{t: t, got: map[string][]link.SentWindow{}}
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		onDisk := func(id pki.Identity) (*pki.Credentials, pki.Files, string) {
			bundle, err := w.Authority.Issue(id, nil)
			must(err)
			dir := t.TempDir()
			files, err := bundle.Save(dir, "node")
			must(err)
			creds, err := pki.Load(files.CA, files.Cert, files.Key)
			must(err)
			return creds, files, dir
		}
		center, stolen, _ := onDisk(pki.Identity{Role: pki.Center, Name: "center"})
		id := pki.Identity{Role: pki.Edge, Region: "r1", Name: "r1"}
		edge, _, dir := onDisk(id)
		l, err := w.Net.Host("center").Listen("center:link")
		must(err)
		go func() { _ = link.NewServer(center, got).Serve(t.Context(), l) }()
		centers := []string{"center:link"}
		if !toRegion {
			var other *pki.Credentials
			other, _, dir = onDisk(pki.Identity{Role: pki.Center, Name: "other"})
			l, err := w.Net.Host("other").Listen("other:link")
			must(err)
			go func() {
				_ = link.NewServer(other, &receiver{t: t, got: map[string][]link.SentWindow{}}).Serve(t.Context(), l)
			}()
			centers = slices.Insert(centers, 1-int(xxh3.HashString("r1")%2), "other:link") // the region begins with the first
		}
		region := loneShipper(w, edge, centers...)
		region.Seal(spool.Window{Start: epoch, Model: noise(t, 1, 1000)})
		region.Drain(time.Minute)
		must(w.Authority.Withdraw(dir, []string{stolen.Cert}))
		time.Sleep(within)
		region.Seal(spool.Window{Start: epoch.Add(time.Minute), Model: noise(t, 2, 1000)})
		if time.Sleep(time.Minute); len(got.sentWindows("r1")) != 1 {
			t.Errorf("the center got %d windows", len(got.sentWindows("r1")))
		}
	})
}

// loneShipper returns a region of one node.
func loneShipper(w *linktest.World, edge *pki.Credentials, centers ...string) linktest.Region {
	return linktest.Region{Group: w.NewGroup(edge.Identity(), 1, func(n *linktest.Node) {
		sp := spool.New(n.Cluster, n.Store, "r1", time.Minute)
		n.Value = sp
		n.Tasks.Go(func() { _ = sp.Run(n.Ctx) })
		n.Tasks.Go(func() {
			link.NewShipper(sp, n.Cluster, w.Net.Host(n.Name), edge, link.Config{Centers: centers, BitsPerSecond: 20e6}).Run(n.Ctx)
		})
	})}
}
