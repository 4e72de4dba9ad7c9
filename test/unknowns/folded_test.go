package unknowns

import (
	"testing"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

// fold has the center go on until only blocks are left of the history's windows. Its regions idle for an hour, and are then down for a day.
func (c *cluster) fold(t *testing.T) {
	const idle, down = 60, 28 * 60
	for _, r := range c.regions {
		r.Stop()
	}
	empty := must(model.Finish(model.Config{}, model.Budget{}, model.NewFitter(model.Config{}).Seal()))
	deliver := func(minute int) {
		l := c.anyNode().Ledger
		for _, r := range must(l.View(t.Context())).Regions {
			e := must(spool.Describe(spool.Window{Start: at(minute), Model: empty}, time.Minute, r.Chain, r.Hash))
			must(0, l.Deliver(t.Context(), r.Name, []link.SentWindow{{Entry: e, Model: empty}}))
		}
	}
	time.Sleep(time.Until(at(minutes + idle)))
	for minute := range idle {
		deliver(minutes + minute)
	}
	c.center.Stop()
	time.Sleep(time.Until(at(minutes + down + 1)))
	for region := range regions {
		c.causes = append(c.causes, cause{modelsExpire, region, 0, minutes})
	}
	c.limits.RetainModels = time.Hour
	for _, name := range c.center.Names {
		c.center.Start(name)
	}
	time.Sleep(time.Minute)
	deliver(minutes + down)
	time.Sleep(time.Minute)
	for _, r := range must(c.anyNode().View(t.Context())).Regions {
		if r.Record(at(minutes-1)) != nil {
			t.Fatalf("%s is not folded: %+v", r.Name, r.Horizon)
		}
	}
}
