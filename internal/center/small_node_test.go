package center_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/link/linktest"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
)

// Of three nodes at their limit, one has a third of the others' disk. Then a large one dies.
func TestACenterGoesOnWithALargeNodeAndASmallOne(t *testing.T) {
	for name, forget := range map[string]bool{"away": false, "forgotten": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w, group := linktest.NewWorld(t), coord.NewMem(3)
				run := func(name string, size int64) (coord.KV, func()) {
					disk := vfs.NewMem()
					disk.SetCapacity(size)
					kv, stop := runCenter(t, w, group, disk, config.Node{Name: name, DiskBytes: config.Bytes(size)})
					t.Cleanup(stop)
					return kv, stop
				}
				kv, _ := run("center", capacity/4)
				run("small", capacity/12)
				_, stopLarge := run("large", capacity/4)
				time.AfterFunc(50*time.Minute, stopLarge)
				applyWindows(t, w, 54)

				before := windowsWithModels(t, kv)
				if forget {
					if err := kv.(*coord.Cluster).Forget(t.Context(), "large"); err != nil {
						t.Fatal(err)
					}
				}
				if time.Sleep(54 * time.Minute); windowsWithModels(t, kv) != before {
					t.Error("history expired before the hour was up")
				}
				if time.Sleep(4 * time.Minute); windowsWithModels(t, kv) > before/2 {
					t.Errorf("%d of %d models are left", windowsWithModels(t, kv), before)
				}
			})
		})
	}
}
