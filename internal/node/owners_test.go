package node

import (
	"slices"
	"testing"
	"testing/synctest"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/pki"
)

// B19+. The second node joins under a new authority, and is away when the first loses its etcd data.
func TestANodeUsesOnlyTheSegmentsOfItsGroupsOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const listed, older = "segments/1_a@listed-1.seg", "segments/1_a-1.seg"
		start := func(disk *vfs.Mem, etcd *coord.Mem, authority string) string {
			folders, err := checkFolders(disk, config.Node{Role: pki.Edge, Region: "r1"}, authority)
			if err != nil {
				t.Fatal(err)
			}
			owners, err := folders.open(etcd.Join(t.Context(), coord.Member{Name: authority, ID: authority}), func() ([]coord.Holding, error) { return []coord.Holding{{File: listed}}, nil })
			if err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			return "/1_a@" + owners.own + "-1.seg"
		}
		disk, etcd := vfs.NewMem(), coord.NewMem(1)
		own, second, foreign := start(disk, etcd, "first"), start(vfs.NewMem(), etcd, "second"), start(vfs.NewMem(), coord.NewMem(1), "other")
		for _, file := range []string{"segments" + own, "segments" + second, "segments" + foreign, listed, older} {
			if err := vfs.WriteAtomic(disk, file, nil); err != nil {
				t.Fatal(err)
			}
		}
		disk.RemoveAll("coord")
		start(disk, coord.NewMem(1), "first")
		for _, file := range []string{"segments" + own, "segments" + second, "segments.foreign" + foreign, listed, older} {
			if !slices.Contains(disk.Files(), file) {
				t.Errorf("%s is not among %v", file, disk.Files())
			}
		}
	})
}
