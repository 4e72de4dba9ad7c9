package edge

import (
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/memory"
	"tracefold/internal/edge/pace"
	"tracefold/internal/edge/position"
)

// loadMeter tells how near this node is to making its region push back.
type loadMeter struct {
	latest atomic.Pointer[position.Load]
	cpu    atomic.Uint64 // see leader.Report; a float64's bits

	// For the goroutine of measureLoad.
	samples []loadSample // of the last window, so that a seal always counts once
	logged  time.Time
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

// logCosts says now and then what the node has told its leader, while that may cost the region detail or limit it.
func (m *loadMeter) logCosts(r pace.Report, last *position.Position, now time.Time) {
	const every = 15 * time.Second
	if last == nil || last.Limit == 0 && !r.Overloaded || r.Whole == 0 || now.Sub(m.logged) < every {
		return
	}
	m.logged = now
	p, part := r.Parts, func(x float64) float64 { return math.Round(x*100) / 100 }
	slog.Info("Measured what the region's load costs this node", "spans_per_second", int(p.Rate), "whole_share", part(last.WholeShare()),
		"need_whole", part(p.Rate*r.Whole), "need_counted", part(p.Rate*r.Counted), "need_memory", part(p.Rate*r.Memory),
		"intake", part(p.Intake), "read", part(p.Read), "waited", part(p.Waited), "fit", part(p.Fit), "merge", part(p.Merge),
		"count", part(p.Count), "merge_counted", part(p.MergeCounted), "granted", part(p.Granted), "occupied", part(p.Occupied),
		"backlog", r.Backlog.Round(time.Second), "lag", r.Lag.Round(time.Second), "room", r.Room, "lagged", r.Lagged, "overloaded", r.Overloaded)
}

// measureLoad is called every second.
func (e *Edge) measureLoad() {
	sample := loadSample{time.Now(), background.Processor{}.Used(), e.env.Memory.Filled(memory.Windows)}
	cpu, held := e.meter.add(sample, max(e.schedule.Window, time.Minute), e.env.Cores)
	e.meter.cpu.Store(math.Float64bits(cpu))
	load, shards := position.Load{Node: e.env.Config.Name}, e.shards.Progress()
	e.meter.logCosts(shards.Pace, e.view.Current().Last(), sample.at)
	for _, r := range []struct {
		name string
		part float64
	}{{"cpu", cpu}, {"shard", shards.Busy}, {"memory", held}} {
		loadGauge.WithLabelValues(r.name).Set(r.part)
		if percent := int(math.Round(100 * min(r.part, 1))); percent >= load.Percent {
			load.Percent, load.Of = percent, r.name
		}
	}
	e.meter.latest.Store(&load)
}
