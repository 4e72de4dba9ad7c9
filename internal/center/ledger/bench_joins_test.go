package ledger_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

var (
	joinRegions = flag.Int("joins.regions", 2, "the regions of BenchmarkJoins")
	joinMinutes = flag.Int("joins.minutes", 3, "its windows")
)

func joinsFile(region, minute int, kind string) string {
	return filepath.Join(*modelDir, fmt.Sprintf("joins-%v-%d-of-%d-%d.%s", *spanRate, region, *joinRegions, minute, kind))
}

// fitForJoins stores a region's models and span indexes, unless an earlier run has. One span in 5,000 comes 1 to 14 windows late.
func fitForJoins(g *workload.Generator, region int) error {
	if _, err := os.Stat(joinsFile(region, *joinMinutes-1, "reserve")); err == nil {
		return nil
	}
	cfg, late := model.Config{MemoryBytes: 4 << 30, CrossRegion: true, Withhold: true}, map[int][]querytest.Trace{}
	for minute, f := 0, model.NewFitter(cfg); minute < *joinMinutes; minute, f = minute+1, f.Next() {
		for _, t := range late[minute] {
			f.AddTrace(t.ID, t.Spans)
		}
		for t := range g.Traces(region, minuteAt(minute), minuteAt(minute+1)) {
			timely := slices.DeleteFunc(t.Spans, func(s span.Span) bool {
				due := minute + 1 + int(s.ID/5000%14)
				if s.Attrs = nil; s.ID%5000 == 1 {
					late[due] = append(late[due], querytest.Trace{ID: t.ID, Spans: []span.Span{s}})
				}
				return s.ID%5000 == 1
			})
			f.AddTrace(t.ID, timely)
		}
		for _, body := range profiles() {
			if err := f.AddProfile(body, minuteAt(minute).UnixNano()); err != nil {
				return err
			}
		}
		file, spanIndex, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
		if err == nil {
			err = os.WriteFile(joinsFile(region, minute, "model"), file, 0o644)
		}
		if err == nil {
			err = os.WriteFile(joinsFile(region, minute, "reserve"), spanIndex, 0o644)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// countingDisk counts the bytes that are read.
type countingDisk struct {
	vfs.FS
	read atomic.Int64
}

type countingFile struct {
	vfs.File
	disk *countingDisk
}

func (d *countingDisk) Open(name string) (vfs.File, error) {
	f, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return countingFile{f, d}, nil
}

func (f countingFile) ReadAt(b []byte, offset int64) (int, error) {
	f.disk.read.Add(int64(len(b)))
	return f.File.ReadAt(b, offset)
}

func cpuSeconds() float64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
}

// BenchmarkJoins reports what the last minute costs the center for each region. It needs -models, and takes -rate.
// It leaves each minute's files there, for BenchmarkReplayedHour.
// Applying a model and taking its answers each include the steps of joins that follow.
func BenchmarkJoins(b *testing.B) {
	if *modelDir == "" {
		b.Skip("give -models")
	}
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	var fitting errgroup.Group
	fitting.SetLimit(2)
	for region := range *joinRegions {
		fitting.Go(func() error { return fitForJoins(generator(), region) })
	}
	check(fitting.Wait())

	disk := &countingDisk{FS: vfs.OS(b.TempDir())}
	c := querytest.OnDisk(b, disk, ledger.Config{})
	measure := func(what string, fn func()) {
		cpu, read, n := cpuSeconds(), disk.read.Load(), float64(*joinRegions)
		pprof.Do(b.Context(), pprof.Labels("stage", what), func(context.Context) { fn() })
		check(c.Ledger.AwaitJoins(b.Context()))
		b.ReportMetric((cpuSeconds()-cpu)/n, what+"-CPU-s")
		b.ReportMetric(float64(disk.read.Load()-read)/1e6/n, what+"-MB-read")
	}
	for minute := range *joinMinutes {
		replies := make([]*link.Reply, *joinRegions)
		measure("apply", func() {
			for region := range replies {
				file, err := os.ReadFile(joinsFile(region, minute, "model"))
				check(err)
				c.Deliver(fmt.Sprint("r", region), spool.Window{Start: minuteAt(minute), Model: file, SpanIndex: []byte{1}})
			}
		})
		measure("search", func() {
			for region := range replies {
				replies[region] = searchSpanIndexes(b, c.Ledger, region, minuteAt(0), func(minute int) []byte {
					file, err := os.ReadFile(joinsFile(region, minute, "reserve"))
					check(err)
					return file
				})
			}
		})
		measure("answers", func() {
			for region, reply := range replies {
				check(c.Ledger.Reply(b.Context(), fmt.Sprint("r", region), reply))
			}
		})
	}
	rec := c.Ledger.Cached().Region("r0").Records[0]
	for name, bytes := range map[string]int64{
		"model": rec.LinkBytes, "guide": rec.Model.Bytes - rec.LinkBytes, "sums": rec.Sums.Bytes - rec.Sums.Callees - rec.Sums.Callers,
		"ends": rec.Sums.Callees + rec.Sums.Callers + rec.Answers.Bytes, "anchors": rec.Anchors.Bytes,
	} {
		b.ReportMetric(float64(bytes)/1e6, name+"-MB")
	}
	check(saveMinutes(b.Context(), c.Ledger))
	pprof.Do(b.Context(), pprof.Labels("stage", "traces"), func(context.Context) { timeSearches(b, c) })
}

// timeSearches asks for 20 traces of each of some services, one after another.
func timeSearches(b *testing.B, c *querytest.Center) {
	services, err := c.Sums(b.Context(), query.SumsQuery{By: query.ByService, CountsOnly: true})
	var took []time.Duration
	for i := 0; err == nil && i < len(services.Series); i += 50 {
		began := time.Now()
		_, err = c.Search(b.Context(), query.TraceQuery{Filter: query.Filter{Service: services.Series[i].Service}})
		took = append(took, time.Since(began))
	}
	if slices.Sort(took); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "traces-median-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1e3, "traces-worst-ms")
}

// searchSpanIndexes does a region's next round.
func searchSpanIndexes(b testing.TB, l *ledger.Ledger, region int, first time.Time, spanIndexOf func(minute int) []byte) *link.Reply {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	name := fmt.Sprint("r", region)
	round, err := l.Round(b.Context(), name)
	check(err)
	reply := &link.Reply{From: round.From, To: round.To}
	for _, window := range round.SpanIndexes {
		var asks []stitch.Ask
		for asker, start := range round.Asked(window, time.Minute) {
			ask, err := l.Ask(b.Context(), asker, start, true)
			check(err)
			asks = append(asks, ask)
		}
		file := spanIndexOf(int(window.Sub(first) / time.Minute))
		spanIndex, err := model.OpenSpanIndex(int64(len(file)), func(offset, n int64) ([]byte, error) { return file[offset : offset+n], nil })
		check(err)
		anchors, err := spanIndex.Answer(asks...)
		check(err)
		reply.Answers = append(reply.Answers, link.Answer{Window: window, ModelHash: l.Cached().Region(name).Record(window).ModelHash, Anchors: anchors})
	}
	return reply
}
