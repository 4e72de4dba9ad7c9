package span

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/reuse"
)

// The default dimensions. Each stands for the old and new attribute names that the semantic conventions have for it.
const (
	DimNamespace   = "service.namespace"
	DimEnvironment = "deployment.environment.name"
	DimVersion     = "service.version"
	DimMethod      = "http.request.method"
	DimRoute       = "http.route" // without one, the path with its id-like parts folded
	DimHTTPStatus  = "http.response.status_code"
	DimRPCStatus   = "rpc.response.status_code"
	DimError       = "error.type"                 // or the type of the span's last exception
	DimPeer        = "peer.service"               // the host or service that a client calls, its database's server, or its topic's broker
	DimDatabase    = "db.namespace"               // the database that a client calls; without a name, its system
	DimDBSystem    = "db.system.name"             // such as postgresql
	DimMessaging   = "messaging.operation.type"   // such as send or receive, for a client or producer span that has a topic
	DimTopic       = "messaging.destination.name" // what a producer writes or a consumer reads; without a name, the kind of broker
	DimSampling    = "sampling.threshold"         // the "th" of the trace state, as it was sent
)

// DefaultDimensions lists those keys.
var DefaultDimensions = []string{
	DimNamespace, DimEnvironment, DimVersion, DimMethod, DimRoute, DimHTTPStatus,
	DimRPCStatus, DimError, DimPeer, DimDatabase, DimTopic, DimSampling, DimDBSystem, DimMessaging,
}

// DimNested is a dimension that no attribute gives and no query sees. In it a shard records what
// a span's times, attributes and neighbours show of its part in a call. Package call has its values.
const DimNested = "tracefold.nested"

// DimBroker is the Family of a topic's messaging system. No query sees it either, but the service graph tells topics of one name apart by it.
const DimBroker = "tracefold.broker"

// IsInternal reports whether a dimension is one of those two, which stand for no attribute of a span.
func IsInternal(dimension string) bool { return dimension == DimNested || dimension == DimBroker }

// Row is an operation with its values of the dimensions. Counts and percentiles are kept for
// each row and status. Like an Op, it is immutable, and equal content has an equal Hash.
type Row struct {
	Op         *Op
	Dimensions []*Pair // strings, sorted by key; a dimension without a value is left out
	Hash       uint64  // Op.Hash, plus a hash of any Dimensions, plus UnknownHash if Unknown
	// Unknown means that the row's spans had dimensions that the model does not hold: it is
	// older than rows, or they were folded. Any dimension that is not listed may have had any value.
	Unknown bool
}

// NewRow returns the row with its hash set. It sorts and keeps dimensions, whose keys must differ.
func NewRow(op *Op, dimensions []*Pair) *Row {
	return new(Row).set(op, dimensions)
}

// newRowOfCopy is NewRow for dimensions that it must not keep.
func newRowOfCopy(op *Op, dimensions []*Pair) *Row {
	r, kept := reuse.WithList[Row](dimensions)
	return r.set(op, kept)
}

func (r *Row) set(op *Op, dimensions []*Pair) *Row {
	*r = Row{Op: op, Dimensions: dimensions, Hash: op.Hash}
	if len(dimensions) > 0 {
		slices.SortFunc(dimensions, func(a, b *Pair) int { return strings.Compare(a.Key, b.Key) })
		b := make([]byte, 0, 128)
		for _, p := range dimensions {
			b = binary.LittleEndian.AppendUint64(b, p.Hash)
		}
		r.Hash += xxh3.Hash(b)
	}
	return r
}

// UnknownHash sets an Unknown row apart from the one that has its dimensions and no others.
const UnknownHash = 0x9e3779b97f4a7c15

// NewUnknownRow is NewRow for a row that is Unknown.
func NewUnknownRow(op *Op, dimensions []*Pair) *Row {
	r := NewRow(op, dimensions)
	r.Unknown, r.Hash = true, r.Hash+UnknownHash
	return r
}

// Value returns the row's value of a dimension, or "".
func (r *Row) Value(key string) string {
	for _, p := range r.Dimensions {
		if p.Key == key {
			return p.Value
		}
	}
	return ""
}

// Has reports whether a pair is among the row's dimensions.
func (r *Row) Has(p *Pair) bool { return r.Value(p.Key) == p.Value }

// Weight returns how many spans each of the row's stands for, by the sampling rate that they state.
func (r *Row) Weight() float64 { return Weight(r.Value(DimSampling)) }

// Weight is Row.Weight for a value of DimSampling.
func Weight(th string) float64 {
	rejected, err := strconv.ParseUint(th, 16, 56)
	if err != nil || len(th) > 14 {
		return 1
	}
	all := uint64(1) << (4 * len(th))
	return float64(all) / float64(all-rejected)
}
