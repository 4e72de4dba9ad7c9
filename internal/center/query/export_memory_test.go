package query_test

import (
	"fmt"
	"hash/fnv"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

// exportDigest is a number of spans, and a hash of all that they show.
type exportDigest struct{ spans, hash uint64 }

// digestExport calls between after each trace, with the number of those before it.
func digestExport(t *testing.T, e *query.Engine, f query.Filter, between func(traces int)) (d exportDigest) {
	traces, hash := 0, fnv.New64()
	err := e.Export(t.Context(), query.TraceQuery{Filter: f}, func(query.Coverage) {}, func(trace *regen.Trace) error {
		for _, s := range trace.Spans {
			d.spans++
			fmt.Fprintln(hash, trace.ID, s.Op.Service, s.Op.Name, s.ID, s.Parent, s.Start, s.End)
			for _, a := range s.Attrs {
				d.hash = d.hash*31 + a.Hash
			}
		}
		between(traces)
		traces++
		return nil
	})
	if d.hash += hash.Sum64(); err != nil || d.spans == 0 {
		t.Fatalf("%d spans, %v", d.spans, err)
	}
	return d
}

func heapInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for sync.Pool
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// D96
func TestAnExportAmongManyRegionsKeepsToItsMemory(t *testing.T) {
	testenv.Long(t)
	synctest.Test(t, exportAmongManyRegions)
}

func exportAmongManyRegions(t *testing.T) {
	const regions = 12
	cfg, c := model.Config{CrossRegion: true}, querytest.New(t, ledger.Config{})
	fitters := make([]*model.Fitter, regions)
	for i := range fitters {
		fitters[i] = model.NewFitter(cfg)
	}
	for trace := range workload.New(workload.Config{Seed: 96, SpansPerSecond: 200, Regions: regions, Services: 100}).Traces(workload.AllRegions, at(0), at(0).Add(40*time.Second)) {
		var parts [regions][]span.Span
		for i, s := range trace.Spans {
			parts[trace.Regions[i]] = append(parts[trace.Regions[i]], s)
		}
		for region, spans := range parts {
			if len(spans) > 0 {
				fitters[region].AddTrace(trace.ID, spans)
			}
		}
	}
	for region, f := range fitters {
		file, _, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		c.Deliver(fmt.Sprint("r", region), spool.Window{Start: at(0), Model: file})
	}
	time.Sleep(time.Minute) // so that the joins have ended, and take no memory

	export := func(memory int64) (d exportDigest, most int64) {
		d = digestExport(t, query.New(c.Ledger, c.Store, query.Limits{MemoryBytes: memory}), query.Filter{From: at(0), To: at(1)}, func(traces int) {
			if traces%1000 == 0 {
				most = max(most, heapInUse())
			}
		})
		return d, most - heapInUse()
	}
	want, ample := export(1 << 30)
	got, tight := export(1 << 20)
	if got != want {
		t.Errorf("with little memory the export is %+v, and with much it is %+v", got, want)
	}
	if t.Logf("%d and %d KiB", tight>>10, ample>>10); tight > ample*4/5 {
		t.Errorf("it took %d KiB with little memory, and %d with much", tight>>10, ample>>10)
	}
}

func TestAnExportHoldsNoWholeFileOfAnchors(t *testing.T) {
	windows := lateCallees(t, 10)[0]
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		c := querytest.OnDisk(t, disk, ledger.Config{})
		for _, w := range windows {
			c.Deliver("r0", w)
			answerRounds(t, c, "r0", windows)
		}
		anchors, err := c.AnchorsForExport(t.Context(), "r0", c.Ledger.Cached().Region("r0").Records[0])
		if err != nil {
			t.Fatal(err)
		}
		disk.SetFault(func(vfs.Op, string) error { return syscall.EIO })
		if all, _, err := anchors.Numbered(); err == nil {
			t.Errorf("it has all %d anchors in memory before it needs any", len(all))
		}
	})
}
