package coord

import (
	"context"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

func TestTwoWithdrawnVotersGetNoMoreWrites(t *testing.T) {
	g := three(t)
	names := g.leaderFirst()
	trusted, b, c := g.node(names[0]).node, g.node(names[1]).node, g.node(names[2]).node
	etcd := trusted.running().etcd.Server
	check(t, g.authority.Withdraw(filepath.Dir(trusted.Peer.Credentials().Files().CA), []string{b.Peer.Credentials().Files().Cert, c.Peer.Credentials().Files().Cert}))
	select {
	case <-etcd.StopNotify():
	case <-time.After(90 * time.Second):
		t.Fatalf("its etcd goes on with %v", etcd.Cluster().Members())
	}
	g.stop(names[1:]...)
	g.start(names[1:]...) // with new certificates
	g.expect(names[0], "k", "first")
}

func TestAVoterThatIsRefusedBlamesNoDisk(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a", "b", "c")
	creds := g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "c"})
	g.start("a", "b", "c")
	g.stop("c")
	g.withdraw(creds, "a")
	g.withdraw(creds, "b")
	eventually(t, "both have the list", func() bool { return g.node("a").node.report().Withdrawn+g.node("b").node.report().Withdrawn == 2 })
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	node, why := peer.New(g.network.Host("c"), creds), ""
	var serving sync.WaitGroup
	serving.Go(func() { _ = node.Serve(ctx, "c:1") })
	_, _ = Start(ctx, Config{Name: "c", Dir: g.dataDir("c"), Addr: "c:1", Seed: g.voters, Peer: node, Waiting: func(reason error) {
		if why = reason.Error(); strings.Contains(why, "a refuses this node's certificate") && strings.Contains(why, "b refuses") {
			cancel()
		}
	}})
	if serving.Wait(); !strings.Contains(why, "refuses") || strings.Contains(why, "empty disk") {
		t.Fatal(why)
	}
}
