package live

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/names"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

var format = codec.Format{Name: "report of live counts", Magic: "TFLV", Version: 1}

// maxBody bounds a report's counts before compression. Those of a full Table take less.
const maxBody = 32 << 20

var compressor, decompressor = codec.Zstd(zstd.SpeedDefault, 1<<18, maxBody)

// Heading says what a report covers, and what it lacks.
type Heading struct {
	// Tick is the one in which the requests were acknowledged. Most ended in it or in the one before.
	Tick int64
	// Silent names the writers whose counts are missing, though they may have taken spans.
	Silent []string `json:",omitempty"`
	// Refused is set if a writer turned senders away.
	Refused bool `json:",omitempty"`
	// Folded is set if some services' requests are under names.OtherServices.
	Folded bool `json:",omitempty"`
	// Coarser is how often the number of buckets was halved, to fit the link.
	Coarser int `json:",omitempty"`
}

// Complete reports whether a service of which the report has no requests had none.
func (h Heading) Complete() bool { return len(h.Silent) == 0 && !h.Refused && !h.Folded }

// Report is what a writer, or a whole region, acknowledged in one tick. It never changes, and is read in its encoded form.
type Report struct {
	Heading
	body        []byte
	first, last int64 // no cell's tick is outside these
}

// MayHave reports whether any of the report's requests may have ended in some ticks.
func (r *Report) MayHave(from, to int64) bool { return r.first <= to && from <= r.last }

// Bytes is about the memory that the report takes.
func (r *Report) Bytes() int { return 200 + 32*len(r.Silent) + cap(r.body) }

// Report returns the table's counts under a heading.
func (t *Table) Report(h Heading) *Report {
	h.Folded = h.Folded || t.folded
	body, first, last := t.body[:0], h.Tick, h.Tick
	for _, s := range slices.SortedFunc(slices.Values(t.inUse()), func(a, b *Service) int { return strings.Compare(a.name, b.name) }) {
		body = codec.BeginSized(codec.AppendBytes(body, s.name))
		start := len(body)
		for i := range s.cells {
			body, first, last = s.cells[i].append(body, h), min(first, s.cells[i].tick), max(last, s.cells[i].tick)
		}
		body = codec.EndSized(body, start)
	}
	t.body = body
	return &Report{h, slices.Clone(body), first, last}
}

// inlineCounts is the counts below which a bucket and its distance from the last share a varint.
const inlineCounts = 8

func (c *cell) append(dst []byte, h Heading) []byte {
	counts := c.Counts
	if h.Coarser > 0 { // First and the length are multiples of any width
		counts = make([]uint64, len(counts)>>h.Coarser)
		for i, n := range c.Counts {
			counts[i>>h.Coarser] += n
		}
	}
	// Most buckets are empty, in no pattern that a branch could guess.
	var used [Buckets + 1]uint16
	var found, count uint64
	for i, n := range counts {
		used[found] = uint16(i)
		found, count = found+min(n, 1), count+n
	}
	dst = binary.AppendVarint(dst, (h.Tick-c.tick)<<2|int64(c.status))
	dst = codec.BeginSized(binary.AppendUvarint(dst, count))
	start, next := len(dst), 0
	for _, i := range used[:found] {
		bucket, n := c.First>>h.Coarser+int(i), counts[i]
		if dst = binary.AppendUvarint(dst, uint64(bucket-next)*inlineCounts+min(n, inlineCounts)%inlineCounts); n >= inlineCounts {
			dst = binary.AppendUvarint(dst, n-inlineCounts)
		}
		next = bucket + 1
	}
	return codec.EndSized(dst, start)
}

// Cells is one service's part of a Report.
type Cells struct {
	heading *Heading
	in      *codec.Reader
}

// Cell is the requests of one service and status that ended in one tick.
type Cell struct {
	Tick   int64
	Status span.Status
	Count  uint64

	coarser int
	buckets []byte
}

// Services yields each service's name and cells. Neither may be kept.
func (r *Report) Services(yield func(name []byte, cells Cells) bool) {
	var cells codec.Reader
	for in := codec.NewReader(r.body); in.Len() > 0 && in.Err() == nil; {
		name := in.Bytes()
		if cells = *codec.NewReader(in.Bytes()); !yield(name, Cells{&r.Heading, &cells}) {
			return
		}
	}
}

// All yields the cells, once.
func (cs Cells) All(yield func(Cell) bool) {
	for cs.in.Len() > 0 {
		key := cs.in.Varint()
		c := Cell{cs.heading.Tick - key>>2, span.Status(key & 3), cs.in.Uvarint(), cs.heading.Coarser, cs.in.Bytes()}
		if cs.in.Err() != nil || !yield(c) {
			return
		}
	}
}

// Buckets yields those that are not empty, with their counts. A coarser one is given as that in its middle.
func (c Cell) Buckets(yield func(bucket int, n uint64) bool) {
	for in, next := codec.NewReader(c.buckets), uint64(0); in.Len() > 0; next++ {
		v := in.Uvarint()
		n := v % inlineCounts
		if next += v / inlineCounts; n == 0 {
			n = inlineCounts + in.Uvarint()
		}
		bucket := int(next) << c.coarser
		if bucket > 0 {
			bucket += 1 << c.coarser / 2
		}
		if in.Err() != nil || next >= Buckets>>c.coarser || !yield(bucket, n) {
			return
		}
	}
}

// The first byte of an encoded report's body says how the rest is packed.
const plain, compressed = 0, 1

// Encode returns the report as it crosses the link.
func (r *Report) Encode() []byte {
	return format.Wrap(nil, compressor.EncodeAll(r.appendTo(nil), []byte{compressed}))
}

// EncodePlain is Encode for a writer's report. Within a region, to compress it would cost more than to send it.
func (r *Report) EncodePlain() []byte { return format.Wrap(nil, r.appendTo([]byte{plain})) }

func (r *Report) appendTo(dst []byte) []byte {
	heading, _ := json.Marshal(r.Heading) // it cannot fail
	return append(codec.AppendBytes(dst, heading), r.body...)
}

// Decode undoes either, and checks all that a reader relies on.
func Decode(b []byte) (*Report, error) {
	b, err := format.Unwrap(b)
	switch {
	case err != nil:
		return nil, err
	case len(b) == 0 || len(b) > maxBody || b[0] > compressed:
		err = errors.New("a report of live counts has a bad size or packing")
	case b[0] == compressed:
		b, err = decompressor.DecodeAll(b[1:], nil)
	default:
		b = b[1:]
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	in, r := codec.NewReader(b), new(Report)
	if err := json.Unmarshal(in.Bytes(), &r.Heading); err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	if r.body = slices.Clone(in.Take(in.Len())); !r.valid() {
		return nil, fmt.Errorf("%w: a report of live counts", codec.ErrCorrupt)
	}
	return r, nil
}

// valid also sets first and last. It leaves the buckets to Cell.Buckets, which stops at a bad one.
func (r *Report) valid() bool {
	if r.Coarser < 0 || r.Coarser > Scale || r.Tick < 0 || r.Tick > TickOf(1<<62) {
		return false
	}
	in := codec.NewReader(r.body)
	for r.first, r.last = r.Tick, r.Tick; in.Len() > 0 && in.Err() == nil; {
		name, cells := in.Bytes(), Cells{&r.Heading, codec.NewReader(in.Bytes())}
		for c := range cells.All {
			r.first, r.last = min(r.first, c.Tick), max(r.last, c.Tick)
			if c.Status > span.StatusError || c.Tick < r.Tick-Ticks(Kept) || c.Tick > r.Tick+Ticks(span.MaxEarly)+1 {
				return false
			}
		}
		if cells.in.Err() != nil || len(name) > record.MaxKeyBytes {
			return false
		}
	}
	return in.Err() == nil
}

// Fit returns the encoded report of a table, within some bytes if that can be. It gives up the precision of durations
// first, and then the names of ever more services, starting with those that have the fewest failures and requests.
func (t *Table) Fit(h Heading, bytes int) []byte {
	for {
		b := t.Report(h).Encode()
		switch {
		case len(b) <= bytes || h.Coarser == Scale && len(t.inUse()) <= 1:
			return b
		case h.Coarser == Scale:
			n := len(t.inUse())
			t.keepOnly(min(n*bytes/len(b)*7/8, n-2))
		case len(b) > 2*bytes:
			h.Coarser = Scale
		default:
			h.Coarser++
		}
	}
}

// keepOnly moves all but n services into names.OtherServices.
func (t *Table) keepOnly(n int) {
	type ranked struct {
		*Service
		failed, all uint64
	}
	others := t.others()
	var list []ranked
	for _, s := range t.inUse() {
		r := ranked{Service: s}
		for i := range s.cells {
			count := s.cells[i].Count()
			if r.all += count; s.cells[i].status == span.StatusError {
				r.failed += count
			}
		}
		if s.name != names.OtherServices {
			list = append(list, r)
		}
	}
	slices.SortFunc(list, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(b.failed, a.failed), cmp.Compare(b.all, a.all), strings.Compare(a.name, b.name))
	})
	for _, s := range list[min(n, len(list)):] {
		for _, c := range s.cells {
			for bucket, count := range c.All {
				t.Add(others, c.tick, c.status, bucket, count)
			}
		}
		delete(t.services, s.name)
	}
}
