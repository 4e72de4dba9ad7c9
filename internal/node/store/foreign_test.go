package store

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/pki"
)

// refound starts the group again under ca, with no etcd data. The first nodes keep their disks.
func (g *sim) refound(ca *pki.Authority, keep int) {
	for i := range g.nodes {
		if g.crash(i, 0); i >= keep {
			g.nodes[i].disk = vfs.NewMem()
		}
	}
	g.ca, g.etcd = ca, coord.NewMem(len(g.nodes))
	for i := range g.nodes {
		g.start(i)
	}
}

func TestOneDisksFilesOfAnotherInstallationAreNoOrphans(t *testing.T) {
	for name, c := range map[string]struct {
		zones        string
		disks        int
		newAuthority bool
		want         bool
	}{
		"one disk of another installation": {"abc", 1, true, false},
		"one disk of this one":             {"abc", 1, false, true},
		"two disks of a former authority":  {"abc", 2, true, true},
		"a lone node's former authority":   {"a", 1, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, c.zones, func(g *sim) {
				ca := must(pki.NewAuthority())
				g.refound(ca, 0)
				ref := must(g.nodes[0].StageLabelled(g.t.Context(), "model", content(100), []byte("label")))
				time.Sleep(time.Second)
				if c.newAuthority {
					ca = must(pki.NewAuthority())
				}
				g.refound(ca, c.disks)
				time.Sleep(time.Hour)
				for _, n := range g.nodes {
					orphans := must(n.Orphans(g.t.Context(), ""))
					if found := slices.ContainsFunc(orphans, func(o Orphan) bool { return string(o.Label) == "label" }); found != c.want {
						g.t.Errorf("%s finds the orphans %+v", n.member.Name, orphans)
					}
				}
				if holders := g.holders(ref.Object); len(holders) != c.disks {
					g.t.Errorf("the file is on %v, and was on %d disks", holders, c.disks)
				}
			})
		})
	}
}
