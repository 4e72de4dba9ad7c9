package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/memory"
)

// tuneHeap fits the Go heap to a node's memory, until ctx ends. It leaves alone
// what GOMEMLIMIT or GOGC have set.
func tuneHeap(ctx context.Context, bytes int64) {
	// Only for the low part of the heap, which Go fills first: a huge page stays
	// resident when Go has given back part of it, and the limit does not count that.
	useHugePages(min(bytes/8*5, 4<<30))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(bytes / 8 * 7) // the rest is for what Go does not count
	}
	if os.Getenv("GOGC") == "" {
		go holdHeapSteady(ctx)
	}
}

// holdHeapSteady gives the heap as much room as the most that was live in recent collections, not in
// the last one, from 256 MiB up to 1 GiB. What is live swings with each window, and Go would give
// memory back to the system only to fault it in again within a minute.
// A collection costs by what has pointers, so a heap with more than that of them gets as much room.
func holdHeapSteady(ctx context.Context) {
	const remember = 150 // seconds
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	var recent [remember]uint64
	for second, percent := 0, 100; clock.Sleep(ctx, time.Second); second++ {
		metrics.Read(sample)
		live := max(sample[0].Value.Uint64(), 1)
		recent[second%remember] = live
		most := slices.Max(recent[:])
		goal := most + max(min(3*most, 256<<20), min(most, max(1<<30, sample[1].Value.Uint64())))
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
