// Package live is what a region and the center share of the live counts: the provisional numbers of each service's requests,
// which writers take as they acknowledge spans. docs/internals/live.md describes the whole path.
package live

import (
	"maps"
	"math"
	"slices"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/names"
	"tracefold/internal/span"
)

// Tick is the length of the stretches of time by which requests are counted and reported.
const Tick = model.Tick

// Kept is how long a center node has the counts. A request that ended longer ago when it arrived is left out.
const Kept = 10 * time.Minute

// TickOf returns the number of the tick that holds a time in Unix nanoseconds.
func TickOf(ns int64) int64 { return ns / int64(Tick) }

// StartOf returns when a tick begins.
func StartOf(tick int64) time.Time { return time.Unix(0, tick*int64(Tick)).UTC() }

// Ticks returns how many whole ticks are in d.
func Ticks(d time.Duration) int64 { return int64(d / Tick) }

// Durations are counted in the buckets of a Prometheus native histogram of seconds, so that a region can serve them as they are.
const (
	// Scale is that histogram's schema. A bucket's Value is within 4.4% of all that it holds.
	Scale = 3
	// BucketOfSecond is the bucket whose upper bound is one second. Bucket 0 has the durations of zero.
	BucketOfSecond = 32<<Scale - 1
	// Buckets is more than any bucket's number.
	Buckets = 66 << Scale
)

// A float's mantissa has so many bits. Its top ones choose one of steps, which holds at most one bound of a bucket.
const mantissaBits, stepBits = 52, Scale + 1

var steps = func() (steps [1 << stepBits]struct {
	below int    // the bounds in an octave up to the step's start
	next  uint64 // the mantissa of the next one
}) {
	mantissa := func(bound int) uint64 {
		return uint64(math.Ldexp(math.Exp2(float64(bound)/(1<<Scale))-1, mantissaBits))
	}
	for i := range steps {
		for mantissa(steps[i].below) <= uint64(i)<<(mantissaBits-stepBits) {
			steps[i].below++
		}
		steps[i].next = mantissa(steps[i].below)
	}
	return steps
}()

// BucketOf returns the bucket of a duration. It is called for each request, and package hist's tables would not stay in the cache.
func BucketOf(ns int64) int {
	if ns <= 0 {
		return 0
	}
	const bias = 1023
	under := math.Float64bits(float64(ns)/1e9) - 1 // since a bucket holds its upper bound
	mantissa := under & (1<<mantissaBits - 1)
	step := &steps[mantissa>>(mantissaBits-stepBits)]
	return BucketOfSecond + (int(under>>mantissaBits)-bias)<<Scale + step.below + int((step.next-mantissa-1)>>63)
}

// Value returns the duration that is nearest, in proportion, to all those of a bucket, in nanoseconds.
func Value(bucket int) int64 {
	if bucket == 0 {
		return 0
	}
	upper := 1e9 * math.Exp2(float64(bucket-BucketOfSecond)/(1<<Scale))
	return int64(min(math.Round(2*upper/(1+math.Exp2(1.0/(1<<Scale)))), 1<<62))
}

// Durations has a count for each bucket from First on.
type Durations struct {
	First  int
	Counts []uint64
}

// Add counts n more in a bucket, and returns the bytes by which d grew.
func (d *Durations) Add(bucket int, n uint64) (grown int) {
	if i := uint(bucket - d.First); i < uint(len(d.Counts)) {
		d.Counts[i] += n
		return 0
	}
	const step = 16
	from, to := bucket/step*step, (bucket/step+1)*step
	if d.Counts == nil {
		d.First = from
	}
	from, to = min(from, d.First), max(to, d.First+len(d.Counts))
	wider := make([]uint64, to-from)
	copy(wider[d.First-from:], d.Counts)
	wider[bucket-from] += n
	d.First, d.Counts, grown = from, wider, 8*(len(wider)-len(d.Counts))
	return grown
}

// All yields the buckets that are not empty, in order, with their counts.
func (d *Durations) All(yield func(bucket int, n uint64) bool) {
	for i, n := range d.Counts {
		if n > 0 && !yield(d.First+i, n) {
			return
		}
	}
}

// Count returns the number of durations.
func (d *Durations) Count() (sum uint64) {
	for _, n := range d.Counts {
		sum += n
	}
	return sum
}

// Past either of a Table's limits, what would need more room counts as names.OtherServices.
const (
	// MaxServices is also the most that a shard keeps apart.
	MaxServices = 16_384
	// tableBytes is about six times what 2,100 services take.
	tableBytes = 24 << 20
)

// Table adds up requests by service, by status, and by the tick in which they ended. The zero value is empty. It is not safe for concurrent use.
type Table struct {
	services map[string]*Service
	bytes    int
	folded   bool
	body     []byte // scratch for Report
}

// Service is one service's part of a Table.
type Service struct {
	name  string
	cells []cell
	last  int // the cell that was last found
}

type cell struct {
	tick   int64
	status span.Status
	Durations
}

// Service returns where the requests of a service count.
func (t *Table) Service(name []byte) *Service {
	if s := t.services[string(name)]; s != nil {
		return s
	}
	if len(t.services) >= MaxServices || t.bytes >= tableBytes {
		return t.others()
	}
	return t.newService(string(name))
}

func (t *Table) newService(name string) *Service {
	const serviceBytes = 100
	if t.services == nil {
		t.services = map[string]*Service{}
	}
	s := &Service{name: name}
	t.services[name], t.bytes = s, t.bytes+serviceBytes+len(name)
	return s
}

func (t *Table) others() *Service {
	t.folded = true
	if s := t.services[names.OtherServices]; s != nil {
		return s
	}
	return t.newService(names.OtherServices)
}

// Add counts n requests of a service in a bucket. The caller keeps ticks within a bounded range.
func (t *Table) Add(s *Service, tick int64, status span.Status, bucket int, n uint64) {
	if s.last < len(s.cells) { // mostly it is the same cell again
		if c := &s.cells[s.last]; c.tick == tick && c.status == status && uint(bucket-c.First) < uint(len(c.Counts)) {
			c.Counts[bucket-c.First] += n
			return
		}
	}
	t.bytes += t.durations(s, tick, status, bucket).Add(bucket, n)
}

func (t *Table) durations(s *Service, tick int64, status span.Status, bucket int) *Durations {
	const cellBytes = 96
	full := t.bytes >= tableBytes && s.name != names.OtherServices
	for i := range s.cells {
		if c := &s.cells[i]; c.tick == tick && c.status == status && (!full || uint(bucket-c.First) < uint(len(c.Counts))) {
			s.last = i
			return &c.Durations
		}
	}
	if full {
		return t.durations(t.others(), tick, status, bucket)
	}
	n := len(s.cells)
	s.cells = slices.Grow(s.cells, 1)
	// Of the cells that Reset has left, one of the same status mostly has the right buckets.
	left := s.cells[n:cap(s.cells)]
	if i := slices.IndexFunc(left, func(c cell) bool { return c.status == status && c.Counts != nil }); i > 0 {
		left[0], left[i] = left[i], left[0]
	}
	if s.cells = s.cells[:n+1]; s.cells[n].Counts == nil {
		t.bytes += cellBytes
	}
	s.cells[n].tick, s.cells[n].status = tick, status
	return &s.cells[n].Durations
}

// Reset empties the table. The next tick mostly has the same services, so it keeps their memory, unless that would crowd out others.
func (t *Table) Reset() {
	if t.folded || len(t.services) > MaxServices/2 || t.bytes > tableBytes/2 {
		*t = Table{}
	}
	for _, s := range t.services {
		for i := range s.cells {
			clear(s.cells[i].Counts)
		}
		s.cells = s.cells[:0]
	}
}

// inUse returns the services that have requests.
func (t *Table) inUse() []*Service {
	return slices.DeleteFunc(slices.AppendSeq(make([]*Service, 0, len(t.services)), maps.Values(t.services)), func(s *Service) bool { return len(s.cells) == 0 })
}

// Merge adds a report's counts.
func (t *Table) Merge(r *Report) {
	t.folded = t.folded || r.Folded
	for name, cells := range r.Services {
		s := t.Service(name)
		for c := range cells.All {
			for bucket, n := range c.Buckets {
				t.Add(s, c.Tick, c.Status, bucket, n)
			}
		}
	}
}

// Empty reports whether the table has no requests.
func (t *Table) Empty() bool { return len(t.inUse()) == 0 }
