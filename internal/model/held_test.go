package model_test

import (
	"runtime"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/tools/workload"
)

// W401: the center's cache goes by what a model says that it holds.
func TestAModelCountsTheMemoryOfItsValues(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Fleet), 2)
	m, file := finish(t, model.Config{}, model.Budget{}, parts...)
	queryIndex, err := m.QueryIndex()
	if err != nil {
		t.Fatal(err)
	}
	m = stored(t, slices.Concat(file, queryIndex))
	services, err := m.Named("")
	for i := 0; i < len(services) && err == nil; i++ {
		_, err = services[i].Values()
	}
	if err != nil {
		t.Fatal(err)
	}
	heap := func() int64 {
		var stats runtime.MemStats
		for range 3 { // pools keep their contents through two
			runtime.GC()
		}
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	counted, before := m.SpareBytes(), heap()
	m.DropSpare()
	if held := before - heap(); counted < held*2/3 || counted > 3*held {
		t.Errorf("the values hold %d bytes, and count as %d", held, counted)
	}
	runtime.KeepAlive(m)
}
