package ledger_test

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
)

func (c center) count(region string, window int) (n uint64) {
	c.t.Helper()
	answer, err := c.Sums(c.t.Context(), query.SumsQuery{Filter: query.Filter{From: at(window), To: at(window + 1), Regions: []string{region}}})
	if err != nil || len(answer.Gaps)+len(answer.Incomplete) > 0 {
		c.t.Fatalf("window %d of %s: %+v, %v", window, region, answer.Coverage, err)
	}
	for _, count := range querytest.Cells(answer) {
		n += count
	}
	return n
}

// busy returns window i, with forty operations, and early calls that end 9 minutes later.
func (c center) busy(i, early int) spool.Window {
	var traces []querytest.Trace
	for n := range 40 + early {
		end := at(i)
		if n >= 40 {
			end = at(i + 9)
		}
		traces = append(traces, querytest.Call(uint64(n+1), "op"+string(rune('A'+n%40)), end.Add(time.Second), time.Millisecond, 0))
	}
	return spool.Window{Start: at(i), Model: querytest.Fit(c.t, time.Minute, traces...)}
}

func TestEarlySpansExpireNothingNewer(t *testing.T) {
	const limit = 25_000 // under nine windows of both regions
	run(t, querytest.Within(ledger.Limits{Bytes: limit}), func(t *testing.T, c center) {
		for i := range 30 {
			c.Deliver("r1", c.busy(i, 1))
			c.Deliver("r2", c.busy(i, 0))
			time.Sleep(time.Minute)
			want := c.count("r2", i)
			if i >= 9 {
				want += want / 40
			}
			if got := c.count("r1", i); got != want || got == 0 {
				t.Fatalf("window %d has %d spans, not %d", i, got, want)
			}
			if models, sums := c.Ledger.Cached().Bytes(); models+sums > limit {
				t.Fatalf("%d bytes of models and %d of sums", models, sums)
			}
		}
		v := c.Ledger.Cached()
		if from := v.Region("r1").Horizon.Sums; !from.After(at(21)) {
			t.Fatalf("the limit is too roomy to show anything: sums are kept from %s", from)
		}
		for region, lacks := range map[string]bool{"r1": true, "r2": false} {
			if gaps := v.Region(region).Gaps(at(29), at(30), true); len(gaps) > 0 != lacks {
				t.Errorf("the traces of %s have the gaps %+v", region, gaps)
			}
		}
	})
}

func TestEarlySpansThatFindNoRoomAreMarked(t *testing.T) {
	run(t, querytest.Within(ledger.Limits{Bytes: 1}), func(t *testing.T, c center) {
		for i := range 12 {
			c.Deliver("r1", c.busy(i, 40))
			if _, err := c.Ledger.Heard(t.Context(), "r1", link.Status{}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute)
			if w := c.windows(i, i+1)[0]; w.State != ledger.Applied || w.Spans == 0 || i >= 9 && len(w.Incomplete) == 0 {
				t.Fatalf("%+v", w)
			}
		}
	})
}

func TestTheNewestWindowStaysBeforeAnyHeartbeat(t *testing.T) {
	run(t, querytest.Within(ledger.Limits{Bytes: 1}), func(t *testing.T, c center) {
		c.Deliver("r1", c.busy(0, 0))
		time.Sleep(time.Minute)
		if w := c.windows(0, 1)[0]; w.State != ledger.Applied {
			t.Fatalf("%+v", w)
		}
	})
}

// The next model comes as a difference from the newest, however far behind the region is.
func TestABacklogKeepsItsNewestModel(t *testing.T) {
	run(t, querytest.Within(ledger.Limits{RetainModels: 2 * time.Minute, RetainSums: 4 * time.Minute}), func(t *testing.T, c center) {
		time.Sleep(20 * time.Minute)
		c.Deliver("r2", c.window(19, 19))
		for _, p := range c.chain(0, "", c.window(0, 0, 1), c.window(1, 1, 2), c.window(2, 2)) {
			if _, err := c.Ledger.Heard(t.Context(), "r1", link.Status{}); err != nil {
				t.Fatal(err)
			}
			c.send(p)
			time.Sleep(20 * time.Second)
			if model, err := c.Ledger.Model(t.Context(), "r1", p.ModelHash); err != nil || !slices.Equal(model, p.Model) {
				t.Fatalf("the model of %s: %v", p.Start, err)
			}
		}
		if n := len(c.Ledger.Cached().Region("r1").Records); n > 2 {
			t.Errorf("%d records are left", n)
		}
	})
}

func TestAHorizonIsAWindowsBoundary(t *testing.T) {
	const length = 3 * time.Minute // which does not divide a roll-up's
	run(t, querytest.Within(ledger.Limits{RetainSums: 25 * time.Minute}), func(t *testing.T, c center) {
		for i := range 30 {
			call := querytest.Call(1, "op", at(3*i).Add(time.Second), time.Millisecond, 0)
			e, err := spool.Describe(spool.Window{Start: at(3 * i), Model: querytest.Fit(t, length, call)}, length, at(0), c.hash())
			if err != nil {
				t.Fatal(err)
			}
			c.send(link.SentWindow{Entry: e, Model: querytest.Fit(t, length, call)})
			time.Sleep(length)
			if h := c.Ledger.Cached().Region("r1").Horizon.Sums; !h.IsZero() && !ledger.Floor(h, length).Equal(h) {
				t.Fatalf("the horizon is %s", h)
			}
		}
	})
}

func (c center) hash() string {
	if r := c.Ledger.Cached().Region("r1"); r != nil {
		return r.Hash
	}
	return ""
}
