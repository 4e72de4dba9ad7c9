package cluster

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tracefold/internal/node/config"
)

// The files only say where to find the group. Which nodes vote is tested in the package coord.
func TestTheVotersOfAnAddedNode(t *testing.T) {
	hosts := []string{"a", "b", "d", "e", "f", "g"}
	for name, c := range map[string]struct {
		had, has int
		edits    map[string]string // the voters that the operator gave to some nodes, by their numbers
		want     string
	}{
		"new hosts vote, and not one that may be gone": {2, 4, nil, "134"},
		"the first node is dead, and lost its seat":    {4, 5, map[string]string{"2": "234", "3": "234", "4": "234"}, "234"},
		"two are dead, and the third went on alone":    {3, 5, map[string]string{"3": "3"}, "123"},
		"the change was left half done":                {4, 5, map[string]string{"2": "234"}, "123"},
		"the host b may have been removed":             {2, 3, nil, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			dir, all := t.TempDir(), site(time.Minute, hosts...)
			voters := func(numbers string) (list []config.Voter) {
				for _, number := range numbers {
					h := host(hosts[number-'1'])
					list = append(list, config.Voter{Name: all[number-'0'].Name, Peer: h.Peer, Raft: h.Raft})
				}
				return list
			}
			if err := Write(dir, site(time.Minute, hosts[:c.had]...)); err != nil {
				t.Fatal(err)
			}
			for node, numbers := range c.edits {
				if err := config.Set(filepath.Join(dir, "r-edge-"+node, ConfigFile), "voters", voters(numbers)); err != nil {
					t.Fatal(err)
				}
			}
			added, err := Missing(dir, site(time.Minute, hosts[:c.has]...))
			if err != nil || len(added) != c.has-c.had {
				t.Fatal(len(added), err)
			}
			for _, n := range added {
				if !slices.Equal(n.Voters, voters(c.want)) {
					t.Errorf("%s has the voters %v", n.Name, n.Voters)
				}
			}
		})
	}
}
