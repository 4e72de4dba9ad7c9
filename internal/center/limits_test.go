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

// slowList is a disk with many files.
type slowList struct{ vfs.FS }

func (d slowList) List(dir string) ([]vfs.Info, error) {
	time.Sleep(25 * time.Second)
	return d.FS.List(dir)
}

func windowsWithModels(t *testing.T, kv coord.KV) int {
	t.Helper()
	files, err := kv.List(t.Context(), "store/file/model/")
	if err != nil {
		t.Fatal(err)
	}
	return len(files)
}

// The first release told no room, so nothing in etcd says what its history needs.
func TestAnUpgradeExpiresNothing(t *testing.T) {
	for name, othersTakeTheRest := range map[string]bool{"free space": false, "a backup on the same disk": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, group, disk := linktest.NewWorld(t), coord.NewMem(1), vfs.NewMem()
				disk.SetCapacity(capacity)
				kv, stop := onDisk(t, w, group, disk)
				applyWindows(t, w, 30)
				before := windowsWithModels(t, kv)
				if _, err := kv.Txn(t.Context(), nil, coord.DeleteRange("center-", "center.")); err != nil || before != 30 {
					t.Fatal(before, err)
				}
				stop()
				if free, _, _ := disk.Space(); othersTakeTheRest {
					takeSpace(t, disk, free-capacity/100)
				}
				kv, stop = runCenter(t, w, group, slowList{disk}, config.Node{Name: "center", DiskBytes: capacity})
				defer stop()
				time.Sleep(10 * time.Minute)
				if after := windowsWithModels(t, kv); after != before {
					t.Errorf("%d of %d models are left", after, before)
				}
			})
		})
	}
}

func TestOneNodesSettingsExpireNothing(t *testing.T) {
	for name, odd := range map[string]config.Node{
		"disk_bytes":    {DiskBytes: capacity / 100},
		"retain_models": {DiskBytes: capacity, RetainModels: 2 * time.Minute},
		"retain_sums":   {DiskBytes: capacity, RetainModels: time.Minute, RetainSums: 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, group := linktest.NewWorld(t), coord.NewMem(3)
				odd.Name = "center"
				kv, stop := runCenter(t, w, group, vfs.NewMem(), odd)
				defer stop()
				time.Sleep(time.Minute) // so that it is the keeper
				for _, name := range []string{"second", "third"} {
					_, stop := runCenter(t, w, group, vfs.NewMem(), config.Node{Name: name, DiskBytes: capacity})
					defer stop()
				}
				applyWindows(t, w, 10)
				if n := windowsWithModels(t, kv); n != 10 {
					t.Errorf("%d of 10 models are left", n)
				}
			})
		})
	}
}

// Each window needs both disks.
func TestACenterOfTwoKeepsWithinTheSmallerDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, group := linktest.NewWorld(t), coord.NewMem(1)
		for name, size := range map[string]int64{"center": 100 * capacity, "small": capacity / 16} {
			disk := vfs.NewMem()
			disk.SetCapacity(size)
			_, stop := runCenter(t, w, group, disk, config.Node{Name: name, DiskBytes: config.Bytes(size)})
			defer stop()
		}
		applyWindows(t, w, 100)
	})
}

func TestAddingSmallNodesExpiresNothing(t *testing.T) {
	testenv.Long(t)
	kept := func(added ...string) (models int) {
		synctest.Test(t, func(t *testing.T) {
			w, group := linktest.NewWorld(t), coord.NewMem(3)
			run := func(name string, size int64) coord.KV {
				disk := vfs.NewMem()
				disk.SetCapacity(size)
				kv, stop := runCenter(t, w, group, disk, config.Node{Name: name, DiskBytes: config.Bytes(size)})
				t.Cleanup(stop)
				return kv
			}
			kv := run("center", capacity/4)
			run("large", capacity/4)
			run("small", capacity/24)
			time.AfterFunc(30*time.Minute, func() {
				for _, name := range added {
					run(name, capacity/24)
				}
			})
			applyWindows(t, w, 70) // enough to reach the limit
			models = windowsWithModels(t, kv)
		})
		return models
	}
	if three, five := kept(), kept("small2", "small3"); five < three || three == 70 {
		t.Errorf("three nodes keep %d of 70 models, and %d once two small ones are added", three, five)
	}
}
