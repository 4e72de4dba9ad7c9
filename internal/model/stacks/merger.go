package stacks

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/google/pprof/profile"
)

// Merger adds up series from any models, windows and services. Give it series
// of one Type only. It is not safe for concurrent use.
type Merger struct {
	groups     map[group]*sum
	typ        string
	titledWith []*Merger // see ShareTitles
}

// group is series whose stacks may be mixed. Keeping periods apart keeps each
// stack's count of samples exact.
type group struct {
	service, version string
	period           uint64 // 0 if it is no whole number of nanoseconds
	has              Part
	part             int // the next is begun when a total would pass Full
}

// NewMerger returns an empty merger.
func NewMerger() *Merger { return &Merger{groups: map[group]*sum{}, typ: CPU} }

// Add adds a series of a service. It does not change s.
func (m *Merger) Add(service string, s *Series) {
	g := group{service: service, version: s.Version, has: s.Part}
	if s.Samples > 0 && s.Nanos%s.Samples == 0 {
		g.period = s.Nanos / s.Samples
	}
	m.typ = s.Type
	more := total{s.Nanos, s.Samples}
	for m.groups[g] != nil && !m.groups[g].holds(more) {
		g.part++
	}
	switch to := m.groups[g]; {
	case to == nil:
		m.groups[g] = &sum{series: s, length: sampleLength(more)}
	case s.Part != Both || to.length.takes(more):
		to.add(s)
	default:
		for _, part := range s.apart() {
			m.Add(service, part)
		}
		return
	}
	m.groups[g].take(more)
}

// sum is a series, or else a builder that has it and others.
type sum struct {
	total
	length  sampleLength
	series  *Series
	builder *builder
}

func (m *sum) add(s *Series) {
	if m.builder == nil {
		m.builder = newBuilder()
		m.builder.add(m.series)
		m.series = &Series{Key: m.series.Key}
	}
	m.builder.add(s)
}

func (m *sum) result() *Series {
	if m.builder != nil {
		m.builder.series(m.series)
		m.builder.release()
		m.builder = nil
	}
	return m.series
}

func (m *Merger) each(fn func(group, *Series)) {
	for _, g := range slices.SortedFunc(maps.Keys(m.groups), func(a, b group) int {
		return cmp.Or(cmp.Compare(a.service, b.service), cmp.Compare(a.version, b.version), cmp.Compare(a.period, b.period), cmp.Compare(a.has, b.has), a.part-b.part)
	}) {
		fn(g, m.groups[g].result())
	}
}

// Sums calls fn with a few series that add up to all that was added, so that
// other mergers can start from them. Their Window means nothing.
func (m *Merger) Sums(fn func(service string, s *Series)) {
	m.each(func(g group, s *Series) { fn(g.service, s) })
}

// Bytes is about the memory that s takes.
func (s *Series) Bytes() int64 { return int64(200 + 24*len(s.nodes) + 100*len(s.names)) }

// Stack is one stack of a merged profile.
type Stack struct {
	Service, Version string
	Frames           []string // from the root; see Pruned
	Samples, Nanos   uint64
}

// Stacks calls fn for each stack. Frames is valid only during the call, and may
// repeat in a later one.
func (m *Merger) Stacks(fn func(Stack)) { m.stacks(m.functions().title, fn) }

func (m *Merger) stacks(title func(symbol string) string, fn func(Stack)) {
	var frames, names []string
	m.each(func(g group, s *Series) {
		s, names = s.WithoutOperations(), names[:0]
		for _, symbol := range s.names {
			names = append(names, title(symbol))
		}
		var nanos, samples uint64 // given out so far
		emit := func(n uint64) {
			nanos += n
			upTo := s.samplesIn(nanos)
			if s.Part == SamplesOnly {
				n = 0
			}
			fn(Stack{Service: g.service, Version: g.version, Frames: frames, Samples: upTo - samples, Nanos: n})
			samples = upTo
		}
		pieces := s.assign()
		slices.SortStableFunc(pieces, func(a, b piece) int { return cmp.Compare(a.node, b.node) })
		for i, n := range s.nodes {
			frames = frames[:max(n.depth, 1)-1]
			if i > 0 {
				frames = append(frames, names[n.fn])
			}
			if n.self > 0 || s.Nanos == 0 && samples < s.Samples {
				emit(n.self)
			}
			for ; len(pieces) > 0 && int(pieces[0].node) == i; pieces = pieces[1:] {
				frames = pieces[0].appendFrames(frames[:n.depth], names)
				emit(pieces[0].nanos)
			}
		}
	})
}

func (p piece) appendFrames(frames, names []string) []string {
	frames = append(frames, Pruned)
	for _, fn := range p.middle {
		frames = append(frames, names[fn])
	}
	if p.leaf < 0 {
		if len(p.middle) == 0 {
			return frames
		}
		return append(frames, Pruned) // a forgotten function was the leaf
	}
	return append(frames, names[p.leaf])
}

// Function is one function's time, in nanoseconds.
type Function struct {
	Name        string
	Self, Total uint64
}

// Functions returns every function that was kept, most self time first.
func (m *Merger) Functions() []Function {
	byName, title := map[string]Function{}, m.functions().title
	m.each(func(_ group, s *Series) {
		if s.Part == SamplesOnly {
			return
		}
		s = s.WithoutOperations().renamed(func(symbol string) string {
			if isOverlap(symbol) {
				return overlapMark
			}
			return title(symbol)
		})
		for fn, t := range s.weigh().timesUnder(math.MaxUint64) {
			name := s.names[fn]
			byName[name] = Function{name, byName[name].Self + t.self, byName[name].Total + t.total}
		}
	})
	delete(byName, overlapMark)
	return slices.SortedFunc(maps.Values(byName), func(a, b Function) int {
		return cmp.Or(cmp.Compare(b.Self, a.Self), cmp.Compare(b.Total, a.Total), cmp.Compare(a.Name, b.Name))
	})
}

// Pprof returns the stacks as a profile with the sample types samples/count and
// cpu/nanoseconds (or wall), and the labels service_name and version. The
// caller sets its time and duration.
func (m *Merger) Pprof() (*profile.Profile, error) {
	p := &profile.Profile{
		SampleType:        []*profile.ValueType{{Type: "samples", Unit: "count"}, {Type: m.typ, Unit: "nanoseconds"}},
		DefaultSampleType: m.typ,
		PeriodType:        &profile.ValueType{Type: m.typ, Unit: "nanoseconds"},
		Mapping:           []*profile.Mapping{{ID: 1, HasFunctions: true}},
	}
	locations, labels := map[string]*profile.Location{}, map[group]map[string][]string{}
	var nanos, samples uint64
	overflow := false
	m.stacks(m.functions().symbol, func(s Stack) {
		nanos += s.Nanos
		samples += s.Samples
		overflow = overflow || max(nanos, s.Nanos, samples, s.Samples) > math.MaxInt64
		g := group{service: s.Service, version: s.Version}
		if labels[g] == nil {
			labels[g] = map[string][]string{"service_name": {s.Service}}
			if s.Version != "" {
				labels[g]["version"] = []string{s.Version}
			}
		}
		sample := &profile.Sample{Value: []int64{int64(s.Samples), int64(s.Nanos)}, Label: labels[g]}
		sample.Location = make([]*profile.Location, len(s.Frames))
		for i, name := range s.Frames {
			l := locations[name]
			if l == nil {
				l = addLocation(p, name)
				locations[name] = l
			}
			sample.Location[len(s.Frames)-1-i] = l
		}
		p.Sample = append(p.Sample, sample)
	})
	if overflow {
		return nil, errors.New("the profiles add up to more time than pprof can hold: ask for a shorter range")
	}
	p.Period = int64(nanos / max(samples, 1))
	return p, nil
}

func addLocation(p *profile.Profile, symbol string) *profile.Location {
	id, s := uint64(len(p.Location)+1), sourceOf(symbol)
	f := &profile.Function{ID: id, Name: s.name, Filename: s.file}
	l := &profile.Location{ID: id, Mapping: p.Mapping[0], Line: []profile.Line{{Function: f}}}
	p.Function = append(p.Function, f)
	p.Location = append(p.Location, l)
	return l
}
