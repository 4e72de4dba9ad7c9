package center_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// tightCenters runs nodes whose disks are as tight as large ones: the limit is 80% of each.
func tightCenters(t *testing.T, w *linktest.World, nodes int) (kv coord.KV, stops []func()) {
	const room = capacity / 16
	group := coord.NewMem(3)
	for i := range nodes {
		name, disk := fmt.Sprint("center", i), vfs.NewMem()
		disk.SetCapacity(room / 2 * 10 / 8)
		if i == 0 {
			name = "center"
		}
		node, stop := runCenter(t, w, group, roomy{disk}, config.Node{Name: name, DiskBytes: room})
		if t.Cleanup(stop); i == 0 {
			kv = node
		}
		stops = append(stops, stop)
	}
	return kv, stops
}

// roomy is a disk that fills sooner than it says.
type roomy struct{ vfs.FS }

func (roomy) Space() (free, total int64, err error) { return capacity, capacity, nil }

func TestACenterAtItsLimitGoesOnWithoutOneNode(t *testing.T) { goOnWithout(t, 1, 4) }

func goOnWithout(t *testing.T, dead, nodes int) {
	synctest.Test(t, func(t *testing.T) {
		w := linktest.NewWorld(t)
		_, stops := tightCenters(t, w, nodes)
		for i, stop := range stops[nodes-dead:] {
			time.AfterFunc(time.Duration(45+3*i)*time.Minute, stop)
		}
		applyWindows(t, w, 80)
	})
}

func TestHistoryExpiresOnlyForNodesThatWereGivenUp(t *testing.T) {
	testenv.Long(t)
	for dead, expires := range map[int]bool{1: false, 3: true} {
		synctest.Test(t, func(t *testing.T) {
			w := linktest.NewWorld(t)
			kv, stops := tightCenters(t, w, 6)
			applyWindows(t, w, 70)
			before := windowsWithModels(t, kv)
			for _, stop := range stops[6-dead:] {
				stop()
				time.Sleep(3 * time.Minute)
			}
			if time.Sleep(70 * time.Minute); windowsWithModels(t, kv) != before {
				t.Errorf("%d dead: history expired for nodes that may return", dead)
			}
			for i := 6 - dead; i < 6; i++ {
				if err := kv.(*coord.Cluster).SetDraining(t.Context(), fmt.Sprint("center", i), true); err != nil {
					t.Fatal(err)
				}
			}
			if time.Sleep(55 * time.Minute); windowsWithModels(t, kv) != before {
				t.Errorf("%d dead: history expired before the hour was up", dead)
			}
			if time.Sleep(10 * time.Minute); windowsWithModels(t, kv) < before != expires {
				t.Errorf("%d dead: %d of %d models are left", dead, windowsWithModels(t, kv), before)
			}
		})
	}
}

func TestAForgottenNodeCostsHistoryOnlyAfterAnHour(t *testing.T) { forgetOneOfFour(t, false) }

func TestANodeThatDiedBeforeTheUpgradeIsForgottenAsGently(t *testing.T) { forgetOneOfFour(t, true) }

func forgetOneOfFour(t *testing.T, released bool) {
	synctest.Test(t, func(t *testing.T) {
		w := linktest.NewWorld(t)
		kv, stops := tightCenters(t, w, 4)
		applyWindows(t, w, 50)
		before := windowsWithModels(t, kv)
		stops[3]()
		if released { // which told no room
			if _, err := kv.Txn(t.Context(), nil, coord.Delete("center-offer/center3")); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(70 * time.Minute) // the hour counts from the forgetting
		if err := kv.(*coord.Cluster).Forget(t.Context(), "center3"); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(50 * time.Minute); windowsWithModels(t, kv) != before {
			t.Errorf("%d of %d models are left before the hour is up", windowsWithModels(t, kv), before)
		}
		if time.Sleep(20 * time.Minute); windowsWithModels(t, kv) >= before {
			t.Error("history was not cut to what three nodes hold")
		}
	})
}

func TestABacklogLargerThanTheFreeSpaceIsApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := linktest.NewWorld(t)
		tightCenters(t, w, 3)
		region := w.NewRegion("r1", 1, time.Minute, new(linktest.WAN), link.Config{Centers: []string{"center:link"}, BitsPerSecond: 20e6})
		var backlog []spool.Window
		for i := range 32 {
			at := time.Now().Truncate(time.Minute).Add(time.Duration(i-32) * time.Minute)
			var traces []querytest.Trace
			for n := range 400 {
				traces = append(traces, querytest.Call(uint64(n), fmt.Sprint("op ", n), at.Add(time.Second), time.Millisecond, 0))
			}
			backlog = append(backlog, spool.Window{Start: at, Model: querytest.Fit(t, time.Minute, traces...)})
		}
		region.Seal(backlog...)
		if time.Sleep(5 * time.Minute); region.Spooled() > 0 {
			t.Errorf("%d windows were not applied", region.Spooled())
		}
	})
}

func TestACenterAtItsLimitGoesOnWithoutTwoOfFiveNodes(t *testing.T) { goOnWithout(t, 2, 5) }

func TestACenterAtItsLimitGoesOnWithoutThreeOfSixNodes(t *testing.T) {
	testenv.KnownBug(t, "D31+", `window [5-7]\d was not applied within a minute`)
	goOnWithout(t, 3, 6)
}
