package stacks

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"tracefold/internal/codec"
)

// ErrNotCPU is returned for a well-formed profile that measures neither CPU nor
// wall time, such as a heap profile.
var ErrNotCPU = errors.New("the profile measures neither CPU nor wall time")

// Limits of one profile. Past them it is refused.
const (
	MaxStacks = 1 << 20 // and functions, locations, mappings and strings, each
	MaxFrames = 4 << 20 // in all its stacks together
	MaxTime   = 1 << 48 // nanoseconds, about 78 hours; and samples
)

var (
	errTooManyStacks = fmt.Errorf("the profile has more than %d stacks, or entries in one of its tables", MaxStacks)
	errTooManyFrames = fmt.Errorf("the profile's stacks have more than %d frames in all", MaxFrames)
	errTooMuchTime   = errors.New("the profile's values are negative or add up to more than 78 hours")
)

// UnknownService is the service of a profile whose labels name none.
const UnknownService = "unknown_service"

// Meta is what the sender said beside a profile.
type Meta struct {
	// Labels give the service (service_name or service.name) and the version
	// (version, service_version or service.version). The rest are ignored.
	Labels map[string]string
	// Period is the time of one sample, for a profile that has only counts and
	// no period of its own. The default is 10 ms.
	Period time.Duration
}

func (m Meta) period() uint64 {
	if m.Period <= 0 {
		return uint64(10 * time.Millisecond)
	}
	return uint64(m.Period)
}

// Compacted is a profile reduced to what the model needs.
type Compacted struct {
	Body    []byte // for Table.Add; equal input gives equal bytes
	Service string
	End     int64 // in Unix nanoseconds, by the profile's own fields; 0 if it has no time
}

var bodyFormat = codec.Format{Name: "profile record", Magic: "TFpr", Version: 1}

// compacted packs the series of one profile, giving them its labels.
func compacted(meta Meta, end int64, series ...*Series) Compacted {
	l := meta.Labels
	service := clean(cmp.Or(l["service_name"], l["service.name"], UnknownService), maxLabel)
	version := clean(cmp.Or(l["version"], l["service_version"], l["service.version"]), maxLabel)
	body := codec.AppendBytes(nil, service)
	for _, s := range series {
		s.Version = version
		body = appendEntry(body, s.Key, s.Nanos, pack(s.fit(maxNodes, maxNames)))
	}
	return Compacted{bodyFormat.Wrap(make([]byte, 0, len(body)+codec.Overhead), body), service, end}
}

// ServiceOf returns the service of a Compacted's Body.
func ServiceOf(body []byte) (string, error) {
	b, err := bodyFormat.Unwrap(body)
	if err != nil {
		return "", err
	}
	r := codec.NewReader(b)
	return r.Text(), r.Err()
}

// builder collects a profile's stacks, and makes their tree.
type builder struct {
	names  []string // in any order; may repeat
	frames []uint32 // of every stack, root first; indexes into names
	stacks []stack
	// Scratch space.
	order  []keyed
	rank   []uint32
	nodes  [2][]node
	sorted []string // the names that are used, normalised
}

type stack struct {
	from, to int32 // in frames
	samples  uint64
	nanos    [2]uint64 // by typeIndex
}

func (b *builder) reset() {
	clear(b.names) // they alias the request
	clear(b.sorted)
	b.names, b.frames, b.stacks = b.names[:0], b.frames[:0], b.stacks[:0]
}

// add ends a stack whose frames start at b.frames[from].
func (b *builder) add(from int, samples uint64, nanos [2]uint64) error {
	if len(b.stacks) == MaxStacks {
		return errTooManyStacks
	}
	b.stacks = append(b.stacks, stack{int32(from), int32(len(b.frames)), samples, nanos})
	return nil
}

// sort puts the names that are used in b.sorted, and the stacks' order in b.order.
func (b *builder) sort() {
	b.rank = append(b.rank[:0], make([]uint32, len(b.names))...)
	for _, f := range b.frames {
		b.rank[f] = 1
	}
	b.order = b.order[:0]
	for f, used := range b.rank {
		if used == 1 {
			b.names[f], b.order = Normalize(b.names[f]), append(b.order, keyed{item: int32(f)})
		}
	}
	sortSequences(b.order, func(f int32, at int) uint64 { return nameWord(b.names[f], at) })
	b.sorted = b.sorted[:0]
	for i, k := range b.order {
		if name := b.names[k.item]; i == 0 || name != b.sorted[len(b.sorted)-1] {
			b.sorted = append(b.sorted, name)
		}
		b.rank[k.item] = uint32(len(b.sorted) - 1)
	}
	for i, f := range b.frames {
		b.frames[i] = b.rank[f]
	}
	b.order = b.order[:0]
	for i := range b.stacks {
		b.order = append(b.order, keyed{item: int32(i)})
	}
	sortSequences(b.order, func(i int32, at int) uint64 { return stackWord(b.frames[b.stacks[i].from:b.stacks[i].to], at) })
}

// series returns the sorted stacks as a series of one type, which is valid until reset.
func (b *builder) series(typ string) (*Series, error) {
	s := &Series{Key: Key{Type: typ}, Profiles: 1}
	nodes := b.nodes[typeIndex(typ)][:0]
	nodes = append(nodes, node{})
	var last []uint32
	for _, k := range b.order {
		st := &b.stacks[k.item]
		nanos := st.nanos[typeIndex(typ)]
		s.Samples, s.Nanos = s.Samples+st.samples, s.Nanos+nanos
		if max(st.samples, s.Samples, nanos, s.Nanos) > MaxTime {
			return nil, errTooMuchTime
		}
		if nanos == 0 {
			continue
		}
		frames, shared := b.frames[st.from:st.to], 0
		for shared < len(last) && shared < len(frames) && last[shared] == frames[shared] {
			shared++
		}
		for d := shared; d < len(frames); d++ {
			nodes = append(nodes, node{fn: frames[d], depth: uint32(d + 1)})
		}
		nodes[len(nodes)-1].self += nanos // a stack sorts before those that extend it
		last = frames
	}
	s.tree, b.nodes[typeIndex(typ)] = tree{names: b.sorted, nodes: nodes}, nodes
	return s, nil
}

// product is a times b, or more than MaxTime if that is.
func product(a, b uint64) uint64 {
	if b != 0 && a > MaxTime/b {
		return MaxTime + 1
	}
	return a * b
}
