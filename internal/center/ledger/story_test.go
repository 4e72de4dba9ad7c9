package ledger_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// storyMinutes is the length of story, and fewRecords has windows folded as soon as they can be.
const storyMinutes = 292

var fewRecords = ledger.Config{RecordBytes: 56 << 10, Limits: querytest.Within(ledger.Limits{RetainSums: 9000 * time.Hour}).Limits}

var stories struct {
	sync.Once
	parcels []link.SentWindow
}

// story returns a region's windows with late and early spans, calls that seals cut, idle and lost windows, marks, traces that are only counted, a dropped key and a rebuild.
func (c center) story() []link.SentWindow {
	stories.Do(func() {
		var windows []spool.Window
		for i := range storyMinutes {
			windows = append(windows, c.storyWindow(i))
		}
		parcels := slices.Concat(c.chain(0, "a", windows[:20]...), c.chain(22, "b", windows[22:]...))
		for i := range parcels {
			if parcels[i].LinkBytes, parcels[i].Lacks = int64(1000+i), []string{}; i >= 100 {
				parcels[i].Lacks = []string{"url.path"}
			}
		}
		parcels[118].Model = nil
		stories.parcels = parcels
	})
	return stories.parcels
}

func (c center) storyWindow(i int) spool.Window {
	call := func(id, minute int) querytest.Trace {
		trace := querytest.Call(uint64(id+10), fmt.Sprint("op", id%3), at(minute).Add(time.Duration(id%50)*time.Second), time.Duration(1+id%7)*time.Millisecond, span.Status(id%3))
		trace.Spans[1].Attrs = []span.Attr{{Pair: span.NewPair(span.DimRoute, span.TypeString, "/cart")}}
		trace.Spans[0].Op = span.NewOp("front", "call", span.KindClient)
		trace.Spans[0].Derive()
		trace.Spans[1].Derive()
		return trace
	}
	cfg := model.Config{Window: time.Minute, CrossRegion: true}
	f := model.NewFitter(cfg)
	caller, callee := call(10*i+10, i), call(10*i, i)
	caller.Spans, callee.Spans = caller.Spans[:1], callee.Spans[1:]
	for n, trace := range []querytest.Trace{call(10*i+1, i), caller, callee, call(10*i+2, i-i%70), call(10*i+3, i+i%4)} {
		if i%37 != 5 && (n < 3 || i%3 == 0) {
			f.AddTrace(trace.ID, trace.Spans)
		}
	}
	if counted := querytest.Call(uint64(10*i+15), "op0", at(i), time.Millisecond, span.StatusOK); i%50 == 9 { // the region is overloaded
		f.CountTrace(counted.ID, counted.Spans)
	}
	if i%41 == 3 {
		f.MarkBadClock([]string{"front", "back"}[i%2])
	}
	file, err := model.Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		c.t.Fatal(err)
	}
	w := spool.Window{Start: at(i), Model: file, Origin: spool.Origin{Writers: []string{fmt.Sprint(i < 20)}, Stamps: []spool.Stamps{{at(i).Unix(), at(i).Unix()}}, Arrived: at(i)}}
	if i%29 == 7 {
		w.Notes = []spool.Note{{Reason: fmt.Sprint("reason ", i), From: at(i - 2), To: at(i + 1)}}
	}
	if i%45 == 0 {
		w.Forgotten = at(i - 10)
	}
	return w
}

// tell delivers parcels at the pace of their windows.
func (c center) tell(parcels []link.SentWindow) {
	for some := range slices.Chunk(parcels, 7) {
		time.Sleep(time.Until(some[len(some)-1].End()))
		c.send(some...)
	}
	if _, err := c.Ledger.Heard(c.t.Context(), "r1", link.Status{DropKeys: []string{"url.path"}}); err != nil {
		c.t.Fatal(err)
	}
	time.Sleep(5 * time.Minute)
}

// history returns what many queries say of the windows before one, as lines.
func (c center) history(to int) (lines []string) {
	ctx := c.t.Context()
	add := func(v any, err error) {
		if err != nil {
			c.t.Fatal(err)
		}
		text, _ := json.Marshal(v)
		lines = append(lines, strings.SplitAfter(string(text), "},")...)
	}
	for _, f := range []query.Filter{{From: at(0), To: at(to)}, {From: at(43), To: at(47)}, {From: at(50), To: at(to), Service: "back", WithoutLost: true}} {
		for _, step := range []time.Duration{0, query.PerWindow, time.Hour} {
			add(c.Sums(ctx, query.SumsQuery{Filter: f, Step: step, By: query.ByService | query.ByName | query.ByStatus}))
			add(c.Sums(ctx, query.SumsQuery{Filter: f, Step: step, By: query.ByService | query.ByName, Table: sums.Callers}))
		}
		add(c.Sums(ctx, query.SumsQuery{Filter: f, Step: query.PerWindow, ByDimensions: []string{span.DimRoute}}))
		add(c.Timeline(ctx, f))
		windows, err := c.Windows(ctx, f)
		for i := range windows {
			windows[i].SumsOnly = false
			if applied := windows[i].AppliedAt; applied != nil {
				windows[i].AppliedAt = new(applied.Truncate(time.Minute))
			}
		}
		add(windows, err)
	}
	for _, text := range []string{"sum(rate(traces_spanmetrics_calls_total[5m]))", "sum(traces_service_graph_request_total)", "tracefold_window_incomplete"} {
		add(prom.New(c.Engine, prom.Config{Window: time.Minute}).Run(ctx, prom.Query{Text: text, Start: at(5), End: at(to), Step: 3 * time.Minute}))
	}
	return lines
}

func (c center) expectHistory(to int, want []string) {
	c.t.Helper()
	c.expectLines(c.history(to), want)
}

func (c center) expectLines(got, want []string) {
	c.t.Helper()
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || got[i] != want[i] {
			c.t.Fatalf("from line %d, the history is\n%s\nand not\n%s", i, got[i:min(i+3, len(got))], want[i:min(i+3, len(want))])
		}
	}
}

func (c center) horizon() ledger.Horizon { return c.Ledger.Cached().Region("r1").Horizon }

// A12.
func TestHistoryOutlivesTheRecordsOfItsWindows(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, whole center) {
		parcels, disk := whole.story(), vfs.NewMem()
		c := center{querytest.OnDisk(t, disk, fewRecords), disk, t}
		var telling sync.WaitGroup
		telling.Go(func() { c.tell(parcels) })
		whole.tell(parcels)
		telling.Wait()
		c.send(parcels[30:33]...) // a region that was restored delivers them again
		c.expectHistory(storyMinutes, whole.history(storyMinutes))
		if !c.Ledger.Cached().Settled() || len(c.Disk.Files()) > len(whole.Disk.Files())*2/3 {
			t.Errorf("it has %d files, against %d, or the owner has work left", len(c.Disk.Files()), len(whole.Disk.Files()))
		}
		if h := c.horizon(); !h.Saved.Equal(at(170)) || h.Deleted.Before(at(80)) {
			t.Errorf("too little is folded: %+v", h)
		}
	})
}

// take removes the stored file with a name from a disk, and returns what puts it on another.
func take(t *testing.T, disk *vfs.Mem, file string) (put func(*vfs.Mem)) {
	for _, name := range disk.Files() {
		if b, _ := vfs.ReadFile(disk, name); bytes.Contains(b, []byte(file)) && disk.Remove(name) == nil {
			return func(other *vfs.Mem) {
				if err := vfs.WriteAtomic(other, name, b); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	t.Fatalf("%s is not on the disk", file)
	return nil
}

func copyFiles(t *testing.T, from, to *vfs.Mem) {
	for _, name := range from.Files() {
		if data, err := vfs.ReadFile(from, name); err != nil || vfs.WriteAtomic(to, name, data) != nil {
			t.Fatalf("cannot copy %s: %v", name, err)
		}
	}
}

// L111.
func TestTheRecordsOfLostWindowsExpireNoHistory(t *testing.T) {
	run(t, fewRecords, func(t *testing.T, c center) {
		parcels := slices.Clone(c.story())
		for i := range 55 { // about as many as have records of their own
			parcels[230+i].Model = nil
		}
		if c.tell(parcels); c.windows(0, 1)[0].State != ledger.Applied {
			t.Errorf("history begins at %s", c.Ledger.Cached().Region("r1").Horizon.Sums)
		}
	})
}

func TestFoldedWindowsExpire(t *testing.T) {
	cfg := fewRecords
	cfg.Limits = querytest.Within(ledger.Limits{RetainSums: 200 * time.Minute}).Limits
	run(t, cfg, func(t *testing.T, c center) {
		c.tell(c.story())
		answer, err := c.Sums(t.Context(), query.SumsQuery{Step: query.PerWindow})
		if h := c.horizon(); err != nil || h.Sums.Before(at(90)) {
			t.Fatalf("%+v has not expired: %v", h, err)
		}
		counts := querytest.Cells(answer)
		for i, w := range c.windows(0, storyMinutes) {
			if i < 60 && w.State != ledger.Expired || i >= 92 && w.State == ledger.Expired || counts[querytest.Cell{Window: w.Start.Unix()}] != w.Spans {
				t.Errorf("window %d is %+v", i, w)
			}
		}
	})
}

// The last windows of r1 are in no block, as it fell silent before their ten minutes were over.
func TestASilentRegionsModelsDoNotWaitForBlocksOfDetails(t *testing.T) {
	run(t, querytest.Within(ledger.Limits{RetainModels: time.Hour, RetainDetails: day}), func(t *testing.T, c center) {
		c.Deliver("r1", c.window(0, 0))
		c.Deliver("r1", c.window(1, 1))
		time.Sleep(3 * time.Hour)
		c.Deliver("r2", c.window(179, 179))
		time.Sleep(time.Minute)
		r := c.Ledger.Cached().Region("r1")
		if gaps := r.DetailGaps(at(0), at(2)); len(r.Holding(at(0), at(2))) > 0 || len(gaps) != 1 || gaps[0].State != ledger.Expired {
			t.Errorf("it has %d models, and the gaps %v", len(r.Holding(at(0), at(2))), gaps)
		}
	})
}
