package stacks

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// ErrNotCPU is returned for a well-formed profile that measures neither CPU nor
// wall time, such as a heap profile.
var ErrNotCPU = errors.New("the profile measures neither CPU nor wall time")

// Limits of one profile. Past them it is refused.
const (
	MaxStacks = 1 << 20 // and nodes, functions, locations, mappings and strings, each
	MaxFrames = 4 << 20 // in all its stacks together
	MaxTime   = 1 << 54 // nanoseconds, about 208 days, as of a million goroutines for 18 s; and samples
)

// ErrTooLarge is matched by the error for a profile past a limit on its size or its cost.
var ErrTooLarge = errors.New("the profile is too large")

var (
	errTooManyStacks = fmt.Errorf("%w: it has more than %d stacks, or entries in one of its tables", ErrTooLarge, MaxStacks)
	errTooManyNodes  = fmt.Errorf("%w: its call tree has more than %d nodes", ErrTooLarge, MaxStacks)
	errTooManyFrames = fmt.Errorf("%w: its stacks have more than %d frames in all", ErrTooLarge, MaxFrames)
	errTooMuchTime   = errors.New("the profile's values, or its samples times its period, are negative or add up to more than 208 days")
)

// UnknownService is the service of a profile whose labels name none.
const UnknownService = "unknown_service"

// ExecutableKeys are the attributes that name the service of an OTLP profile that has none. The first that is kept counts.
var ExecutableKeys = []string{"process.executable.name", "process.executable.path"}

// DefaultPeriod is the time of a sample if neither the profile nor its sender says.
const DefaultPeriod = 10 * time.Millisecond

// Meta is what the sender said beside a profile.
type Meta struct {
	// Labels give the service (service_name or service.name) and the version
	// (version, service_version or service.version). The rest are ignored.
	Labels map[string]string
	// Period is the time of one sample, for a profile that has only counts and
	// no period of its own. The default is 10 ms.
	Period time.Duration
	// Type is the sender's word for what such counts measure, such as "wall" or
	// "memory", if the profile does not say. The default is CPU.
	Type string
	// Units is the sender's word for what a profile counts, in lower case, such as "samples", "nanoseconds" or "objects".
	// It matters only if the profile has no unit of time, and SampleTypes gives no units for its counts.
	Units string
	// SampleTypes is what the sender says that a pprof's sample types count. It may be nil.
	SampleTypes SampleTypes
	// Spent is shared by the profiles of one request. It is nil for a profile on its own.
	Spent *Spent
	// TotalsOnly leaves the stacks out of the Body. Its Fingerprint stays the same.
	TotalsOnly bool
	// WantsAsSent, if set, says whether to make Compacted.AsSent, given Compacted.End.
	WantsAsSent func(end int64) bool

	dropOperations bool
}

func (m Meta) service() string {
	return cmp.Or(m.Labels["service_name"], m.Labels["service.name"], UnknownService)
}

// Service returns that of a Compacted.
func (m Meta) Service() string { return span.Shorten(m.service(), span.MaxKeyBytes) }

// StoresAlike reports whether other labels give the same service and version.
func (m Meta) StoresAlike(labels map[string]string) bool {
	other := Meta{Labels: labels}
	return m.service() == other.service() && m.version() == other.version()
}

func (m Meta) spent() *Spent {
	if m.Spent == nil {
		return new(Spent)
	}
	return m.Spent
}

func (m Meta) period() uint64 {
	if m.Period <= 0 {
		return uint64(DefaultPeriod)
	}
	return uint64(m.Period)
}

// Compacted is a profile reduced to what the model needs.
type Compacted struct {
	Body []byte // for Table.Add; equal input gives equal bytes
	// AsSent is the Body that release 0ab53f81 made, with all its stacks and credentials, if Meta.WantsAsSent. It must never be stored.
	AsSent  []byte
	Service string
	End     int64 // in Unix nanoseconds, by the profile's own fields; 0 if it has no time

	HasOperations bool
	Columns       []Columns // of a pprof, for each type of time that it has
}

// Columns says which of a pprof's sample types gave one type of time, by their places.
// Count is -1 if the counts were made from the time, and is Time if the time was made from the counts.
type Columns struct {
	Type        string
	Count, Time int
}

// record writes Compacteds, and reuses its memory.
type record struct {
	service, version string
	end              int64
	content          uint64
	totalsOnly       bool
	wantsAsSent      bool
	body, asSent     []byte // their entries
	draft            []byte
}

func (r *record) begin(meta Meta, end int64) {
	r.service = meta.Service()
	r.version = span.Shorten(meta.version(), span.MaxDimensionBytes)
	r.end, r.content, r.body, r.asSent = end, 0, r.body[:0], r.asSent[:0]
	r.totalsOnly, r.wantsAsSent = meta.TotalsOnly, meta.WantsAsSent != nil && meta.WantsAsSent(end)
}

// add adds the builder's stacks as one profile of a type, or a part of one.
func (r *record) add(typ string, part Part, b *builder) {
	if b.profiles = 1; part == SamplesOnly {
		b.profiles = 0
	}
	key := Key{Type: typ, Part: part, Version: r.version}
	if !r.totalsOnly || r.wantsAsSent || b.mayNeedPruning() {
		r.draft, _ = b.appendDraft(r.draft[:0])
	}
	if b.mayNeedPruning() { // the content is that of what is left
		r.content += sumOf(key, r.draft)
	} else {
		r.content += b.sum(key, b.bareNames())
	}
	if r.wantsAsSent {
		r.asSent = appendEntry(r.asSent, key, b.nanos, r.draft)
	}
	if r.totalsOnly {
		r.draft, _ = appendDraftOf(r.draft[:0], stackless(b.profiles, total{b.nanos, b.samples}))
	}
	markNames(r.draft, namesBlanked)
	r.body = appendEntry(r.body, key, b.nanos, r.draft)
}

func (r *record) finish() Compacted {
	c := Compacted{Service: r.service, End: r.end}
	if c.Body = (bodyHead{service: []byte(r.service), content: r.content, totalsOnly: r.totalsOnly}).join(r.body); r.wantsAsSent {
		c.AsSent = releasedFormat.Join(codec.AppendBytes(nil, r.service), r.asSent)
	}
	return c
}

// product is a times b, or more than MaxTime if that is.
func product(a, b uint64) uint64 {
	if hi, lo := bits.Mul64(a, b); hi == 0 && lo <= MaxTime {
		return lo
	}
	return MaxTime + 1
}
