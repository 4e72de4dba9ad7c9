package attrs

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

const (
	// firstValues is how many values of a key are kept, however rare, while memory lasts.
	firstValues = 512
	// mostValues is how many are kept at all. Those past firstValues must be frequent.
	mostValues = 1024
	// sampleRows is how many spans of a log are sampled evenly, to find rules in.
	sampleRows = 256
	// dropped is the id of a value whose key is not kept.
	dropped = ^uint32(0)
)

// counter counts logs. Its memory is reused from one to the next.
type counter struct {
	*counts
	codes *codes
	adder adder

	valueIDs, classIDs map[uint64]uint32 // by hash, for the current counts
	// By code and by bundle: first how often the log has it, then its id. They are 0 between logs.
	byCode, byBundle []uint32
	seenCodes        []uint32
	seenBundles      []uint32
	heads            []hit    // of each row: its bundle, later its class, and its cell
	ends             []uint32 // of each row's hits
	hits             []hit
	digests          []hit // a key and a digest
	member           []byte
}

// count adds a log to c. A key that would have over room values takes only frequent ones.
func (k *counter) count(c *counts, log [][]uint16, codes *codes, room int) {
	k.counts, k.codes = c, codes
	k.byCode = append(k.byCode, make([]uint32, max(len(codes.items)-len(k.byCode), 0))...)
	k.byBundle = append(k.byBundle, make([]uint32, max(len(codes.bundles)-len(k.byBundle), 0))...)
	k.read(log)
	k.valueIDs, k.classIDs = make(map[uint64]uint32, len(c.values)+len(k.seenCodes)), make(map[uint64]uint32, len(c.classes))
	for i, v := range c.values {
		k.valueIDs[v.hash] = uint32(maxKeys + i)
	}
	for i, class := range c.classes {
		k.classIDs[class.hash] = uint32(i)
	}
	k.identifyBundles()
	k.identifyCodes(room)
	k.addDigests()
	k.translate()
	k.takeSample()
	k.addHits()
	c.tighten()
	for _, code := range k.seenCodes {
		k.byCode[code] = 0
	}
	for _, b := range k.seenBundles {
		k.byBundle[b] = 0
	}
	k.counts, k.codes = nil, nil
}

// read leaves each row's codes in the columns of hits.
func (k *counter) read(log [][]uint16) {
	heads, ends, hits, byCode := k.heads[:0], k.ends[:0], k.hits[:0], k.byCode
	k.seenCodes, k.seenBundles, k.digests = k.seenCodes[:0], k.seenBundles[:0], k.digests[:0]
	for _, chunk := range log {
		for len(chunk) > 0 {
			head, row := uint32(chunk[0])|uint32(chunk[1])<<16, chunk[3:3+chunk[2]]
			chunk = chunk[3+len(row):]
			bundle := head >> cellWidth
			if k.byBundle[bundle]++; k.byBundle[bundle] == 1 {
				k.seenBundles = append(k.seenBundles, bundle)
			}
			for i := 0; i < len(row); i++ {
				code := uint32(row[i])
				if code == digestCode {
					k.digests = append(k.digests, hit{uint32(row[i+1]) | uint32(row[i+2])<<16, uint32(row[i+3]) | uint32(row[i+4])<<16})
					i += 4
					continue
				}
				if code >= longCode {
					i++
					code = (code-longCode)<<16 | uint32(row[i])
				}
				if byCode[code]++; byCode[code] == 1 {
					k.seenCodes = append(k.seenCodes, code)
				}
				hits = append(hits, hit{column: code})
			}
			heads, ends = append(heads, hit{bundle, head & (1<<cellWidth - 1)}), append(ends, uint32(len(hits)))
		}
	}
	k.heads, k.ends, k.hits = heads, ends, hits
}

func (k *counter) identifyBundles() {
	for _, code := range k.seenBundles {
		b := &k.codes.bundles[code]
		id, ok := k.classIDs[b.hash]
		if !ok {
			// A value that goes with an operation, such as a route, is kept however many there are.
			for _, p := range k.codes.steady[b.from:b.to] {
				if value := k.identify(p, 0, func(*fitKey) bool { return true }); value != dropped {
					k.steady = append(k.steady, value)
				}
			}
			id = uint32(len(k.classes))
			k.classIDs[b.hash] = id
			k.classes = append(k.classes, fitClass{op: b.op, hash: b.hash, end: uint32(len(k.steady))})
		}
		k.classes[id].count += k.byBundle[code]
		k.byBundle[code] = id
	}
}

// identify returns a pair's id. A new value joins the remainder unless admit accepts it.
func (k *counter) identify(p *span.Pair, salt uint64, admit func(*fitKey) bool) uint32 {
	if id, ok := k.valueIDs[p.Hash^salt]; ok {
		return id
	}
	key := k.key(p, salt)
	switch {
	case key < 0:
		return dropped
	case p.Opaque:
	case admit(&k.keys[key]):
		return k.addValue(p.Hash^salt, key, p.Type, p.Value)
	default:
		k.keys[key].addDigest(uint32(p.Hash))
	}
	return uint32(key)
}

func (k *counter) addValue(hash uint64, key int, typ span.Type, text string) uint32 {
	id := uint32(maxKeys + len(k.values))
	k.text = append(k.text, text...)
	k.values, k.valueIDs[hash] = append(k.values, fitValue{hash, uint32(len(k.text)), uint8(key), typ}), id
	return id
}

func (k *counter) identifyCodes(room int) {
	var crowded map[uint64]int // by the key's hash: its values in the log, if they may be too many
	if len(k.seenCodes) > room {
		crowded = map[uint64]int{}
		for _, code := range k.seenCodes {
			if p := k.codes.items[code].pair; p != nil {
				crowded[p.KeyHash]++
			}
		}
		slices.SortStableFunc(k.seenCodes, func(a, b uint32) int { return cmp.Compare(k.byCode[b], k.byCode[a]) })
	}
	for _, code := range k.seenCodes {
		it, n := k.codes.items[code], int(k.byCode[code])
		if it.pair == nil {
			k.byCode[code] = k.identifyResource(it.resource, room)
			continue
		}
		k.byCode[code] = k.identify(it.pair, 0, func(key *fitKey) bool {
			// A frequent value is one that could be a cause: with 1% of the spans, and a margin.
			ok := n > 1 && 1000*n >= len(k.heads) && key.values < mostValues ||
				key.values < room && (n > 1 || crowded[it.pair.KeyHash] <= room)
			if ok {
				key.values++
			}
			return ok
		})
	}
}

// identifyResource returns the id of the list of a resource's members, so
// resources that differ only in remainders are one.
func (k *counter) identifyResource(r *span.Resource, room int) uint32 {
	k.member = k.member[:0]
	k.lostKeys = k.lostKeys || len(r.Attrs) > maxAttrs
	for _, p := range r.Attrs[:min(len(r.Attrs), maxAttrs)] {
		id := k.identify(p, memberSalt, func(key *fitKey) bool {
			key.values++
			return key.values <= room
		})
		if id != dropped {
			k.member = binary.AppendUvarint(k.member, uint64(id))
		}
	}
	hash := xxh3.HashSeed(k.member, memberSalt)
	if id, ok := k.valueIDs[hash]; ok {
		return id
	}
	return k.addValue(hash, resourceKey, span.TypeOther, alias(k.member))
}

func (k *counter) addDigests() {
	for _, d := range k.digests {
		if key := slices.IndexFunc(k.keyHashes, func(hash uint64) bool { return uint32(hash) == d.row }); key >= 0 {
			k.keys[key].addDigest(d.column)
		}
	}
}

// translate turns bundles into classes, and hits into pairs of a class and an id.
func (k *counter) translate() {
	kept, from := k.hits[:0], uint32(0)
	for row, to := range k.ends {
		class := k.byBundle[k.heads[row].row]
		k.heads[row].row = class
		for _, h := range k.hits[from:to] {
			if id := k.byCode[h.column]; id != dropped {
				kept = append(kept, hit{class, id})
			}
		}
		from, k.ends[row] = to, uint32(len(kept))
	}
	k.hits = kept
}

// takeSample replaces the sample if this log is longer than a short one before. Beside an even
// sample it takes the first rows of each class, so that rare keys find rules too.
func (k *counter) takeSample() {
	if len(k.heads) <= k.sampledFrom || k.sampledFrom >= 8*sampleRows {
		return
	}
	k.sampledFrom, k.sample = len(k.heads), k.sample[:0]
	taken, extra := make([]uint8, len(k.classes)), 0
	step := len(k.heads)/sampleRows + 1
	from := uint32(0)
	for row, to := range k.ends {
		class := k.heads[row].row
		failed := k.heads[row].column&failedBit != 0
		rare := taken[class] < 2 && extra < sampleRows/2 && (failed || step < 4 || row%4 == 0)
		if rare {
			taken[class]++
			extra++
		}
		if rare || row%step == 0 {
			k.sample = binary.AppendUvarint(binary.AppendUvarint(k.sample, uint64(class)), uint64(to-from))
			for _, h := range k.hits[from:to] {
				k.sample = binary.AppendUvarint(k.sample, uint64(h.column))
			}
		}
		from = to
	}
}

func (k *counter) addHits() {
	k.adder.add(&k.classCells, k.heads, len(k.classes), numCells)
	k.adder.add(&k.byClass, k.hits, len(k.classes), maxKeys+len(k.values))
	cells, from := k.hits[:0], uint32(0)
	for row, to := range k.ends {
		for _, h := range k.hits[from:to] {
			if h.column >= maxKeys {
				cells = append(cells, hit{h.column - maxKeys, k.heads[row].column})
			}
		}
		from = to
	}
	k.adder.add(&k.byCell, cells, len(k.values), numCells)
}
