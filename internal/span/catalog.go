package span

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
)

// Value is a pair or a resource by its number in a Catalog. Its lowest bit says that it is an Opaque pair. It is never 0.
type Value uint32

// Number is the value's place in its Catalog, from 1.
func (v Value) Number() uint32 { return uint32(v) >> 1 }

// Opaque reports whether the value is an Opaque pair.
func (v Value) Opaque() bool { return v&1 != 0 }

// Form is the attributes that some spans of one row have, in order. An opaque one is a variable:
// each span has its own value of that key. The others are fixed, and cost nothing for each span.
type Form []Value

// Variable returns the opaque pair of one of the variables, which count from 0.
func (f Form) Variable(n int) Value {
	for _, v := range f {
		if n -= int(v & 1); n < 0 {
			return v
		}
	}
	return 0
}

// Catalog numbers rows, pairs, resources and forms in the order that it meets them, so that tables about
// them can be plain arrays. A look-up here is slow: do it for each entry of a dictionary, not for each span.
type Catalog struct {
	slim bool
	// Epoch changes when the numbers start anew. No two catalogs have the same.
	Epoch uint64

	rows         []*Row
	values       []catalogValue
	pairs        []*Pair
	resources    []*Resource
	texts        [][]byte // pages, which only grow
	forms        []uint32 // where each ends in attrs
	attrs        []Value
	formNumbers  reuse.Numbers // of those that numberKeys and AddDimension made
	rowNumbers   reuse.Numbers
	valueNumbers reuse.Numbers // of Values
	keyNumbers   reuse.Numbers // for aliases
	aliases      []uint8       // how many each of those keys has given, from 1
	bytes        int64         // that it keeps alive, roughly
}

// catalogValue has no pointer, as there are millions, and most are texts that came once.
type catalogValue struct {
	variable Variable // once it has been one
	text     textPlace
	place    uint32 // in Catalog.pairs or resources; for a text, that of its opaque pair
	hash     uint32 // the low bits of a pair's Hash
	form     uint8
}

// The forms of a catalogValue.
const (
	isPair = iota + 1
	isText
	isResource
)

// textPlace is where a text lies in Catalog.texts.
type textPlace struct{ page, from, to uint32 }

// entryBytes is the memory that a row or a pair takes, besides its text.
const entryBytes = 160

var epochs atomic.Uint64

func newCatalog() Catalog {
	c := Catalog{Epoch: epochs.Add(1), rows: []*Row{nil}, values: []catalogValue{{}}, forms: []uint32{0}, aliases: []uint8{0}}
	c.formNumbers.Reset(0)
	c.keyNumbers.Reset(0)
	c.rowNumbers.Reset(0)
	c.valueNumbers.Reset(0)
	return c
}

// Rows is more than the number of any row.
func (c *Catalog) Rows() int { return len(c.rows) }

// Forms is more than the number of any form.
func (c *Catalog) Forms() int { return len(c.forms) }

// Values is more than the Number of any Value.
func (c *Catalog) Values() int { return len(c.values) }

// NumberRow returns a row's number, from 1.
func (c *Catalog) NumberRow(r *Row) uint32 {
	n := c.rowNumbers.Find(r.Hash)
	if n == 0 {
		n, c.rows = c.rowNumbers.Add(r.Hash, uint32(len(c.rows))), append(c.rows, r)
		c.bytes += int64(entryBytes + len(r.Op.Name))
		for _, p := range r.Dimensions {
			c.bytes += int64(8 + max(len(p.Value)-32, 0)) // short values are mostly shared
		}
	}
	return n
}

// NumberPair returns the Value of a pair.
func (c *Catalog) NumberPair(p *Pair) Value {
	v, hash := c.find(p.Hash, p, p.Value, p.Opaque)
	if v == 0 {
		v = c.add(hash, catalogValue{form: isPair, place: uint32(len(c.pairs)), hash: uint32(p.Hash)}, p.Opaque)
		c.pairs, c.bytes = append(c.pairs, p), c.bytes+p.bytes()
	}
	return v
}

// PrefetchPairs loads what NumberPair and DeriveRow will need for some pairs. That is a chain of
// cache misses for each, so it takes a step for all at a time.
func (c *Catalog) PrefetchPairs(pairs []*Pair) {
	for _, p := range pairs {
		prefetch.Of(p)
	}
	for _, p := range pairs {
		c.valueNumbers.Prefetch(p.Hash)
		prefetch.Of(unsafe.StringData(p.Value))
	}
	var room [32]Value
	values := room[:min(len(pairs), len(room))]
	for i := range values {
		values[i] = Value(c.valueNumbers.Find(pairs[i].Hash))
		c.PrefetchValue(values[i])
	}
	for _, v := range values {
		prefetch.At(c.pairs, int(c.values[v.Number()].place))
	}
}

// find returns the Value of the pair that has the key and type of another, and a value. If there is none, it returns the hash to add it under.
func (c *Catalog) find(hash uint64, like *Pair, value string, opaque bool) (Value, uint64) {
	for ; ; hash++ {
		v := Value(c.valueNumbers.Find(hash))
		if v == 0 {
			return 0, hash
		}
		if entry := &c.values[v.Number()]; entry.form != isResource {
			if p := c.pair(entry); p.Value == value && p.Key == like.Key && p.Type == like.Type && p.Opaque == opaque {
				return v, hash
			}
		}
	}
}

// NumberText returns the Value of the pair that has an opaque one's key and type, and this value.
func (c *Catalog) NumberText(opaque Value, value []byte) Value {
	const pageBytes, textBytes = 64 << 10, 80
	place := c.values[opaque.Number()].place
	key := c.pairs[place]
	own := PairHash(key.KeyHash, key.Type, value)
	v, hash := c.find(own, key, unsafe.String(unsafe.SliceData(value), len(value)), false)
	if v != 0 {
		return v
	}
	if n := len(c.texts); n == 0 || len(c.texts[n-1])+len(value) > cap(c.texts[n-1]) {
		c.texts = append(c.texts, make([]byte, 0, max(pageBytes, len(value))))
	}
	page := &c.texts[len(c.texts)-1]
	text := textPlace{uint32(len(c.texts) - 1), uint32(len(*page)), uint32(len(*page) + len(value))}
	*page, c.bytes = append(*page, value...), c.bytes+textBytes+int64(len(value))
	return c.add(hash, catalogValue{form: isText, place: place, text: text, hash: uint32(own)}, false)
}

// NumberResource returns the Value of a resource.
func (c *Catalog) NumberResource(r *Resource) Value {
	hash := r.Hash
	if r.Short {
		hash += 2
	}
	v := Value(c.valueNumbers.Find(hash))
	for ; v != 0 && c.Resource(v) == nil; v = Value(c.valueNumbers.Find(hash)) {
		hash++
	}
	if v == 0 {
		v, c.resources = c.add(hash, catalogValue{form: isResource, place: uint32(len(c.resources))}, false), append(c.resources, r)
		c.slim = c.slim || r.Slim
		for _, p := range r.Attrs {
			c.bytes += p.bytes()
		}
	}
	return v
}

// HasSlim reports whether any of its resources is Slim.
func (c *Catalog) HasSlim() bool { return c.slim }

func (c *Catalog) add(hash uint64, entry catalogValue, opaque bool) Value {
	v := Value(len(c.values)) << 1
	if opaque {
		v++
	}
	c.valueNumbers.Add(hash, uint32(v))
	c.values = append(reuse.Reserve(c.values, 1), entry)
	return v
}

func (p *Pair) bytes() int64 { return int64(entryBytes + len(p.Key) + len(p.Value)) }

// AddForm returns the number of a new form, from 1.
func (c *Catalog) AddForm(attrs Form) uint32 {
	const formBytes = 200 // in the tables that others keep of it
	c.attrs = append(reuse.Reserve(c.attrs, len(attrs)), attrs...)
	c.forms, c.bytes = append(c.forms, uint32(len(c.attrs))), c.bytes+formBytes+8*int64(len(attrs))
	return uint32(len(c.forms) - 1)
}

// numberKeys returns the number of a row's form in which all these attributes are variables.
func (c *Catalog) numberKeys(row uint32, attrs []*Pair) uint32 {
	hash := uint64(row)
	for _, p := range attrs {
		hash = bits.RotateLeft64(hash*0x9e3779b97f4a7c15, 29) + p.KeyHash + uint64(p.Type)
	}
	n := c.formNumbers.Add(hash, uint32(len(c.forms)))
	if int(n) == len(c.forms) {
		keys := make([]Value, len(attrs))
		for i, p := range attrs {
			keys[i] = c.NumberPair(NewOpaquePair(p.Key, p.Type))
		}
		c.AddForm(keys)
	}
	return n
}

// AddDimension moves a span to the row that has one more dimension, and to a form of that row.
func (c *Catalog) AddDimension(s *Skeleton, p *Pair) {
	row, newRow := c.Row(s.Row), NewRow
	if row.Value(p.Key) != "" {
		return
	}
	if row.Unknown {
		newRow = NewUnknownRow
	}
	s.Row = c.NumberRow(newRow(row.Op, append(slices.Clip(row.Dimensions), p)))
	n := c.formNumbers.Add(p.Hash+uint64(s.Form)*0x9e3779b97f4a7c15, uint32(len(c.forms)))
	if int(n) == len(c.forms) {
		c.AddForm(c.Form(s.Form))
	}
	s.Form = n
}

// Form returns the form that has a number.
func (c *Catalog) Form(number uint32) Form { return c.attrs[c.forms[number-1]:c.forms[number]] }

// PrefetchValue begins to load a value's entry.
func (c *Catalog) PrefetchValue(v Value) { prefetch.At(c.values, int(v.Number())) }

// Row returns the row that has a number.
func (c *Catalog) Row(number uint32) *Row { return c.rows[number] }

// Pair returns a value's pair, or nil if it is a resource.
func (c *Catalog) Pair(v Value) *Pair {
	switch entry := &c.values[v.Number()]; entry.form {
	case isPair:
		return c.pairs[entry.place]
	case isText:
		p := c.pair(entry)
		p.Hash, p.source = PairHash(p.KeyHash, p.Type, []byte(p.Value)), sources[p.Key]
		return &p
	}
	return nil
}

// ShortHash returns the low bits of the Hash of a value's pair. It takes one cache miss, where Pair takes three.
func (c *Catalog) ShortHash(v Value) uint32 { return c.values[v.Number()].hash }

// pair returns the key, type and value of a pair or a text.
func (c *Catalog) pair(entry *catalogValue) Pair {
	p := *c.pairs[entry.place]
	if entry.form == isText {
		text := c.texts[entry.text.page][entry.text.from:entry.text.to]
		p.Value, p.Opaque = unsafe.String(unsafe.SliceData(text), len(text)), false
	}
	return p
}

// Resource returns a value's resource, or nil if it is a pair.
func (c *Catalog) Resource(v Value) *Resource {
	if entry := &c.values[v.Number()]; entry.form == isResource {
		return c.resources[entry.place]
	}
	return nil
}
