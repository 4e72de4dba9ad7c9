package span

import "encoding/binary"

// Variable is what one span has for a variable of its form: a Value, or only a digest.
// Its lowest byte says how to name it briefly to somebody who knows the key.
type Variable uint64

// The lowest byte of a Variable is one of these, or else an alias: a number for one of the first values of a key.
const (
	ByDigest = 0
	ByNumber = 0x80 // that of the Value
	BySize   = 0x81 // it is an integer from 0 to 65,535
	ByText   = 0x82 // it is any other spelled Value

	maxAlias = 0x7f
)

// MaxValues is more than the Number of any Value.
const MaxValues = 1 << 24

// OpaqueVariable returns the Variable that has only a digest, given the place of that in Batch.Packed and how many bytes it has there.
// Those are the digest's highest. The Variable 0 lacks even a digest.
func OpaqueVariable(place, bytes int) Variable { return Variable(place)<<32 | Variable(bytes)<<16 }

// Numbered returns the Variable that names a Value by its number.
func Numbered(v Value) Variable { return Variable(v)<<32 | ByNumber }

// Opaque reports whether there is only a digest.
func (v Variable) Opaque() bool { return uint8(v) == ByDigest }

// Digest returns that of an opaque Variable, or 0.
func (b *Batch) Digest(v Variable) uint64 {
	if v == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(b.Packed[v>>32:]) << (64 - 8*uint8(v>>16))
}

// Value returns that of a Variable that is not opaque.
func (v Variable) Value() Value { return Value(v >> 32) }

// Size returns the integer that a Variable is named by.
func (v Variable) Size() uint16 { return uint16(v >> 16) }

// Alias returns the lowest byte. If that is an alias, its key's Catalog.KeyNumber is above it.
func (v Variable) Alias() uint16 { return uint16(v) }

// KeyNumber returns the number of a pair's key and type, or 0 if too many came first for its values to have aliases.
func (c *Catalog) KeyNumber(p *Pair) uint8 {
	key := p.KeyHash + uint64(p.Type)
	if len(c.aliases) == 1<<8 {
		return uint8(c.keyNumbers.Find(key))
	}
	n := c.keyNumbers.Add(key, uint32(len(c.aliases)))
	if int(n) == len(c.aliases) {
		c.aliases = append(c.aliases, 0)
	}
	return uint8(n)
}

// Variable returns the Variable of a pair that is not opaque.
func (c *Catalog) Variable(v Value) Variable {
	entry := &c.values[v.Number()]
	if entry.variable != 0 {
		return entry.variable
	}
	p := c.pair(entry)
	entry.variable = Numbered(v)
	if key := c.KeyNumber(&p); key != 0 && c.aliases[key] < maxAlias {
		// Each key starts elsewhere, or the first values of all would compete for one set of the cache.
		entry.variable = Variable(v)<<32 | Variable(key)<<8 | (1 + (Variable(c.aliases[key])+16*Variable(key))%maxAlias)
		c.aliases[key]++
	} else if p.Type == TypeInt && len(p.Value) == 8 {
		if n := binary.LittleEndian.Uint64([]byte(p.Value)); n < 1<<16 {
			entry.variable = Variable(v)<<32 | Variable(n)<<16 | BySize
		}
	}
	return entry.variable
}
