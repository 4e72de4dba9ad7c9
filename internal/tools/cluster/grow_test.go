package cluster

import (
	"strings"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

func TestAGroupOfOneGrowsItsVoters(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"a", "b", "d", "e"}
	for i, want := range []int{1, 1, 3, 3} {
		added, err := Missing(dir, site(time.Minute, hosts[:i+1]...), nil)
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

func TestAHostThatItsGroupHasForgottenGetsNoSeat(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"a", "b", "d", "e"}
	first := site(time.Minute, hosts[:2]...)
	if err := Write(dir, first); err != nil {
		t.Fatal(err)
	}
	forgotten := func(voter config.Node) []string {
		if !strings.HasPrefix(voter.Peer, "a:") {
			t.Errorf("it asks %s", voter.Peer)
		}
		return []string{first[len(first)-1].Name}
	}
	for i, want := range []string{"a", "ade"} {
		added, err := Missing(dir, site(time.Minute, hosts[:i+3]...), forgotten)
		if err == nil {
			err = Write(dir, added)
		}
		if err != nil {
			t.Fatal(err)
		}
		var got string
		for _, v := range added[0].Voters {
			got += v.Peer[:1]
		}
		if got != want {
			t.Errorf("the voters are on %q, not %q", got, want)
		}
	}
}

// The host b was drained and forgotten, which left its directory as it was. The group cannot be asked.
func TestARemovedHostGetsNoSeat(t *testing.T) {
	testenv.KnownBug(t, "D43")
	dir := t.TempDir()
	if err := Write(dir, site(time.Minute, "a", "b")); err != nil {
		t.Fatal(err)
	}
	added, err := Missing(dir, site(time.Minute, "a", "b", "d"), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range added[0].Voters {
		if strings.HasPrefix(v.Peer, "b:") {
			t.Errorf("the voters are %v", added[0].Voters)
		}
	}
}
