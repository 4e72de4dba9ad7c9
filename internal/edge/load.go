package edge

import (
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"tracefold/internal/base/memory"
	"tracefold/internal/edge/position"
)

// loadMeter tells how near this node is to making its region push back.
type loadMeter struct {
	latest atomic.Pointer[position.Load]

	// For the goroutine of measureLoad.
	samples []loadSample // of the last window, so that a seal always counts once
}

type loadSample struct {
	at     time.Time
	cpu    time.Duration // so far
	memory float64       // the part of its room that the open windows had
}

func (m *loadMeter) load() position.Load {
	if l := m.latest.Load(); l != nil {
		return *l
	}
	return position.Load{}
}

// add returns the part of a node's cores that it used over a window, and the most of its memory.
// A short life counts as a whole window, as it begins with a replay.
func (m *loadMeter) add(s loadSample, window time.Duration, cores float64) (cpu, memory float64) {
	m.samples = append(m.samples, s)
	for len(m.samples) > 2 && s.at.Sub(m.samples[1].at) >= window {
		m.samples = m.samples[1:]
	}
	for _, s := range m.samples {
		memory = max(memory, s.memory)
	}
	if first := m.samples[0]; cores > 0 {
		cpu = (s.cpu - first.cpu).Seconds() / max(s.at.Sub(first.at), window).Seconds() / cores
	}
	return cpu, memory
}

// measureLoad is called every second.
func (e *Edge) measureLoad() {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // fails only for other arguments
	sample := loadSample{time.Now(), time.Duration(used.Utime.Nano() + used.Stime.Nano()), e.env.Memory.Filled(memory.Windows)}
	cpu, held := e.meter.add(sample, max(e.schedule.Window, time.Minute), e.env.Cores)
	load := position.Load{Node: e.env.Config.Name}
	for _, r := range []struct {
		name string
		part float64
	}{{"cpu", cpu}, {"shard", e.shards.Progress().Busy}, {"memory", held}} {
		loadGauge.WithLabelValues(r.name).Set(r.part)
		if percent := int(math.Round(100 * min(r.part, 1))); percent >= load.Percent {
			load.Percent, load.Of = percent, r.name
		}
	}
	e.meter.latest.Store(&load)
}
