package center_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
)

func TestARestoreIsMarkedEvenIfItsFirstWindowsAreRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := linktest.NewWorld(t)
		centers := startCenters(w)
		region := w.NewRegion("r1", 1, time.Minute, new(linktest.WAN), link.Config{Centers: []string{"center-0:link"}, BitsPerSecond: 20e6})
		kv, start := region.Up("r1-0").Cluster, time.Now()
		seal := func(i int) {
			region.Seal(spool.Window{Start: start.Add(time.Duration(i) * time.Minute), Model: querytest.Fit(t, time.Minute)})
			region.Drain(time.Minute)
		}
		time.Sleep(150 * time.Second)
		seal(0)
		backup, err := kv.Get(t.Context(), "spool/head")
		if err != nil || backup.Value == nil {
			t.Fatal(backup, err)
		}
		seal(1)
		now, _ := time.Now().MarshalText()
		if _, err := kv.Txn(t.Context(), nil, coord.Put(backup.Key, backup.Value), coord.Put("sealed", nil), coord.Put(coord.RestoredKey, now)); err != nil {
			t.Fatal(err)
		}
		region.Crash("r1-0", 0)
		region.Start("r1-0")
		time.Sleep(5 * time.Minute)
		for i := 1; i < 6; i++ {
			seal(i)
		}
		marks := centers.Up("center-0").Value.(*ledger.Ledger).Cached().Region("r1").Incomplete(start, start.Add(time.Minute))
		if len(marks) != 1 || !strings.Contains(marks[0].Reason.String(), "started from copies") {
			t.Errorf("%+v", marks)
		}
	})
}
