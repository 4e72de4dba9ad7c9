package cluster

import (
	"testing"
	"time"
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
