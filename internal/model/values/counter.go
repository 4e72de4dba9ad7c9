package values

import (
	"math/bits"

	"tracefold/internal/base/reuse"
)

// counter counts combinations of values.
type counter struct {
	room    reuse.Slab[uint32] // for the row at hand
	bySpan  []uint32           // for the step at hand
	seen    reuse.Numbers
	byKey   [1 << keyBits]uint32 // all zero between uses, like present
	present [1 << keyBits / 64]uint64
	parts   [4][256]uint32  // likewise; see addKeys
	marks   [1 << 13]uint64 // see surelyMore
}

// keyBits is the most bits of a combination that is its own place in a table.
const keyBits = 16

// group is the distinct combinations of some columns among a class's spans. It has no counts if they were too many.
type group struct {
	columns uint64 // a bit for each, by its place among the class's
	counts  []uint32
	// Each combination has one of these: its values' bits side by side, rising; or the first span that has it.
	keys, firsts []uint32
}

func (g group) size() int { return len(g.counts) }

// bits is how many a value takes.
func (c *column) bits() int { return bits.Len(uint(len(c.values) - 1)) }

// chosen appends the values of a set of columns.
func chosen(dst [][]uint32, cols []cells, set uint64) [][]uint32 {
	for ; set != 0; set &= set - 1 {
		dst = append(dst, cols[bits.TrailingZeros64(set)].values)
	}
	return dst
}

// group counts the combinations of a set of columns, unless they are more than limit.
func (c *counter) group(t *Table, cols []cells, set uint64, limit int) (g group) {
	size := 0
	for rest := set; rest != 0 && size <= keyBits; rest &= rest - 1 {
		size += t.columns[cols[bits.TrailingZeros64(rest)].column].bits()
	}
	keys := cols[bits.TrailingZeros64(set)].values
	if size > keyBits || 1<<size/64 > 4*len(keys)+16 {
		var room [maxColumns][]uint32
		g = c.distinct(chosen(room[:0], cols, set), limit)
		g.columns = set
		return g
	}
	c.bySpan = reuse.Resize(c.bySpan, len(keys))
	joined := c.bySpan
	for rest := set & (set - 1); rest != 0; rest &= rest - 1 {
		col := cols[bits.TrailingZeros64(rest)]
		shift, values := t.columns[col.column].bits()%32, col.values[:len(joined)]
		for i, key := range keys[:len(joined)] {
			joined[i] = key<<shift | values[i]
		}
		keys = joined
	}
	if g = c.countKeys(keys, 1<<size); g.size() > limit {
		g = group{}
	}
	g.columns = set
	return g
}

// countKeys counts keys that are below size.
func (c *counter) countKeys(keys []uint32, size int) group {
	most, n := min(len(keys), size)+1, 0
	room := c.room.Take(2 * most)
	found, counts := room[:most], room[most:]
	if len(keys) >= size {
		c.addKeys(keys, size)
		for key, count := range c.byKey[:size] {
			found[n], counts[n], c.byKey[key] = uint32(key), count, 0
			n += bit(count > 0)
		}
		return group{counts: counts[:n], keys: found[:n]}
	}
	for _, key := range keys {
		c.byKey[uint16(key)]++
		c.present[uint16(key)/64] |= 1 << (key % 64)
	}
	for i, word := range c.present[:(size+63)/64] {
		for c.present[i] = 0; word != 0; word &= word - 1 {
			key := uint16(64*i + bits.TrailingZeros64(word))
			found[n], counts[n], c.byKey[key] = uint32(key), c.byKey[key], 0
			n++
		}
	}
	return group{counts: counts[:n], keys: found[:n]}
}

// addKeys adds to byKey some keys that are below size.
func (c *counter) addKeys(keys []uint32, size int) {
	// Each count must wait for the last of its key, so the counts of a few keys are made in four parts.
	if parts := &c.parts; size <= 256 && len(keys) >= 16*size {
		for ; len(keys) > 4; keys = keys[4:] {
			parts[0][uint8(keys[0])]++
			parts[1][uint8(keys[1])]++
			parts[2][uint8(keys[2])]++
			parts[3][uint8(keys[3])]++
		}
		for key := range size {
			c.byKey[key] = parts[0][key] + parts[1][key] + parts[2][key] + parts[3][key]
			parts[0][key], parts[1][key], parts[2][key], parts[3][key] = 0, 0, 0, 0
		}
	}
	for _, key := range keys {
		c.byKey[uint16(key)]++
	}
}

// pairs is distinct for two columns whose values are below some bounds. Most such pairs need no hash.
func (c *counter) pairs(left, right []uint32, leftBound, rightBound, limit int) group {
	if leftBound*rightBound > len(c.byKey) {
		return c.distinct([][]uint32{left, right}, limit)
	}
	right, stride := right[:len(left)], uint32(rightBound)
	firsts, n, i := c.room.Take(min(len(left), leftBound*rightBound)+1), 0, 0
	for ; i < min(len(left), 64); i++ { // among which new pairs are too many for a branch
		count := &c.byKey[uint16(left[i]*stride+right[i])]
		firsts[n] = uint32(i)
		n += bit(*count == 0)
		*count++
	}
	for ; i < len(left); i++ {
		count := &c.byKey[uint16(left[i]*stride+right[i])]
		if *count++; *count == 1 {
			if firsts[n], n = uint32(i), n+1; n > limit {
				break
			}
		}
	}
	g := group{counts: c.room.Take(n), firsts: firsts[:n]}
	for at, i := range g.firsts {
		key := uint16(left[i]*stride + right[i])
		g.counts[at], c.byKey[key] = c.byKey[key], 0
	}
	if n > limit {
		return group{}
	}
	return g
}

// hashRows hashes the combinations of some columns in so many spans from one on.
func hashRows(hashes []uint64, columns [][]uint32, from int) {
	const factor = 0xd1342543de82ef95
	clear(hashes)
	for ; len(columns) > 1; columns = columns[2:] {
		first, second := columns[0][from:][:len(hashes)], columns[1][from:][:len(hashes)]
		for i := range hashes {
			hashes[i] = bits.RotateLeft64((hashes[i]^(uint64(first[i])|uint64(second[i])<<32))*factor+1, 29)
		}
	}
	for _, values := range columns {
		for i, v := range values[from:][:len(hashes)] {
			hashes[i] = bits.RotateLeft64((hashes[i]^uint64(v))*factor+1, 29)
		}
	}
}

// surelyMore reports whether the first spans show that some columns have more than limit combinations. That is the usual
// outcome for many columns, and counting the bits that their hashes set takes far less than a table of them does.
func (c *counter) surelyMore(columns [][]uint32, limit int) bool {
	n := min(len(columns[0]), 2*limit+8)
	if n <= limit || limit >= len(c.marks) {
		return false
	}
	size := bits.Len(uint(limit)) + 3
	marks, found := c.marks[:(1<<size+63)/64], 0
	clear(marks)
	var room [128]uint64
	for from := 0; from < n && found <= limit && 2*found >= from; { // or else they repeat too often to be many
		hashes := room[:min(n-from, len(room), max(limit+1-found, 8))]
		hashRows(hashes, columns, from)
		for _, hash := range hashes {
			at := hash * 0x9e3779b97f4a7c15 >> ((64 - size) & 63)
			found += int(^marks[at/64] >> (at % 64) & 1)
			marks[at/64] |= 1 << (at % 64)
		}
		from += len(hashes)
	}
	return found > limit
}

// distinct counts the combinations of any columns by their hashes. It gives up as soon as they are more than limit.
func (c *counter) distinct(columns [][]uint32, limit int) group {
	if c.surelyMore(columns, limit) {
		return group{}
	}
	n := len(columns[0])
	most := min(n, limit)
	g := group{counts: c.room.Take(most)[:0], firsts: c.room.Take(most)[:0]}
	var room [128]uint64
	c.seen.Reset(min(most, 4*len(room)))
	for from := 0; from < n; {
		hashes := room[:min(n-from, len(room), max(limit+1-g.size(), 8))]
		hashRows(hashes, columns, from)
		for i, hash := range hashes {
			at := int(c.seen.Add(hash, uint32(g.size()+1))) - 1
			if at == g.size() {
				if g.size() == limit {
					return group{}
				}
				g.counts, g.firsts = append(g.counts, 0), append(g.firsts, uint32(from+i))
			}
			g.counts[at]++
		}
		from += len(hashes)
	}
	return g
}
