// Package values keeps a model's attribute and resource values, as exact counts by row.
//
// A class is the spans of one row, status and window, and of one caller if values depend on that.
// A column is a key. Each class has a value for each column that is constant in it, and
// factors for the others: a factor counts the combinations of some columns, and each
// combination is a tuple. A class with few combinations has one factor.
//
// Every span has a place in its class, which decides its tuple of each factor. So each tuple
// is assigned as often as it was counted, and a trace is the same however it is reached.
// A cause is a value whose spans are slow or fail. It is counted by band of duration too.
//
// In the order of a span's way, the files are:
//
//	log, digests        a shard appends each span to the chunks of its slot
//	chunks, records,    the slot's owner sorts them by form
//	owner
//	unnamed, survey,    it learns which values are causes, and which to keep,
//	causes, keep
//	build, join,        and counts a Table
//	counter, bands,
//	periods
//	coder, split,       a Table as bytes, less the counts that follow from the trees
//	words, derive
//	trees, arrange,     the center matches tuples with the trees' shared values,
//	quotas, aims, mend  and durations with the tuples
//	assign, follow,     values for regenerated spans
//	agree, chances
//	search, compare     what queries read
//
// docs/internals/formats/attributes.md describes the bytes.
package values

import (
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Reader reads one service's values in a model of any version. Rows are numbered within the service.
type Reader interface {
	// Keys lists the keys of spans and resources, in order.
	Keys() []string
	// Counts returns how many spans of a row have each value of a key. An Opaque pair stands
	// for the values that were not kept. Counts that are not exact are estimates or too low.
	Counts(row int, key string) (counts []Count, exact bool)
	// Tally calls fn with each number of spans of a row and status that have a value.
	// With a nil pair it gives their number in all. A value may come more than once.
	Tally(fn func(row int, status span.Status, pair *span.Pair, resource bool, spans float64))
	// Causes returns the values whose spans are surely slow.
	Causes() []Cause
}

// Count is the spans of one status that have a value.
type Count struct {
	*span.Pair
	Status span.Status
	Spans  uint64
}

// Cause is a value whose spans are slower than others of their operations.
type Cause struct {
	*span.Pair
	Resource  bool
	Octaves   float64        // how much slower
	Evidence  float64        // in nats
	Durations hist.Histogram // good for high percentiles only
}

// gatedValues is the most values that a key can have and be sure to keep them all.
const gatedValues = 100

// Durations are counted in buckets of this scale, which are up to 9% wide.
const (
	scale   = 3
	buckets = hist.FineBuckets >> (hist.FineScale - scale)
)

var grid = hist.Round(scale)

// Caller stands for the row of a span's parent: a byte of its service's hash, and three of its own. 0 is none.
type Caller uint32

// CallerOf returns the Caller of a row, given the hashes.
func CallerOf(service, row uint64) Caller { return Caller(service>>56<<24 | row>>40) }

// Services is a set of services, which may seem to hold some others too.
type Services [4]uint64

// Add adds a service by its hash.
func (s *Services) Add(service uint64) { s.add(CallerOf(service, 0)) }

func (s *Services) add(c Caller) { s[c>>30] |= 1 << (c >> 24 % 64) }

func (s *Services) has(c Caller) bool { return s[c>>30]>>(c>>24%64)&1 == 1 }

// Meets reports whether two sets may share a service.
func (s Services) Meets(t Services) bool { return s[0]&t[0]|s[1]&t[1]|s[2]&t[2]|s[3]&t[3] != 0 }

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}
