package ledger_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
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
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// storyMinutes is the length of story, and fewRecords has room for a fifth of its records.
const storyMinutes = 292

var fewRecords = ledger.Config{RecordBytes: 56 << 10, Limits: querytest.Within(ledger.Limits{RetainSums: 9000 * time.Hour}).Limits}

var stories struct {
	sync.Once
	parcels []link.SentWindow
}

// story returns a region's windows with late and early spans, calls that seals cut, idle and lost windows, marks, a dropped key and a rebuild.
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
	got := c.history(to)
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || got[i] != want[i] {
			c.t.Fatalf("from line %d, the history is\n%s\nand not\n%s", i, got[i:min(i+3, len(got))], want[i:min(i+3, len(want))])
		}
	}
}

func (c center) merged() []*ledger.Record {
	return slices.DeleteFunc(slices.Clone(c.Ledger.Cached().Region("r1").Records), func(rec *ledger.Record) bool { return rec.Merged == nil })
}

// A12.
func TestHistoryOutlivesTheRecordsOfItsWindows(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, whole center) {
		parcels, tight := whole.story(), fewRecords
		tight.RecordBytes = 16 << 10 // so that merged records are merged again
		centers := []center{whole}
		for _, cfg := range []ledger.Config{fewRecords, tight} {
			disk := vfs.NewMem()
			centers = append(centers, center{querytest.OnDisk(t, disk, cfg), disk, t})
		}
		var telling sync.WaitGroup
		for _, c := range centers {
			telling.Go(func() { c.tell(parcels) })
		}
		telling.Wait()
		want := whole.history(storyMinutes)
		for _, c := range centers[1:] {
			c.send(parcels[30:33]...) // a region that was restored delivers them again
			c.expectHistory(storyMinutes, want)
			if !c.Ledger.Cached().Settled() || len(c.Disk.Files()) > len(whole.Disk.Files())*2/3 {
				t.Errorf("it has %d files, against %d, or the keeper has work left", len(c.Disk.Files()), len(whole.Disk.Files()))
			}
		}
		if once, again := len(centers[1].merged()), len(centers[2].merged()); again == 0 || again >= once {
			t.Errorf("%d merged records became %d", once, again)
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

func TestMergedRecordsAreRecoveredFromTheirFiles(t *testing.T) {
	run(t, fewRecords, func(t *testing.T, c center) {
		parcels := c.story()
		c.tell(parcels[:len(parcels)-1])
		merged := c.merged()
		end := merged[len(merged)-1].End
		safe := int(ledger.Floor(end.Add(-20*time.Minute), time.Hour).Sub(at(0)) / time.Minute) // calls near the end cannot be joined again
		want := c.history(safe)
		for range 2 {
			c.Stop()
			c = c.withoutEtcd(fewRecords)
			c.tell(parcels[len(parcels)-8 : len(parcels)-1])
			c.expectHistory(safe, want)
			if r := c.region(); r.Epoch != 2 || len(r.Conflicts) > 0 {
				t.Errorf("the chain broke: %+v", r)
			}
			calls, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: end, To: end.Add(time.Minute)}, Table: sums.Callers})
			if err != nil || !strings.Contains(fmt.Sprint(calls.Incomplete), "keys of windows that old") {
				t.Errorf("the call across the last merged record's end has no mark: %+v, %v", calls, err)
			}
		}
	})
}

func TestAMergedRecordThatIsLostShowsAsLostUntilItTurnsUp(t *testing.T) {
	run(t, fewRecords, func(t *testing.T, c center) {
		parcels := c.story()
		c.tell(parcels)
		rec := c.merged()[2]
		from, to := int(rec.Start.Sub(at(0))/time.Minute), int(rec.End.Sub(at(0))/time.Minute)
		want := c.windows(from, to)
		expect := func(state ledger.State) {
			t.Helper()
			time.Sleep(5 * time.Minute)
			if _, err := c.Sums(t.Context(), query.SumsQuery{Step: query.PerWindow}); err != nil {
				t.Fatal(err)
			}
			for i, w := range c.windows(from, to) {
				if w.State != state || state == ledger.Applied && w.Spans != want[i].Spans {
					t.Fatalf("%+v is not %s, or lacks spans of %+v", w, state, want[i])
				}
			}
		}
		putBack := take(t, c.Disk, rec.Sums.Name)
		expect(ledger.Lost)

		c.Stop()
		disk, etcd := c.Disk.Clone(), coord.NewMem(1)
		c = center{querytest.OnEtcd(t, disk, etcd, fewRecords), disk, t}
		c.tell(parcels[len(parcels)-8:])
		expect(ledger.Lost)

		c.Stop()
		putBack(disk)
		c = center{querytest.OnEtcd(t, disk, etcd, fewRecords), disk, t}
		expect(ledger.Applied)
	})
}

func copyFiles(t *testing.T, from, to *vfs.Mem) {
	for _, name := range from.Files() {
		if data, err := vfs.ReadFile(from, name); err != nil || vfs.WriteAtomic(to, name, data) != nil {
			t.Fatalf("cannot copy %s: %v", name, err)
		}
	}
}

// A node that was away during the merges still has the windows' own files.
func TestTheFilesOfMergedWindowsDoNotCountAgain(t *testing.T) {
	run(t, fewRecords, func(t *testing.T, c center) {
		parcels := c.story()
		c.tell(parcels[:119])
		old := c.Disk.Clone()
		c.tell(parcels[119:])
		want := c.history(100)
		c.Stop()
		copyFiles(t, old, c.Disk)
		c = c.withoutEtcd(fewRecords)
		c.tell(parcels[len(parcels)-8:])
		time.Sleep(time.Hour)
		c.expectHistory(100, want)
		if files, named := len(c.Disk.Files()), c.Store.Stats().Files; files != named {
			t.Errorf("%d files are on the disk, and %d named", files, named)
		}
	})
}

// L62: a backup of a running center has etcd's data from before a merge, and the files from after it.
func TestAMergeThatEtcdForgotIsFoundInItsFile(t *testing.T) { forgetMerges(t, 0) }

// L63.
func TestNoMergeCutsAcrossAFileThatCannotBeReadYet(t *testing.T) { forgetMerges(t, 10*time.Minute) }

func forgetMerges(t *testing.T, unreadable time.Duration) {
	tight := fewRecords
	tight.RecordBytes = 16 << 10
	for name, cfgs := range map[string][2]ledger.Config{"of single windows": {{}, fewRecords}, "of merged records": {fewRecords, tight}} {
		before, after := cfgs[0], cfgs[1]
		t.Run(name, func(t *testing.T) {
			run(t, before, func(t *testing.T, c center) {
				disk, etcd, backup := vfs.NewMem(), coord.NewMem(1), coord.NewMem(1)
				restart := func(etcd *coord.Mem, cfg ledger.Config) {
					c.Stop()
					c = center{querytest.OnEtcd(t, disk, etcd, cfg), disk, t}
				}
				restart(etcd, before)
				c.tell(c.story())
				want := c.history(storyMinutes)
				entries, err := etcd.Join(t.Context(), coord.Member{Name: "center"}).List(t.Context(), "")
				must(t, err)
				backup.Restore(entries)
				old := disk.Clone()
				for _, i := range []int{30, 80} { // the backup has all other files from before, too
					rec := c.Ledger.Cached().Region("r1").Record(at(i))
					if take(t, old, rec.Sums.Name); rec.Model.Name != "" {
						take(t, old, rec.Model.Name)
					}
				}
				restart(etcd, after)
				c.tell(nil)
				c.Stop()
				copyFiles(t, old, disk)
				newer, until := added(old.Files(), disk), time.Now().Add(unreadable)
				disk.SetFault(func(op vfs.Op, name string) error {
					if op == vfs.OpRead && time.Now().Before(until) && slices.Contains(newer, name) {
						return syscall.EIO
					}
					return nil
				})
				restart(backup, after)
				time.Sleep(time.Hour)
				c.tell(nil)
				c.expectHistory(storyMinutes, want)
			})
		})
	}
}

// L110: a node that was away during a merge has one of those windows, and the merged file comes later.
func TestAMergedFileCountsAfterOneOfItsWindowsDid(t *testing.T) {
	for name, atOnce := range map[string]bool{"in the recovery": true, "as a second model": false} {
		t.Run(name, func(t *testing.T) {
			run(t, fewRecords, func(t *testing.T, c center) {
				parcels := c.story()
				c.tell(parcels[:60])
				window := take(t, c.Disk.Clone(), c.Ledger.Cached().Region("r1").Record(at(40)).Sums.Name)
				c.tell(parcels[60:])
				want := c.windows(22, 100)
				c.Stop()
				merged := take(t, c.Disk, c.Ledger.Cached().Region("r1").Record(at(40)).Sums.Name)
				batches := [][]func(*vfs.Mem){nil, {window}, {merged}}
				if atOnce {
					batches = batches[1:]
				}
				etcd := coord.NewMem(1)
				for _, batch := range batches {
					for _, put := range batch {
						put(c.Disk)
					}
					c.Stop()
					c.Center = querytest.OnEtcd(t, c.Disk, etcd, fewRecords)
					c.tell(parcels[len(parcels)-8:])
				}
				for i, w := range c.windows(22, 100) {
					if w.State != ledger.Applied || w.Spans != want[i].Spans {
						t.Fatalf("%+v was %+v", w, want[i])
					}
				}
			})
		})
	}
}

// L111.
func TestTheRecordsOfLostWindowsExpireNoMergedHistory(t *testing.T) {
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

func TestMergedRecordsExpire(t *testing.T) {
	cfg := fewRecords
	cfg.Limits = querytest.Within(ledger.Limits{RetainSums: 200 * time.Minute}).Limits
	run(t, cfg, func(t *testing.T, c center) {
		c.tell(c.story())
		answer, err := c.Sums(t.Context(), query.SumsQuery{Step: query.PerWindow})
		if first := c.merged()[0]; err != nil || first.End.Before(at(92)) {
			t.Fatalf("%+v has not expired: %v", first, err)
		}
		counts := querytest.Cells(answer)
		for i, w := range c.windows(0, storyMinutes) {
			if i < 60 && w.State != ledger.Expired || i >= 92 && w.State == ledger.Expired || counts[querytest.Cell{Window: w.Start.Unix()}] != w.Spans {
				t.Errorf("window %d is %+v", i, w)
			}
		}
	})
}

func TestCallsAcrossTheLastMergedRecordAreRecovered(t *testing.T) {
	testenv.KnownBug(t, "L60", `calls are left of`)
	run(t, fewRecords, func(t *testing.T, c center) {
		parcels := c.story()[:210]
		calls := func() uint64 {
			answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{Service: "front"}, Table: sums.Calls, CalleeSide: true})
			if err != nil {
				t.Fatal(err)
			}
			return answer.Series[0].Points[0].Count
		}
		c.tell(parcels)
		want := calls()
		c = c.withoutEtcd(fewRecords)
		if c.tell(parcels[200:]); calls() != want {
			t.Errorf("%d calls are left of %d", calls(), want)
		}
	})
}

// L121: the copy of etcd's data ends within the windows of a merged file, and the region stays silent.
func TestAMergedFileCountsThoughItReachesPastTheLedger(t *testing.T) {
	const next = 40
	run(t, fewRecords, func(t *testing.T, c center) {
		r, parcels := c.recoverWith(fewRecords, nil), c.story()[:196]
		r.tell(parcels[:next-2])
		entries, err := r.etcd.Join(t.Context(), coord.Member{Name: "center"}).List(t.Context(), "")
		must(t, err)
		r.tell(parcels[next-2:])
		want := r.windows(22, 100)
		if rec := r.Ledger.Cached().Region("r1").Record(at(next - 1)); rec.Merged == nil || !rec.End.Equal(at(70)) {
			t.Fatalf("the copy ends in %+v", rec)
		}
		r.etcd = coord.NewMem(1)
		r.etcd.Restore(entries)
		r.turnUp(nil)
		for i, w := range r.windows(22, 100) {
			if w.State != ledger.Applied || w.Spans != want[i].Spans {
				t.Fatalf("%+v was %+v", w, want[i])
			}
		}
	})
}
