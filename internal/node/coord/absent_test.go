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

func TestALoneVoterWithALongerListOpensWithAMajority(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	g.put("a", "k", "first")
	g.stop("a")
	g.seat("a", "b", "c")
	g.start("a", "c")
	g.expect("c", "k", "first")
	g.expectUnproven("c", 0, 0)
	g.start("b")
	g.expect("b", "k", "first")
	g.expectUnproven("b", 0, 0)
}

func TestOnlyAnUntouchedLoneVoterVouchesForItsNewList(t *testing.T) {
	for name, c := range map[string]struct {
		change func(a, b *report)
		want   verb
	}{
		"untouched":                     {func(_, _ *report) {}, open},
		"it is a copy":                  {func(a, _ *report) { a.Intact = false }, wait},
		"it has pledged itself since":   {func(a, _ *report) { a.Pledged = 2 }, wait},
		"another has":                   {func(_, b *report) { b.Pledged = 2 }, wait},
		"a node has seen more":          {func(_, b *report) { b.Saw = position{2, 1, 1} }, wait},
		"it was one of several voters":  {func(a, _ *report) { a.Former = []string{"a", "d", "e"} }, wait},
		"it took the log from that one": {func(a, _ *report) { a.Former = []string{"d"} }, wait},
	} {
		a := report{Name: "a", Trust: suspect, Intact: true, Former: []string{"a"}, Pledged: 1, Log: position{1, 1, 5}, Members: 1}
		b := report{Name: "b"}
		c.change(&a, &b)
		if got := decision("a", 3, survey{a, b}, time.Hour, time.UnixMilli(1e12)); got.verb != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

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
	_, _ = Start(ctx, Config{Name: "c", Dir: g.dataDir("c"), Addr: "c:1", Voters: g.voters, Peer: node, Waiting: func(reason error) {
		if why = reason.Error(); strings.Contains(why, "a refuses this node's certificate") && strings.Contains(why, "b refuses") {
			cancel()
		}
	}})
	if serving.Wait(); !strings.Contains(why, "refuses") || strings.Contains(why, "empty disk") {
		t.Fatal(why)
	}
}
