package query_test

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// Z1: r0 goes back by 25 windows, and seals them again with spans. By then its cursor is long past them.
func TestARestoredRegionsReservesAreAsked(t *testing.T) {
	const minutes, all = 4, 25
	windows, truth, _, _ := cutWorkload(t, minutes, true)
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		window := func(region, minute int, idle bool) spool.Window {
			if idle || minute >= minutes {
				return spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute)}
			}
			w := windows[region][minute]
			w.Origin = spool.Origin{Writers: []string{"w"}, Stamps: []spool.Stamps{{at(minute).Unix(), at(minute).Unix()}}, Arrived: at(minute)}
			return w
		}
		a.seal(0, window(0, -1, true))
		kv := a.regions[0].Up(a.regions[0].Names[0]).Cluster
		backup, err := kv.Get(t.Context(), "spool/head")
		if err != nil {
			t.Fatal(err)
		}
		for minute := range all {
			for region := range windows {
				w := window(region, minute, region == 0)
				if region == 0 && minute == all-1 { // only a reserve moves its cursor
					w.Model, w.SpanIndex = loneCaller(t, w.Start)
					w.Origin = spool.Origin{Writers: []string{"v"}, Stamps: []spool.Stamps{{w.Start.Unix(), w.Start.Unix()}}, Arrived: w.Start}
				}
				a.seal(region, w)
			}
		}
		a.settled()
		if _, err := kv.Txn(t.Context(), nil, coord.Put(backup.Key, backup.Value), coord.Put("sealed", nil)); err != nil {
			t.Fatal(err)
		}
		a.regions[0].Stop()
		for _, name := range a.regions[0].Names {
			a.regions[0].Start(name)
		}
		for minute := range all + 1 {
			a.seal(0, window(0, minute, false))
		}
		requireCallsFromR0(t, a.settled(), truth)
	})
}

func loneCaller(t *testing.T, start time.Time) (file, reserve []byte) {
	cfg, call := model.Config{CrossRegion: true, Withhold: true}, querytest.Call(1, "op", start.Add(time.Second), time.Millisecond, span.StatusOK)
	call.Spans[0].Op, call.Spans[0].Flags = span.NewOp("lone", "call", span.KindClient), span.LocalParent
	f := model.NewFitter(cfg)
	f.AddTrace(call.ID, call.Spans[:1])
	file, reserve, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	return file, reserve
}

// Z1: r0 spools some windows and loses etcd's data. It seals them again without their spans, and only then finds their models.
func TestTheReservesOfModelsThatWereTakenOverAreAsked(t *testing.T) {
	const minutes, all = 4, 25
	windows, truth, _, _ := cutWorkload(t, minutes, true)
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		r0, idle := a.regions[0], func(minute int) spool.Window {
			return spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute)}
		}
		from := func(writer string, w spool.Window) spool.Window {
			w.Origin = spool.Origin{Writers: []string{writer}, Stamps: []spool.Stamps{{w.Start.Unix(), w.Start.Unix()}}, Arrived: w.Start}
			return w
		}
		own := func() (*spool.Spool, *linktest.Node) {
			n := r0.Up(r0.Names[0])
			return n.Value.(*spool.Spool), n
		}
		a.seal(0, idle(-1))
		var forgotten []spool.Window
		for _, w := range windows[0][:minutes] {
			forgotten = append(forgotten, from("w", w))
		}
		sp, _ := own()
		if _, err := sp.Stage(t.Context(), forgotten...); err != nil { // its files get no names
			t.Fatal(err)
		}
		r0.Stop()
		for _, name := range r0.Names {
			r0.Start(name)
		}
		for minute := range all {
			for region := range windows {
				w := idle(minute)
				if region == 0 && (minute == 1 || minute == all-1) { // so window 1 has two reserves
					w.Model, w.SpanIndex = loneCaller(t, w.Start)
					w = from("v", w)
				} else if region > 0 && minute < minutes {
					w = from("w", windows[region][minute])
				}
				a.seal(region, w)
			}
		}
		a.settled()
		sp, n := own()
		files, err := n.Store.Orphans(t.Context(), spool.FilePrefix)
		if err = cmp.Or(err, sp.TakeOver(t.Context(), sp.ReadOrphans(files), nil)); err != nil {
			t.Fatal(err)
		}
		a.settled()
		for region := range windows {
			a.seal(region, idle(all))
		}
		requireCallsFromR0(t, a.settled(), truth)
	})
}

func requireCallsFromR0(t *testing.T, c *querytest.Center, truth map[edge]calls) {
	t.Helper()
	var got, want uint64
	for _, s := range edges(t, c, query.SumsQuery{Table: sums.Calls, CalleeSide: true}).Series {
		if s.Region != "r0" && s.Dimensions.Value(sums.CallerRegion) == "r0" {
			got += s.Points[0].Count
		}
	}
	for e, calls := range truth {
		if e.region != "r0" && e.callerRegion == "r0" {
			want += calls.count
		}
	}
	if got != want || want == 0 {
		t.Errorf("%d of r0's %d calls to other regions are joined", got, want)
	}
}
