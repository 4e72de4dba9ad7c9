package fidelity

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/google/pprof/profile"
	"github.com/zeebo/xxh3"

	"tracefold/internal/model/stacks"
)

const (
	gatedFunction = 0.005 // the share of a service from which a function is gated
	gatedService  = 0.01  // the share of a region's CPU from which whole stacks are gated
)

// Stacks counts the profiles of one service in one window. The zero value is empty.
type Stacks struct {
	samples, nanos int64
	functions      map[string]*function
	stacks         map[uint64]int64
}

type function struct {
	self, total int64
	hash        uint64
	lastSample  *profile.Sample // that counted toward total
}

// timeColumns finds a profile's columns of time (CPU, or else wall) and of
// counts. time is -1 if there are only counts, and count if there are none.
func timeColumns(p *profile.Profile) (time, count int) {
	find := func(prefix, unit string) int {
		return slices.IndexFunc(p.SampleType, func(t *profile.ValueType) bool { return strings.HasPrefix(t.Type, prefix) && t.Unit == unit })
	}
	if time = find("cpu", "nanoseconds"); time < 0 {
		time = find("wall", "nanoseconds")
	}
	if count = find("sample", "count"); count < 0 {
		count = find("cpu", "count")
	}
	return time, count
}

// Add counts a profile. Frames are named as the model names them.
func (s *Stacks) Add(p *profile.Profile) error {
	time, count := timeColumns(p)
	if count < 0 {
		return fmt.Errorf("the profile has no count of CPU or wall samples")
	}
	if err := p.RemoveUninteresting(); err != nil {
		return fmt.Errorf("drop the profile's frames: %w", err)
	}
	scale := int64(1)
	if time < 0 {
		time, scale = count, p.Period
		if scale <= 0 {
			scale = 10e6
		}
	}
	if s.functions == nil {
		s.functions, s.stacks = map[string]*function{}, map[uint64]int64{}
	}
	frames := map[*profile.Location][]*function{}
	for _, l := range p.Location {
		frames[l] = s.framesOf(l)
	}
	for _, sample := range p.Sample {
		nanos := sample.Value[time] * scale
		s.samples += sample.Value[count]
		s.nanos += nanos
		var hash uint64
		for i, l := range sample.Location {
			for j, f := range frames[l] {
				if i+j == 0 {
					f.self += nanos
				}
				if f.lastSample != sample {
					f.total += nanos
					f.lastSample = sample
				}
				hash = mix(hash ^ f.hash)
			}
		}
		s.stacks[hash] += nanos
	}
	for _, fs := range frames {
		for _, f := range fs {
			f.lastSample = nil
		}
	}
	return nil
}

func (s *Stacks) framesOf(l *profile.Location) (frames []*function) {
	var names []string
	for _, line := range l.Line {
		if f := line.Function; f != nil && f.Name != "" {
			names = append(names, stacks.PlacedName(f.Name, f.Filename, f.StartLine))
		} else if f != nil && f.SystemName != "" {
			names = append(names, stacks.PlacedName(f.SystemName, f.Filename, f.StartLine))
		}
	}
	if m := l.Mapping; names == nil && m != nil {
		names = append(names, stacks.AddressName(l.Address, m.File, m.Start, m.Offset))
	} else if names == nil {
		names = append(names, stacks.AddressName(l.Address, "", 0, 0))
	}
	for _, name := range names {
		name = stacks.CountedAs(name)
		if s.functions[name] == nil {
			s.functions[name] = &function{hash: xxh3.HashString(name)}
		}
		frames = append(frames, s.functions[name])
	}
	return frames
}

// ProfileScore gathers the profile gates over services and windows. The zero
// value is empty. Add is safe for concurrent use.
type ProfileScore struct {
	mu     sync.Mutex
	series []profileSeries
}

type profileSeries struct {
	group, service       string
	nanos, samples       float64
	offNanos, offSamples float64
	function             figure
	overlap              float64
}

// Add compares one service's profiles. Services of one group, such as a
// region's window, share its CPU. Each profile in got stands for scale real ones.
func (ps *ProfileScore) Add(group, service string, want, got *Stacks, scale float64) {
	r := profileSeries{group: group, service: service, nanos: float64(want.nanos), samples: float64(want.samples)}
	r.offNanos = math.Abs(r.nanos - scale*float64(got.nanos))
	r.offSamples = math.Abs(r.samples - scale*float64(got.samples))
	share := func(s *Stacks, nanos int64) float64 { return float64(nanos) / float64(max(s.nanos, 1)) }
	for name := range union(want.functions, got.functions) {
		var w, g function
		if f := want.functions[name]; f != nil {
			w = *f
		}
		if f := got.functions[name]; f != nil {
			g = *f
		}
		if name != stacks.Pruned && max(share(want, w.total), share(got, g.total)) > gatedFunction {
			off := max(math.Abs(share(want, w.total)-share(got, g.total)), math.Abs(share(want, w.self)-share(got, g.self)))
			r.function.raise(off, func() string { return fmt.Sprintf("%s %s %q", group, service, name) })
		}
	}
	for hash, nanos := range want.stacks {
		r.overlap += min(share(want, nanos), share(got, got.stacks[hash]))
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.series = append(ps.series, r)
}

func (out figures) profiles(ps *ProfileScore, flagged map[string]float64) {
	if ps == nil || len(ps.series) == 0 {
		return
	}
	var sum profileSeries
	groups := map[string]float64{}
	for _, r := range ps.series {
		groups[r.group] += r.nanos
		sum.nanos += r.nanos
		sum.samples += r.samples
		sum.offNanos += r.offNanos
		sum.offSamples += r.offSamples
	}
	var totals, function, apart figure
	for _, r := range ps.series {
		where := func() string { return r.group + " " + r.service }
		totals.raise(r.offNanos+r.offSamples, where)
		if _, skip := flagged[r.service]; skip {
			continue
		}
		function.raise(r.function.value, func() string { return r.function.worst })
		out[profileFunctions] = function
		if r.nanos > 0 && r.nanos >= gatedService*groups[r.group] {
			apart.raise(math.Round(1e9*(1-r.overlap))/1e9, where)
			out[profileOverlap] = figure{1 - apart.value, apart.worst}
		}
	}
	out[profileTotals] = figure{max(sum.offNanos/max(sum.nanos, 1), sum.offSamples/max(sum.samples, 1)), totals.worst}
}
