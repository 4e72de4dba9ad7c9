package shard

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// D681: every replay went at the speed of etcd's leader, which held some range of every log position.
func TestTheVotersOfALargeRegionAreAskedLast(t *testing.T) {
	live := []coord.Member{{ID: "voter", Session: "v1", Dedicated: true}, {ID: "a", Session: "a1"}, {ID: "b", Session: "b1"}}
	round := silences{}.round([]string{"voter", "b", "a"}, live, time.Now())
	if len(round) != 3 || round[0].ID != "b" || round[1].ID != "a" {
		t.Errorf("it asks %+v", round)
	}
}

// D683: after the voters had started the group again, shards skipped the ranges of holders that were not ready to look for them.
func TestAHolderThatIsNotReadyIsAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := peer.NewMem()
		start := func(name string, term int64, serves bool) *peer.Node {
			n := peer.New(network.Host(name), nil)
			if n.SetTerm(func() int64 { return term }); serves {
				peer.HandleBytes(n, slicePath, func(context.Context, sliceRequest) ([]byte, error) { return nil, errors.New("no such copy") })
			}
			if err := n.Start(t.Context(), name); err != nil {
				t.Fatal(err)
			}
			return n
		}
		asker := &Node{peer: start("asker", 2, true)}
		for holder, want := range map[*peer.Node]bool{start("behind", 1, true): false, start("starting", 2, false): false, start("ready", 2, true): true} {
			if _, err := asker.askHolder(t.Context(), coord.Member{Addr: holder.Addr()}, sliceRequest{}); isAnswer(err) != want {
				t.Errorf("that %q is an answer: %v", err, !want)
			}
		}
	})
}
