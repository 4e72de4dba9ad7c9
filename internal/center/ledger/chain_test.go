package ledger_test

import (
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
)

func TestARebuiltCenterCountsItsBreak(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.send(c.chain(0, "a", c.window(0, 0), c.window(1, 1))[1])
		if epoch := c.region().Epoch; epoch != 2 {
			t.Errorf("the epoch is %d", epoch)
		}
	})
}

func TestARegionThatNeverDeliveredIsPendingThroughout(t *testing.T) {
	run(t, ledger.Config{Regions: []string{"r1"}}, func(t *testing.T, c center) {
		time.Sleep(10 * time.Minute)
		if list := c.windows(2, 5); len(list) != 3 || list[0].State != ledger.Pending || !list[0].Start.Equal(at(2)) {
			t.Errorf("%+v", list)
		}
	})
}

func TestAnEmptyWindowIsSalvagedAfterTheModelsExpire(t *testing.T) {
	cfg := querytest.Within(ledger.Limits{RetainModels: time.Minute})
	run(t, cfg, func(t *testing.T, c center) {
		parcels := c.chain(0, "a", c.window(0, 0), c.window(1), c.window(2, 1, 2), c.window(3, 3), c.window(4, 4), c.window(5, 5))
		c.send(parcels[:5]...)
		time.Sleep(time.Hour)
		c = c.withoutEtcd(cfg)
		c.send(parcels[5])
		if c.expect("1 1 1 1 1 1"); c.region().Epoch != 1 {
			t.Errorf("the chain broke: %+v", c.region())
		}
	})
}

func TestAdjoiningMarksOfOneReasonAreOneRun(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		var windows []spool.Window
		for i := range 50 {
			windows = append(windows, c.window(i))
			windows[i].Notes = []spool.Note{{Reason: "the region was down", From: at(i), To: at(i + 1)}}
		}
		c.send(c.chain(0, "", windows...)...)
		if coverage, err := c.Coverage(t.Context(), query.Filter{From: at(0), To: at(50)}); err != nil || len(coverage.Incomplete) != 1 {
			t.Errorf("%d runs, %v", len(coverage.Incomplete), err)
		}
	})
}
