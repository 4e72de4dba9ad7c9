package coord

import (
	"context"
	"os"
	"strings"
	"testing"

	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

// b's other settings keep it from joining, as a slow start would.
func TestAnEmptyVoterCountsTheNodesThatHaveAskedIt(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.settings = "theirs"
	g.launch("b")
	eventually(t, "b asks", func() bool { return exists(g.dataDir("b") + "/coord/" + stateFile) })
	g.settings = "ours"
	g.launch("a")
	if c := g.node("a"); c.Size() != 2 {
		t.Errorf("the group is meant to have %d nodes, of which %d have joined", c.Size(), len(c.Known()))
	}
}

func TestAReplacedMachineWaitsWhileItsReplacementRuns(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a", "b")
	g.stop("b")
	check(t, os.Rename(g.dataDir("b"), g.dataDir("old")))
	before := must(decodeState(must(os.ReadFile(g.dataDir("old") + "/coord/" + stateFile)))).Beat
	g.start("b")
	eventually(t, "the voter has seen the replacement", func() bool {
		n := g.node("a").node
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.self.Seen["b"] > before
	})

	ctx, stop := context.WithCancelCause(t.Context())
	defer stop(nil)
	old := peer.New(g.network.Host("old"), g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "b"}))
	c, err := Start(ctx, Config{Name: "b", Dir: g.dataDir("old"), Addr: "b:1", Seed: g.voters, Peer: old, Waiting: func(why error) {
		if strings.Contains(why.Error(), "another process") {
			stop(why)
		}
	}})
	if err == nil {
		stop(nil)
		t.Errorf("the old machine has joined: %v", c.Wait())
	}
}

func TestANewNodeFindsItsGroupThroughAPeer(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	g.configure("gone")
	g.peers = map[string]string{"a": "a:1"}
	g.start("b")
}
