package stacks

import (
	"cmp"
	"encoding/binary"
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

	dropOperations bool
}

func (m Meta) service() string {
	return cmp.Or(m.Labels["service_name"], m.Labels["service.name"], UnknownService)
}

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
	// AsSent is the Body that it would have with all its stacks and credentials, or nil if it lacks none. It must never be stored.
	AsSent  []byte
	Service string
	End     int64 // in Unix nanoseconds, by the profile's own fields; 0 if it has no time

	HasOperations bool
}

// BodyAsSent returns what the digest of a request covers.
func (c Compacted) BodyAsSent() []byte {
	if c.AsSent != nil {
		return c.AsSent
	}
	return c.Body
}

// A body that has only totals, or has lost credentials, no longer gives its own Content. It is of version 4, which has
// the Content after the service. Any other stays as it was, since the digests of requests cover it.
var (
	bodyFormat  = codec.Format{Name: "profile record", Magic: "TFpr", Version: 4, Oldest: 1}
	wholeFormat = codec.Format{Name: bodyFormat.Name, Magic: bodyFormat.Magic, Version: 3}
)

// HasOnlyTotals reports whether a Compacted's Body was made with Meta.TotalsOnly.
func HasOnlyTotals(body []byte) bool {
	b, err := bodyFormat.Unwrap(body)
	if err != nil || codec.VersionOf(body) != bodyFormat.Version {
		return false
	}
	r := codec.NewReader(b)
	r.Bytes()
	r.Uint64()
	return r.Byte() == 1
}

// appendContent appends what version 4 has after the service.
func appendContent(head []byte, sum uint64, totalsOnly bool) []byte {
	if head = binary.LittleEndian.AppendUint64(head, sum); totalsOnly {
		return append(head, 1)
	}
	return append(head, 0)
}

// withContent returns a body of version 3 as one of version 4.
func withContent(body []byte, c Content) ([]byte, error) {
	b, err := bodyFormat.Unwrap(body)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(b)
	head := appendContent(codec.AppendBytes(nil, r.Bytes()), c.sum, false)
	return bodyFormat.Join(head, b[len(b)-r.Len():]), r.Err()
}

// record writes Compacteds, and reuses its memory.
type record struct {
	service, version string
	body, draft      []byte
	totalsOnly       bool
	// If it is, these are the Content and the entries of the whole profile.
	content uint64
	whole   []byte
}

func (r *record) begin(meta Meta) {
	r.service = span.Shorten(meta.service(), span.MaxKeyBytes)
	r.version = span.Shorten(meta.version(), span.MaxDimensionBytes)
	r.body, r.totalsOnly, r.content, r.whole = r.body[:0], meta.TotalsOnly, 0, r.whole[:0]
}

// add adds the builder's stacks as one profile of a type, or a part of one.
func (r *record) add(typ string, part Part, b *builder) {
	if b.profiles = 1; part == SamplesOnly {
		b.profiles = 0
	}
	key := Key{Type: typ, Part: part, Version: r.version}
	if r.draft, _ = b.appendDraft(r.draft[:0]); r.totalsOnly {
		r.whole = appendEntry(r.whole, key, b.nanos, r.draft)
		if b.mayNeedPruning() { // the content is that of what is left
			r.content += sumOf(key, r.draft)
		} else {
			r.content += b.sum(key, b.bareNames())
		}
		r.draft, _ = appendDraftOf(r.draft[:0], stackless(b.profiles, total{b.nanos, b.samples}))
	}
	r.body = appendEntry(r.body, key, b.nanos, r.draft)
}

func (r *record) finish(end int64) Compacted {
	format, head := wholeFormat, codec.AppendBytes(r.draft[:0], r.service)
	var asSent []byte
	if r.totalsOnly {
		asSent = wholeFormat.Join(head, r.whole)
		format, head = bodyFormat, appendContent(head, r.content, true)
	}
	r.draft = head
	return Compacted{Body: format.Join(head, r.body), AsSent: asSent, Service: r.service, End: end}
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

// SamplesOf returns the number of samples in a Compacted's Body. If it succeeds, so does Table.Add.
func SamplesOf(body []byte) (samples uint64, _ error) {
	r, err := entriesOf(body)
	if err != nil {
		return 0, err
	}
	for r.Len() > 0 && r.Err() == nil {
		_, _, draft := readEntry(r)
		s, err := totalsOf(draft)
		if err != nil {
			return 0, err
		}
		samples += s.Samples
	}
	return samples, r.Err()
}

// entriesOf opens a Compacted's Body. Version 1 has packed series in place of drafts.
func entriesOf(body []byte) (*codec.Reader, error) {
	b, err := bodyFormat.Unwrap(body)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(b)
	if r.Bytes(); codec.VersionOf(body) == bodyFormat.Version {
		r.Uint64()
		r.Byte()
	}
	if codec.VersionOf(body) > 1 {
		return r, r.Err()
	}
	var entries []byte
	for r.Len() > 0 && r.Err() == nil {
		key, nanos, packed := readEntry(r)
		s, err := unpack(key, packed)
		if err != nil {
			return nil, err
		}
		draft, _ := appendDraftOf(nil, s)
		entries = appendEntry(entries, key, nanos, draft)
	}
	return codec.NewReader(entries), r.Err()
}

// product is a times b, or more than MaxTime if that is.
func product(a, b uint64) uint64 {
	if hi, lo := bits.Mul64(a, b); hi == 0 && lo <= MaxTime {
		return lo
	}
	return MaxTime + 1
}
