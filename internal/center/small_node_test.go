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

// unevenCenters runs two large nodes and one of a third their size. stopLarge ends one of the large ones.
func unevenCenters(t *testing.T, w *linktest.World) (kv coord.KV, stopLarge func()) {
	group := coord.NewMem(3)
	run := func(name string, size int64) (coord.KV, func()) {
		disk := vfs.NewMem()
		disk.SetCapacity(size)
		kv, stop := runCenter(t, w, group, disk, config.Node{Name: name, DiskBytes: config.Bytes(size)})
		t.Cleanup(stop)
		return kv, stop
	}
	kv, _ = run("center", capacity/4)
	run("small", capacity/12)
	_, stopLarge = run("large", capacity/4)
	return kv, stopLarge
}

func TestASmallNodeKeepsRoomForNewWindowsWhenALargeOneDies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := linktest.NewWorld(t)
		kv, stopLarge := unevenCenters(t, w)
		time.AfterFunc(120*time.Minute, func() { t.Log(windowsWithModels(t, kv)); stopLarge() })
		applyWindows(t, w, 128)
	})
}

func TestHistoryExpiresToFitASmallNodeOnceALargeOneStaysAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := linktest.NewWorld(t)
		kv, stopLarge := unevenCenters(t, w)
		applyWindows(t, w, 120)
		before := windowsWithModels(t, kv)
		stopLarge()
		if time.Sleep(55 * time.Minute); windowsWithModels(t, kv) != before {
			t.Error("history expired before the hour was up")
		}
		if time.Sleep(10 * time.Minute); windowsWithModels(t, kv) > before/2 {
			t.Errorf("%d of %d models are left", windowsWithModels(t, kv), before)
		}
	})
}
