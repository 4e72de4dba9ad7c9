package center_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/link/linktest"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// withUnevenCenter applies so many windows at a center of three nodes, of which one has a third of the others'
// disk_bytes, on a disk of that size. After 50, when the center is at its limit, the node called large dies.
func withUnevenCenter(t *testing.T, smallDisk int64, windows int, then func(*testing.T, *coord.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		w, group := linktest.NewWorld(t), coord.NewMem(3)
		run := func(name string, diskBytes config.Bytes, size int64) (coord.KV, func()) {
			disk := vfs.NewMem()
			disk.SetCapacity(size)
			kv, stop := runCenter(t, w, group, disk, config.Node{Name: name, DiskBytes: diskBytes})
			t.Cleanup(stop)
			return kv, stop
		}
		kv, _ := run("center", capacity/4, capacity/4)
		run("small", capacity/12, smallDisk)
		_, stopLarge := run("large", capacity/4, capacity/4)
		time.AfterFunc(50*time.Minute, stopLarge)
		applyWindows(t, w, windows)
		then(t, kv.(*coord.Cluster))
	})
}

func TestACenterGoesOnWithALargeNodeAndASmallOne(t *testing.T) {
	testenv.Long(t)
	for name, c := range map[string]struct {
		smallDisk       int64
		forget, expires bool
	}{
		"the other is away":      {capacity / 12, false, false},
		"the other is forgotten": {capacity / 12, true, true},
		"only a small setting":   {capacity, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withUnevenCenter(t, c.smallDisk, 54, func(t *testing.T, cluster *coord.Cluster) {
				before := windowsWithModels(t, cluster)
				if c.forget {
					if err := cluster.Forget(t.Context(), "large"); err != nil {
						t.Fatal(err)
					}
				}
				if time.Sleep(58 * time.Minute); windowsWithModels(t, cluster) != before {
					t.Error("history expired before the hour was up")
				}
				if time.Sleep(4 * time.Minute); windowsWithModels(t, cluster) < before != c.expires {
					t.Errorf("%d of %d models are left", windowsWithModels(t, cluster), before)
				}
			})
		})
	}
}

func TestASmallCenterNodeConfirmsThroughoutALargeOnesFirstHourAway(t *testing.T) {
	testenv.KnownBug(t, "D39", `window ([5-9]\d|1\d\d) was not applied within a minute`)
	withUnevenCenter(t, capacity/12, 115, func(*testing.T, *coord.Cluster) {})
}
