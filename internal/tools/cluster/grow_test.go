package cluster

import (
	"strings"
	"testing"
	"time"

	"tracefold/internal/testenv"
)

func TestAGroupOfOneGrowsItsVoters(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"a", "b", "d", "e"}
	for i, want := range []int{1, 1, 3, 3} {
		added, err := Missing(dir, site(time.Minute, hosts[:i+1]...))
		if err == nil {
			err = Write(dir, added)
		}
		if err == nil {
			_, err = Introduce(dir, added)
		}
		nodes, listErr := existing(dir)
		if err != nil || listErr != nil {
			t.Fatal(err, listErr)
		}
		for _, n := range nodes {
			if n.Region != "" && len(n.Voters) != want || n.Region == "" && len(n.Voters) != 1 {
				t.Fatalf("with %d edges, %s has the voters %v", i+1, n.Name, n.Voters)
			}
		}
	}
}

// The host b was drained and forgotten, which left its directory as it was.
func TestARemovedHostGetsNoSeat(t *testing.T) {
	testenv.KnownBug(t, "D43")
	dir := t.TempDir()
	if err := Write(dir, site(time.Minute, "a", "b")); err != nil {
		t.Fatal(err)
	}
	added, err := Missing(dir, site(time.Minute, "a", "b", "d"))
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range added[0].Voters {
		if strings.HasPrefix(v.Peer, "b:") {
			t.Errorf("the voters are %v", added[0].Voters)
		}
	}
}
