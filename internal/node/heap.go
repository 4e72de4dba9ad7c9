package node

import (
	"context"
	"log/slog"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/memory"
)

// tuneHeap fits the Go heap to a node's memory, until ctx ends. It leaves alone
// what GOMEMLIMIT or GOGC have set.
func tuneHeap(ctx context.Context, bytes int64) {
	// Only for the low part of the heap, which Go fills first: a huge page stays
	// resident when Go has given back part of it, and the limit does not count that.
	useHugePages(min(bytes/8*5, 8<<30))
	if os.Getenv("GOMEMLIMIT") == "" {
		limit := bytes / 8 * 7 // the rest is for what Go does not count
		debug.SetMemoryLimit(limit)
		go restrainCollector(ctx, limit)
	}
	if os.Getenv("GOGC") == "" {
		go holdHeapSteady(ctx)
	}
}

// restrainCollector keeps the collector from starving the work that would free memory, until ctx ends.
//
// When nearly all of the limit is live, Go collects without a pause and gains nothing. It means to stop at half of the CPU, but it counts
// that in processors, of which a node has more than cores, and its workers outrank a commit's. So this does what Go's own bound is for.
func restrainCollector(ctx context.Context, limit int64) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	warn := rate.Sometimes{Interval: 10 * time.Minute}
	for set := limit; clock.Sleep(ctx, time.Second); {
		metrics.Read(sample)
		value := func(i int) int64 { return int64(sample[i].Value.Uint64()) }
		want := limitFor(limit, value(0)+value(1)-value(2)-value(3)-value(4))
		if want > limit {
			warn.Do(func() {
				slog.Warn("Nearly all of this node's memory is in use, so it may pass memory_bytes until some is freed", "live_bytes", value(0))
			})
		}
		if want != set {
			set = want
			debug.SetMemoryLimit(set)
		}
	}
}

// limitFor returns a limit that leaves some room for garbage above what no collection can free.
func limitFor(limit, kept int64) int64 { return max(limit, kept+limit/10) }

// holdHeapSteady gives the heap as much room as the most that was live in recent collections, not in
// the last one, from 256 MiB up to 1 GiB. What is live swings with each window, and Go would give
// memory back to the system only to fault it in again within a minute.
// A collection costs by what has pointers, so a heap with many of those gets eight times their size, if it has had that much live.
func holdHeapSteady(ctx context.Context) {
	const remember = 150 // seconds
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	var recent [remember]uint64
	for second, percent := 0, 100; clock.Sleep(ctx, time.Second); second++ {
		metrics.Read(sample)
		live := max(sample[0].Value.Uint64(), 1)
		recent[second%remember] = live
		most := slices.Max(recent[:])
		goal := most + max(min(3*most, 256<<20), min(most, max(1<<30, 8*sample[1].Value.Uint64())))
		if want := int(100*goal/live) - 100; want != percent {
			percent = want
			debug.SetGCPercent(percent)
		}
	}
}

// measureHeap tells a budget what each collection found live, goroutines' stacks included, until ctx ends.
func measureHeap(ctx context.Context, budget *memory.Budget) {
	sample := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for cycles := uint64(0); clock.Sleep(ctx, time.Second); {
		if metrics.Read(sample); sample[0].Value.Uint64() != cycles {
			cycles = sample[0].Value.Uint64()
			budget.Measure(int64(sample[1].Value.Uint64() + sample[2].Value.Uint64()))
		}
	}
}
