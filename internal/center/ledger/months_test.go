package ledger_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/testenv"
)

var (
	historyDays    = flag.Int("history-days", 0, "has the tests of months deliver so many days, with the default ages")
	historyRegions = flag.Int("history-regions", 2, "how many regions it has")
	historyWindow  = flag.Duration("history-window", time.Minute, "the length of those windows")
	historySeed    = flag.Uint64("history-seed", 1, "its seed")
)

const day = 24 * time.Hour

// ended is what ended in one window of a region.
type ended struct {
	calls, failed, across, acme, samples uint64
	durations                            hist.Histogram
	lost, noted                          bool
}

// history makes regions' windows, delivers them, and holds the center's answers against a naive count.
// Its windows lie before the test's clock, so the clock need not run for months. Ages count from the newest window.
type history struct {
	*nodes
	random *rand.Rand
	first  time.Time
	length time.Duration
	next   int       // the first window that is not delivered
	truth  [][]ended // by region and window
	last   []spool.Entry
	writer []string
	late   time.Duration // if set, every window has a span that is so late
}

func newHistory(t *testing.T, cfg ledger.Config, regions int, length, total time.Duration) *history {
	cfg.FileBytes = 8 << 10 // so that most blocks have several parts
	h := &history{
		nodes: startNodes(t, cfg), random: rand.New(rand.NewPCG(*historySeed, 0)), length: length, last: make([]spool.Entry, regions),
		first: ledger.Floor(time.Date(1998, 3, 7, 5, 43, 0, 0, time.UTC), length), writer: slices.Repeat([]string{"w"}, regions),
	}
	for range regions {
		h.truth = append(h.truth, make([]ended, (total+2*day)/length))
	}
	return h
}

func (h *history) at(window int) time.Time { return h.first.Add(time.Duration(window) * h.length) }

// call returns a trace that ends in a window, and counts it unless it is a replay.
func (h *history) call(region, window int, counts bool) querytest.Trace {
	d, status, tenant := time.Duration(1e6*(1+h.random.ExpFloat64())), span.Status(h.random.IntN(3)), [...]string{"acme", "other"}[h.random.IntN(2)]
	trace := querytest.Call(h.random.Uint64(), "op", h.at(window).Add(h.length/2), d, status)
	trace.Spans[1].Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, tenant)}}
	if e := &h.truth[region][window]; counts {
		e.calls, e.durations = e.calls+1, e.durations.Add(hist.Index(int64(d)), 1)
		if status == span.StatusError {
			e.failed++
		}
		if tenant == "acme" {
			e.acme++
		}
	}
	return trace
}

// window returns a region's window. A few have spans that are early, late, or weeks late, as from a node that returns.
func (h *history) window(region, i int, replays bool) spool.Window {
	cfg := model.Config{Window: h.length, CrossRegion: true}
	f, e := model.NewFitter(cfg), &h.truth[region][i]
	traces := []querytest.Trace{h.call(region, i, true)}
	back := func(most time.Duration) int { return max(i-h.random.IntN(int(most/h.length)+1), 0) }
	switch n := h.random.IntN(int(5 * day / h.length)); {
	case h.late > 0:
		traces = append(traces, h.call(region, i-int(h.late/h.length), true))
	case replays:
		traces = append(traces, h.call(region, i-20, false), h.call(region, i-int(20*time.Hour/h.length), false))
	case n == 0:
		traces = append(traces, h.call(region, back(100*day), true))
	case n < 20:
		traces = append(traces, h.call(region, back(day), true))
	case n%10 == 0:
		traces = append(traces, h.call(region, back(15*time.Minute), true))
	case n%10 == 1:
		traces = append(traces, h.call(region, i+1, true))
	}
	if regions := len(h.truth); i%50 == 7 && regions > 1 && region < 2 { // the first region calls the second
		cut := querytest.Call(uint64(i), "op", h.at(i).Add(h.length/2), time.Millisecond, span.StatusOK)
		cut.Spans[0].Op, cut.Spans[1].Op = span.NewOp("near", "call", span.KindClient), span.NewOp("far", "op", span.KindServer)
		traces, e.across = append(traces, querytest.Trace{ID: cut.ID, Spans: cut.Spans[region:][:1]}), uint64(region)
	}
	for _, trace := range traces {
		f.AddTrace(trace.ID, trace.Spans)
	}
	if i%3 == 0 {
		e.samples = uint64(100 + i%97)
		p, err := stacks.ParseFolded(fmt.Appendf(nil, "main;f%d %d\n", i%4, e.samples), stacks.Meta{Labels: map[string]string{"service_name": "back"}})
		if err != nil || f.AddProfile(p.Body, h.at(i).UnixNano()) != nil {
			h.t.Fatal(err)
		}
	}
	file, err := model.Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		h.t.Fatal(err)
	}
	w := by(h.writer[region], spool.Window{Start: h.at(i), Model: file})
	if e.noted = h.random.IntN(int(day/h.length)) == 0; e.noted {
		w.Notes = []spool.Note{{Reason: fmt.Sprint("it refused ", i, " requests"), From: h.at(i), To: h.at(i + 1)}}
	}
	return w
}

// deliver has every region deliver so many more windows. If restored is set, the last region first loses some, and then replays old spans.
func (h *history) deliver(windows int, restored bool) {
	var sending sync.WaitGroup
	for region := range h.truth {
		var sentWindows []link.SentWindow
		i, replays := h.next, restored && region == len(h.truth)-1
		for ; replays && i < h.next+3; i++ {
			h.truth[region][i].lost, h.last[region] = true, spool.Entry{}
		}
		for ; i < h.next+windows; i++ {
			w, last := h.window(region, i, replays), &h.last[region]
			e, err := spool.Describe(w, h.length, cmp.Or(last.First, w.Start), last.Hash())
			if err != nil {
				h.t.Fatal(err)
			}
			if e.Sealer = e.First.String(); replays {
				h.writer[region], replays = h.writer[region]+"w", false
			}
			sentWindows, *last = append(sentWindows, link.SentWindow{Entry: e, Model: w.Model}), e
		}
		n := h.all[h.random.IntN(len(h.all))]
		sending.Go(func() {
			err := n.ledger.Deliver(h.t.Context(), fmt.Sprint("r", region), sentWindows)
			for try := 0; try < 60 && errors.Is(err, ledger.ErrUnavailable); try++ { // as a region does
				time.Sleep(time.Second)
				err = n.ledger.Deliver(h.t.Context(), fmt.Sprint("r", region), sentWindows)
			}
			if err != nil {
				h.t.Error(err)
			}
		})
	}
	sending.Wait()
	h.next += windows
}

// add adds up the truth of a region's windows in a range, but for those in some gaps.
func (h *history) add(region int, from, to time.Time, gaps []mark.Mark) (sum ended) {
	for i := max(int(ledger.Ceil(from, h.length).Sub(h.first)/h.length), 0); i < h.next && h.at(i).Before(to); i++ {
		if e := h.truth[region][i]; !covered(gaps, h.at(i), func(m mark.Mark) bool { return m.State == mark.Expired && m.Reason.Code == "" }) {
			sum.calls, sum.failed, sum.across, sum.acme, sum.samples = sum.calls+e.calls, sum.failed+e.failed, sum.across+e.across, sum.acme+e.acme, sum.samples+e.samples
			sum.durations = sum.durations.Merge(e.durations)
		}
	}
	return sum
}

func covered(marks []mark.Mark, t time.Time, test func(mark.Mark) bool) bool {
	return slices.ContainsFunc(marks, func(m mark.Mark) bool { return !t.Before(m.Start) && t.Before(m.End) && test(m) })
}

// check asks some node about all of one region's history, and about a part of it.
func (h *history) check(region int) {
	h.t.Helper()
	n := h.all[h.random.IntN(len(h.all))]
	from := h.next - 1 - h.random.IntN(h.next)>>h.random.IntN(8)
	for _, f := range []query.Filter{{From: h.at(0), To: h.at(h.next)}, {From: h.at(from), To: h.at(from + 1 + h.random.IntN(h.next-from)>>h.random.IntN(8))}} {
		f.Regions, f.Service = []string{fmt.Sprint("r", region)}, "back"
		h.checkSums(n, region, query.SumsQuery{Filter: f})
		h.checkSums(n, region, query.SumsQuery{Filter: f, Step: [...]time.Duration{query.PerWindow, 10 * time.Minute, time.Hour, day}[h.random.IntN(4)]})
		h.checkOthers(n, region, f)
	}
}

// widened returns the range that an answer says it is about.
func widened(from, to time.Time, c query.Coverage) (time.Time, time.Time) {
	for _, m := range c.Notes {
		if step := stepOf(m); m.Start.Before(to) && m.End.After(from) {
			if !from.Before(m.Start) {
				from = ledger.Floor(from, step)
			}
			if !to.After(m.End) {
				to = ledger.Ceil(to, step)
			}
		}
	}
	return from, to
}

func stepOf(m mark.Mark) time.Duration {
	return map[string]time.Duration{"10 minutes": 10 * time.Minute, "1 hour": time.Hour, "1 day": day}[m.Reason.Detail]
}

func (h *history) checkSums(n *member, region int, q query.SumsQuery) {
	h.t.Helper()
	answer, err := n.Sums(h.t.Context(), q)
	if err != nil {
		h.t.Fatal(err)
	}
	from, to := widened(ledger.Floor(q.From, max(q.Step, 1)), ledger.Ceil(q.To, max(q.Step, 1)), answer.Coverage)
	var total uint64
	for _, s := range answer.Series {
		for _, p := range s.Points {
			start, end := from, to
			if total += p.Count; q.Step > 0 {
				start, end = widened(p.Start, p.Start.Add(q.Step), answer.Coverage)
			}
			if want := h.add(region, start, end, answer.Gaps); p.Count != want.calls || p.Errors != want.failed || !slices.Equal(p.Durations, want.durations) {
				h.t.Fatalf("at %s, %s has %+v from %s to %s by %s, not %+v", h.at(h.next), q.Regions, p.Value, start, end, q.Step, want)
			}
		}
	}
	if want := h.add(region, from, to, answer.Gaps); total != want.calls {
		h.t.Fatalf("at %s, %s has %d calls from %s to %s by %s, not %d", h.at(h.next), q.Regions, total, from, to, q.Step, want.calls)
	}
	for i := int(q.From.Sub(h.first) / h.length); i < h.next && h.at(i).Before(q.To) && q.Step == 0; i++ {
		e, has := h.truth[region][i], func(state mark.State) bool {
			return covered(answer.Gaps, h.at(i), func(m mark.Mark) bool { return m.State == state })
		}
		noted := e.noted && covered(answer.Incomplete, h.at(i), func(m mark.Mark) bool { return m.Reason.Detail == fmt.Sprint("it refused ", i, " requests") })
		if !has(mark.Expired) && (has(mark.Lost) != e.lost || noted != e.noted) {
			h.t.Fatalf("at %s, the window of %s is %+v, but has the marks %+v", h.at(h.next), h.at(i), e, answer.Coverage)
		}
	}
}

// checkOthers checks the list of windows, a profile and counts by value.
func (h *history) checkOthers(n *member, region int, f query.Filter) {
	h.t.Helper()
	ctx := h.t.Context()
	windows, err1 := n.States(ctx, f)
	profile, err2 := n.Profile(ctx, query.ProfileQuery{Filter: f})
	values, err3 := n.ValueCounts(ctx, f, "", "tenant")
	if err := errors.Join(err1, err2, err3); err != nil {
		h.t.Fatal(err)
	}
	for i, w := range windows {
		want := h.add(region, w.Start, w.End, nil)
		if w.State != ledger.Expired && (w.Spans < 2*want.calls || w.Spans > 2*want.calls+uint64(w.End.Sub(w.Start)/h.length+49)/50) || i > 0 && !windows[i-1].End.Equal(w.Start) {
			h.t.Fatalf("at %s, the window %+v should have %d calls", h.at(h.next), w, want.calls)
		}
	}
	var samples, acme uint64
	profile.Stacks(func(s stacks.Stack) { samples += s.Samples })
	if from, to := widened(f.From, f.To, profile.Coverage); samples != h.add(region, from, to, profile.Gaps).samples {
		h.t.Fatalf("at %s, the profile of %+v has %d samples, not %d, and the marks %+v", h.at(h.next), f, samples, h.add(region, from, to, profile.Gaps).samples, profile.Coverage)
	}
	for _, m := range values.Models {
		if acme += m.Values["acme"].Spans; !m.Exact || m.Absent.Spans > 0 {
			h.t.Fatalf("at %s, the values %+v", h.at(h.next), m)
		}
	}
	if from, to := widened(f.From, f.To, values.Coverage); acme != h.add(region, from, to, values.Gaps).acme {
		h.t.Fatalf("at %s, %+v has %d spans of a tenant, not %d, and the marks %+v", h.at(h.next), f, acme, h.add(region, from, to, values.Gaps).acme, values.Coverage)
	}
}

// checkAtRest checks what holds once the owners have caught up: the calls between regions, and how much of each age is kept.
func (h *history) checkAtRest(limits ledger.Limits) {
	h.t.Helper()
	h.settle()
	now := h.at(h.next)
	for region := range h.truth {
		h.check(region)
		r := h.view().Region(fmt.Sprint("r", region))
		calls, err := h.all[0].Sums(h.t.Context(), query.SumsQuery{Filter: query.Filter{Regions: []string{r.Name}, Service: "far"}, Table: sums.Callers, By: query.ByName})
		if got, want := querytest.Cells(calls)[querytest.Cell{Window: time.Time{}.Unix(), Operation: "near"}], h.add(region, h.first, now, calls.Gaps).across; err != nil || got != want {
			h.t.Fatalf("at %s, %s has %d calls from another region, not %d: %v", now, r.Name, got, want, err)
		}
		// Nothing goes early. It goes late by at most its parent's period, and the time that that takes to be folded.
		for level, step := range []time.Duration{10 * time.Minute, time.Hour, day} {
			age := limits.RetainSteps[level]
			old := now.Add(-max(age+step, limits.RetainModels+2*day+[...]time.Duration{time.Hour, day, 30 * day}[level]))
			if slices.Max(r.Lengths(now.Add(-age), now)) >= step && step > h.length || old.After(clock.Later(h.first, r.Horizon.Sums).Add(day)) && slices.Max(r.Lengths(old.Add(-day), old)) < step {
				h.t.Fatalf("at %s, steps of %s do not begin at an age of %s: %v", now, step, age, r.CoarseRuns(h.first, now))
			}
		}
		for _, gap := range slices.Concat(r.Gaps(h.first, now, false), r.DetailGaps(h.first, now)) {
			if gap.State == mark.Expired && gap.End.After(now.Add(-limits.RetainSums)) {
				h.t.Fatalf("at %s, %+v", now, gap)
			}
		}
		if oldest := now.Add(-limits.RetainSums - day); oldest.After(h.first) && r.Horizon.Sums.Before(oldest) {
			h.t.Fatalf("at %s, sums reach back to %s", now, r.Horizon.Sums)
		}
	}
}

// TestMonthsOfHistory takes history through every step of compaction and to its expiry, while nodes lose their power.
func TestMonthsOfHistory(t *testing.T) { monthsOfHistory(t, nil) }

// TestMonthsInABucket does the same with most files in a bucket, which often fails.
func TestMonthsInABucket(t *testing.T) { monthsOfHistory(t, newMemBucket()) }

func monthsOfHistory(t *testing.T, b *memBucket) {
	testenv.Long(t)
	t.Parallel()
	limits, length, days := ledger.DefaultLimits, *historyWindow, *historyDays
	if days == 0 {
		limits = ledger.Limits{RetainModels: 6 * time.Hour, RetainSums: 45 * day, RetainDetails: 45 * day, RetainSteps: [...]time.Duration{2 * day, 4 * day, 8 * day}}
		length, days = 10*time.Minute, 52
	}
	began := time.Now()
	realTime := make(chan time.Duration) // the test's own clock is a false one
	go func() {
		for {
			select {
			case realTime <- 0:
				realTime <- time.Since(began)
			case <-t.Context().Done():
				return
			}
		}
	}()
	elapsed := func() time.Duration { <-realTime; return <-realTime }
	synctest.Test(t, func(t *testing.T) {
		cfg, fail := querytest.Within(limits), func(float64) {}
		if b != nil {
			limits.CacheBytes = 1 << 20
			cfg, fail = querytest.Within(limits), b.Fail
			cfg.Bucket, cfg.Window = b, time.Second // which sets how often it uploads
		}
		h := newHistory(t, cfg, *historyRegions, length, time.Duration(days)*day)
		const deliveries = 4 // in a day
		var kills, level int
		for today := 1; today <= days; today++ {
			for i := range deliveries {
				fail([...]float64{0, 0, 0.01, 1}[(today+i)%4])
				h.deliver(int(day/deliveries/length), today%20 == 3 && i == 0)
				if h.random.IntN(2) == 0 && h.kill(h.random) {
					kills++
				}
				if time.Sleep(time.Duration(h.random.IntN(4)) * time.Second); i == today%deliveries {
					fail(0)
					h.check(h.random.IntN(len(h.truth))) // the owners are at work
				}
			}
			if today%(days/13) != 0 && today != days {
				continue
			}
			fail(0)
			h.checkAtRest(limits)
			if *historyDays > 0 { // other tests would spoil the figures
				heap, before := heapBytes(), elapsed()
				loaded := h.load()
				took, grown := elapsed()-before, heapBytes()-heap
				t.Logf("day %3d: %3d kills; etcd has %5d kB; a node loads the ledger in %4d ms, into %5d kB; the store has %d files",
					today, kills, h.etcdBytes()/1000, took.Milliseconds(), grown/1000, h.all[0].store.Stats().Files)
				runtime.KeepAlive(loaded)
			}
			if time.Duration(today)*day <= limits.RetainSteps[2]+30*day {
				level = max(level, h.etcdBytes())
			} else if h.etcdBytes() > level*6/5 {
				t.Errorf("etcd has grown from %d bytes to %d", level, h.etcdBytes())
			}
		}
		if kills < days/2 {
			t.Errorf("only %d nodes were killed", kills)
		}
		if b == nil {
			h.checkNoGarbage()
		} else if time.Sleep(time.Minute); len(b.files(t)) != h.view().StoredFiles() || b.Reads < 1000 {
			t.Errorf("the bucket has %d files, of which %d are named, and was read %d times", len(b.files(t)), h.view().StoredFiles(), b.Reads)
		}
	})
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// load reads the ledger as a node does when it starts.
func (h *history) load() *ledger.View {
	v, err := ledger.Load(h.t.Context(), h.all[0].cluster)
	if err != nil {
		h.t.Fatal(err)
	}
	return v
}

// checkNoGarbage checks that the store has exactly the files that the ledger names.
func (h *history) checkNoGarbage() {
	time.Sleep(time.Hour)
	named := h.view().StoredFiles()
	for _, n := range h.all {
		if n.store.Stats().Files != named || len(n.disk.Files()) != named {
			h.t.Errorf("the ledger names %d files, the store %d, and a disk has %d", named, n.store.Stats().Files, len(n.disk.Files()))
		}
	}
}
