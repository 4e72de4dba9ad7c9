package search

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/span/record"
)

// Lot is the random number that a request has drawn. A sample has the requests with the lowest ones.
type Lot uint32

// AllLots is more than any Lot.
const AllLots = 1 << 32

// row is one span in one group. Its bytes are its fields in order, little-endian.
type row []byte

const rowBytes = 18

var le = binary.LittleEndian

func (r row) identity() uint64 { return le.Uint64(r) }
func (r row) lot() Lot         { return Lot(le.Uint32(r[8:])) }
func (r row) group() uint16    { return le.Uint16(r[12:]) }
func (r row) step() uint16     { return le.Uint16(r[14:]) }
func (r row) bucket() uint16   { return le.Uint16(r[16:]) }

// Rows is one node's spans for a Count. They never leave the region.
type Rows struct {
	Below   uint64   // it has every request whose Lot is less
	Groups  []string // the labels of each, with labelEnd after every one
	Wide    []string
	TooMany bool
	Bytes   []byte `json:"-"`
}

// maxLabelBytes bounds the labels of one node's groups.
const maxLabelBytes = 4 << 20

// labelEnd is in no label.
const labelEnd = "\x00"

// Len returns the number of rows.
func (r *Rows) Len() int { return len(r.Bytes) / rowBytes }

// Lister makes Rows.
type Lister struct {
	Rows
	count   *Count
	program *Program

	groups     map[string]uint16
	values     map[string]int // how many groups each compared attribute has; more than MaxCompared once it is Wide
	labelBytes int            // of all groups
	key        []byte
	found      []attribute
}

// attribute is one of a span's, while the span is being read.
type attribute struct {
	key   string
	value record.Scalar
}

// NewLister takes a count with its program.
func NewLister(c *Count, p *Program) *Lister {
	return &Lister{count: c, program: p, groups: map[string]uint16{}, values: map[string]int{}}
}

// Add lists a span if the count takes it, given when its request arrived.
func (l *Lister) Add(v *record.View, arrived int64, lot Lot) {
	c, at := l.count, countedAt(v, arrived)
	if at < c.From || at >= c.To || !l.program.sets[0].passes(v) {
		return
	}
	var buf [rowBytes]byte
	r := row(buf[:])
	le.PutUint64(r, l.identify(v))
	le.PutUint32(r[8:], uint32(lot))
	if c.Step > 0 {
		le.PutUint16(r[14:], uint16((at-c.From)/int64(c.Step)))
	}
	le.PutUint16(r[16:], c.Durations.bucketOf(max(v.End-v.Start, 0)))
	if c.Compare != nil {
		l.compare(v, at, r)
		return
	}
	l.key = l.key[:0]
	for _, by := range c.By {
		l.found = l.found[:0]
		if len(by.Keys) == 0 {
			l.found = append(l.found, intrinsic(v, by.Field))
		}
		for _, key := range by.Keys {
			for i := 0; i < len(by.In) && len(l.found) == 0; i++ {
				v.Has(places[by.In[i]], key, l.note)
			}
		}
		l.key = appendLabel(l.key, l.found)
	}
	l.put(r)
}

func (d Durations) bucketOf(ns int64) uint16 {
	switch d {
	case NoDurations:
		return 0
	case ByPower:
		ns = int64(min(uint64(1)<<bits.Len64(uint64(max(ns, 1)-1)), math.MaxInt64))
	}
	return hist.Index(ns)
}

// identify returns a hash of what a span has in common with its duplicates.
func (l *Lister) identify(v *record.View) uint64 {
	if v.Trace == (span.TraceID{}) || v.ID == 0 {
		return xxh3.Hash(v.Request())
	}
	b := le.AppendUint64(append(l.key[:0], v.Trace[:]...), v.ID)
	b = le.AppendUint64(le.AppendUint64(b, uint64(v.Start)), uint64(v.End))
	l.key = append(append(b, byte(v.Kind)), v.Service...)
	return xxh3.Hash(l.key)
}

func (l *Lister) note(key string, value record.Scalar) bool {
	l.found = append(l.found, attribute{key, value})
	return false
}

func intrinsic(v *record.View, f Field) attribute {
	text := v.Service
	switch f {
	case Name:
		text = v.Name()
	case Kind:
		text = KindNames[0]
		if int(v.Kind) < len(KindNames) {
			text = KindNames[v.Kind]
		}
	case Status:
		text = StatusNames[v.Status()]
	}
	return attribute{string(f), record.Scalar{Type: span.TypeString, Text: text}}
}

// appendLabel appends the label of an attribute's values. Several, as of an array, make one string with commas, so that the span is in one group.
func appendLabel(dst []byte, values []attribute) []byte {
	start := len(dst)
	for i, a := range values {
		dst = append(dst, ',')
		kind := StringLabel
		switch s := a.value; s.Type {
		case span.TypeInt:
			kind, dst = IntLabel, strconv.AppendInt(dst, s.Int, 10)
		case span.TypeDouble:
			kind, dst = DoubleLabel, strconv.AppendFloat(dst, s.Float, 'g', -1, 64)
		case span.TypeBool:
			kind, dst = BoolLabel, append(dst, s.Text...)
		default:
			dst = append(dst, labelText(s.Text)...)
		}
		if dst[start] = StringLabel[0]; i == 0 {
			dst[start] = kind[0]
		}
	}
	if len(values) > 1 {
		dst = append(dst[:start+1], labelText(string(dst[start+1:]))...)
	}
	return append(dst, labelEnd...)
}

// labelText cuts a long text as the sums do, and mends what a label cannot hold.
func labelText(text string) string {
	return span.Shorten(strings.ReplaceAll(strings.ToValidUTF8(text, "\ufffd"), labelEnd, "\ufffd"), span.MaxDimensionBytes)
}

// put appends a row, in the group of l.key. It reports whether that group is new.
func (l *Lister) put(r row) bool {
	group, known := l.groups[string(l.key)]
	if !known {
		if l.labelBytes += len(l.key); len(l.Groups) == MaxGroups || l.labelBytes > maxLabelBytes {
			l.TooMany = true
			return false
		}
		group, l.Groups = uint16(len(l.Groups)), append(l.Groups, string(l.key))
		l.groups[l.Groups[group]] = group
	}
	le.PutUint16(r[12:], group)
	l.Bytes = append(l.Bytes, r...)
	return !known
}

// makeRoom gives up the compared attributes that have the most values, until at most half of the groups are left.
func (l *Lister) makeRoom() {
	cost := func(name string) int {
		if name == "resource."+keyService { // no other says as much
			return 0
		}
		return l.values[name]
	}
	names := slices.SortedFunc(maps.Keys(l.values), func(a, b string) int { return cmp.Or(cost(a)-cost(b), strings.Compare(a, b)) })
	room := len(l.Groups) / 2
	for _, name := range names {
		if n := l.values[name]; n <= MaxCompared && n > room {
			l.values[name], l.Wide = MaxCompared+1, append(l.Wide, name)
		} else if n <= MaxCompared {
			room -= n
		}
	}
	groups, rows, numbers := l.Groups, l.Bytes, make([]int, len(l.Groups))
	l.Groups, l.Bytes, l.labelBytes, l.groups, l.TooMany = nil, rows[:0], 0, map[string]uint16{}, l.TooMany || len(l.Wide) > MaxCompared
	for i, key := range groups {
		if numbers[i] = leftOut; l.values[Label(strings.Split(key, labelEnd)[1]).Text()] <= MaxCompared {
			numbers[i], l.groups[key], l.Groups, l.labelBytes = len(l.Groups), uint16(len(l.Groups)), append(l.Groups, key), l.labelBytes+len(key)
		}
	}
	for r := range slices.Chunk(rows, rowBytes) {
		if number := numbers[row(r).group()]; number != leftOut {
			le.PutUint16(r[12:], uint16(number))
			l.Bytes = append(l.Bytes, r...)
		}
	}
}

// compare lists a span once for each of its fields.
func (l *Lister) compare(v *record.View, at int64, r row) {
	side, within, identity := Baseline, l.count.Compare, r.identity()
	if at >= within.From && (within.To == 0 || at < within.To) && l.program.sets[1].passes(v) {
		side = Selection
	}
	add := func(scope string, values []attribute) {
		l.key = append(append(append(l.key[:0], side...), labelEnd...), StringLabel...)
		start := len(l.key)
		l.key = append(append(l.key, scope...), labelText(values[0].key)...)
		end := len(l.key)
		if l.values[string(l.key[start:end])] > MaxCompared {
			return
		} else if len(l.Groups) == MaxGroups || l.labelBytes+len(l.key)+2*span.MaxDimensionBytes > maxLabelBytes {
			if l.makeRoom(); l.values[string(l.key[start:end])] > MaxCompared {
				return
			}
		}
		le.PutUint64(r, xxh3.HashSeed(l.key[start:end], identity))
		if l.key = appendLabel(append(l.key, labelEnd...), values); l.put(r) {
			name := string(l.key[start:end])
			if l.values[name]++; l.values[name] > MaxCompared {
				l.Wide = append(l.Wide, name)
			}
		}
	}
	for _, f := range []Field{Name, Kind, Status} {
		add("", append(l.found[:0], intrinsic(v, f)))
	}
	for _, scope := range []string{"resource.", "span.", "event."} {
		l.found = l.found[:0]
		v.Has(places[Field(scope[:len(scope)-1])], "", l.note)
		slices.SortStableFunc(l.found, func(a, b attribute) int { return strings.Compare(a.key, b.key) })
		for rest := l.found; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].key == rest[0].key {
				n++
			}
			if rest[0].key != "" {
				add(scope, rest[:n])
			}
			rest = rest[n:]
		}
	}
}
