package sums

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/hist"
)

// A section is one service's rows in one table of a file. A model's sums repeat a row for each window.
// A block of history has each row once, in three parts:
//
//	head    the steps, and each row's key after the prefix that it shares with the last
//	totals  each row's count, errors and histogram over the whole block
//	splits  how that count, those errors and each bucket fall into the steps
//
// Nothing is rounded, so unpacking a section gives back exactly the rows that went in. See docs/internals/formats/sums.md.

// The first byte of such a section, after blockPlain and blockZstd.
const (
	sectionSplit byte = 2 + iota
	sectionLarge      // its rows by step take about partBytes or more
)

func isSection(block []byte) bool { return len(block) > 0 && block[0] >= sectionSplit }

// flagNoSpans is in the key of a series whose rows count no spans, as in GaveUp. Each is stored as a count of one.
const flagNoSpans = 1 << 7

// Grain is how much of a block's section a reader needs. The zero value is each row's total, with its histogram.
// A model's sums always have all their windows and histograms.
type Grain struct {
	ByStep     bool // a row for each step, dated at its start. A total is dated at the start of the block
	CountsOnly bool // no histograms
}

// A series is the rows of one key in a block that have the same flags and bound.

// appendSeriesKey appends all of a row that does not add up. The name has its length at the end, so that similar names share a prefix.
func appendSeriesKey(dst []byte, k Key, v *Value) []byte {
	flags := v.flags()
	if v.Count == 0 {
		flags |= flagNoSpans
	}
	dst = append(append(dst, k.Name...), byte(k.Kind), byte(k.Status), byte(k.Marks), flags)
	dst = binary.AppendUvarint(dst, uint64(math.Round(v.Error*errorUnit)))
	dst = append(dst, k.Dimensions...)
	end := len(dst)
	dst = binary.AppendUvarint(dst, uint64(len(k.Name)))
	slices.Reverse(dst[end:])
	return dst
}

// sectionCoder is scratch space for encoding or decoding sections.
type sectionCoder struct {
	dense             hist.Dense
	total             hist.Histogram
	place             [hist.FineBuckets]int32 // of each bucket in total
	counts            []uint64                // by step: the spans, then the errors, then the spans with a duration
	grid              []uint64                // by bucket of total, and then by step
	spread            spread
	totals, splits    bitWriter
	byStep            []hist.Histogram
	key, id, value    []byte
	rows              []byte
	suffixes, lengths []byte // of the head
	rowBytes          int    // about what the section at hand takes when it is unpacked
}

var sectionCoders = sync.Pool{New: func() any { return new(sectionCoder) }}

func zeroed(buf []uint64, n int) []uint64 { return append(buf[:0], make([]uint64, n)...) }

// begin starts to encode a section.
func (c *sectionCoder) begin() {
	c.totals.b, c.splits.b, c.suffixes, c.lengths, c.key = c.totals.b[:0], c.splits.b[:0], c.suffixes[:0], c.lengths[:0], c.key[:0]
	c.rowBytes = 0
}

// add adds a series, which has a value for each step. Keys take least room if they come in order.
func (c *sectionCoder) add(key []byte, values []Value) {
	totalsAt, splitsAt, shared := len(c.totals.b), len(c.splits.b), 0
	c.encodeSeries(values)
	for i := range values {
		if values[i].Count > 0 {
			c.rowBytes += len(key) + 10 + 2*len(values[i].Durations)
		}
	}
	for shared < min(len(c.key), len(key)) && c.key[shared] == key[shared] {
		shared++
	}
	c.suffixes, c.key = append(c.suffixes, key[shared:]...), append(c.key[:shared], key[shared:]...)
	for _, n := range [...]int{shared, len(key) - shared, len(c.totals.b) - totalsAt, len(c.splits.b) - splitsAt} {
		c.lengths = binary.AppendUvarint(c.lengths, uint64(n))
	}
}

// finish returns the section. steps is their starts, in milliseconds from that of the block.
func (c *sectionCoder) finish(steps []int64) []byte {
	head, before := binary.AppendUvarint(c.rows[:0], uint64(len(steps))), int64(0)
	for _, step := range steps {
		head, before = binary.AppendVarint(head, step-before), step
	}
	c.rows = append(codec.AppendBytes(binary.AppendUvarint(head, uint64(len(c.totals.b))), c.suffixes), c.lengths...)
	first := sectionSplit
	if c.rowBytes >= partBytes {
		first = sectionLarge
	}
	return slices.Concat(codec.AppendBytes([]byte{first}, compressed(c.rows)), c.totals.b, c.splits.b)
}

// compressed returns some bytes as decompressed reads them.
func compressed(b []byte) []byte {
	if packed := compressor.EncodeAll(b, append(make([]byte, 0, 64+len(b)/2), blockZstd)); len(packed) <= len(b) {
		return packed
	}
	return slices.Concat([]byte{blockPlain}, b)
}

func (c *sectionCoder) encodeSeries(values []Value) {
	steps, totals := len(values), [3]uint64{}
	c.counts = zeroed(c.counts, 3*steps)
	for step := range values {
		v := &values[step]
		for i, n := range [...]uint64{v.Count, v.Errors, v.Durations.Count()} {
			c.counts[i*steps+step], totals[i] = n, totals[i]+n
		}
	}
	c.addUp(values)
	c.totals.gamma(totals[0])
	c.totals.related(totals[1], totals[0])
	if c.totals.related(totals[2], totals[0]); totals[2] > 0 {
		c.totals.histogram(c.total, totals[2])
	}
	if c.totals.align(); steps == 1 {
		return
	}
	defer c.splits.align()
	c.spread.even(steps)
	for i, n := range totals {
		own := c.counts[i*steps:][:steps]
		if i > 0 && n == totals[0] {
			if slices.Equal(own, c.counts[:steps]) {
				c.splits.bits(1, 1)
				continue
			}
			c.splits.bits(0, 1)
		}
		if n > 0 {
			c.encodeSplits(hist.Histogram{{Count: n}}, own)
		}
	}
	if len(c.total) < 2 {
		return
	}
	c.grid = zeroed(c.grid, len(c.total)*steps)
	for i, b := range c.total {
		c.place[b.Index] = int32(i)
	}
	for step := range values {
		for _, b := range values[step].Durations {
			c.grid[int(c.place[b.Index])*steps+step] = b.Count
		}
	}
	c.spread.like(c.counts[2*steps:], totals[2])
	c.encodeSplits(c.total, c.grid)
}

// addUp sets c.total to the sum of some values' histograms.
func (c *sectionCoder) addUp(values []Value) {
	c.total = c.total[:0]
	several := false
	for i := range values {
		if h := values[i].Durations; len(c.total) == 0 {
			c.total = append(c.total, h...)
		} else if len(h) > 0 {
			several = true
			c.dense.Add(h)
		}
	}
	if several {
		c.dense.Add(c.total)
		c.total = c.dense.Take(c.total)
	}
}

// encodeSplits writes how widely the counts in a grid vary, and then the split of each of its totals.
func (c *sectionCoder) encodeSplits(totals hist.Histogram, grid []uint64) {
	s, steps := &c.spread, len(grid)/len(totals)
	if len(s.steps) == 1 {
		return
	}
	var missed, byChance uint64
	for i, b := range totals {
		if s.few(b.Count) {
			continue
		}
		scale := bitLength(b.Count/uint64(len(s.steps))) / 2
		for j, step := range s.steps {
			missed += zigzag(grid[i*steps+step]-s.forecast(b.Count, j)) << 4 >> scale
			byChance += 3 << 4
		}
	}
	s.extra = bitLength(missed / max(byChance, 1))
	c.splits.gamma(uint64(s.extra))
	for i, b := range totals {
		c.splits.split(b.Count, grid[i*steps:][:steps], s)
	}
}

// unpackSection calls fn with the rows of a section, whenever it has so many bytes of them, and at its end. fn may keep them.
func unpackSection(section []byte, grain Grain, atOnce int, fn func(rows []byte) error) (err error) {
	c := sectionCoders.Get().(*sectionCoder)
	defer sectionCoders.Put(c)
	c.rows = c.rows[:0]
	ok := c.decode(section[1:], grain, func() bool {
		if len(c.rows) >= atOnce {
			err, c.rows = fn(slices.Clone(c.rows)), c.rows[:0]
		}
		return err == nil
	})
	if !ok {
		return cmp.Or(err, fmt.Errorf("%w: a section of a block of history", codec.ErrCorrupt))
	}
	return fn(slices.Clone(c.rows))
}

// decode appends a section's rows to c.rows, and asks after each series whether to go on. It reports whether it got to a proper end.
func (c *sectionCoder) decode(section []byte, grain Grain, goOn func() bool) bool {
	body := codec.NewReader(section)
	packed := body.Bytes()
	if len(packed) == 0 || isSection(packed) {
		return false
	}
	unpacked, err := decompressed(packed, nil)
	head := codec.NewReader(unpacked)
	steps, before := make([]int64, head.Count()), int64(0)
	for i := range steps {
		steps[i] = before + head.Varint()
		before = steps[i]
	}
	length := func() int { return int(min(head.Uvarint(), math.MaxInt32)) }
	totals, suffixes := codec.NewReader(body.Take(length())), codec.NewReader(head.Bytes())
	ok := err == nil && len(steps) > 0
	for c.key = c.key[:0]; ok && head.Len() > 0 && head.Err() == nil; {
		shared := min(length(), len(c.key))
		c.key = append(c.key[:shared], suffixes.Take(length())...)
		// Each reader sees what follows its own bytes too, so that it mostly loads whole words.
		total, split := bitReader{b: totals.Peek()}, bitReader{b: body.Peek()}
		totals.Take(length())
		body.Take(length())
		ok = c.decodeSeries(&total, &split, steps, grain) && total.ok() && split.ok() && goOn()
	}
	return ok && head.Err() == nil && body.Err() == nil && totals.Err() == nil && suffixes.Err() == nil
}

// parseKey sets c.id to the Row.ID of c.key, and returns the rest of that.
func (c *sectionCoder) parseKey() (flags byte, bound uint64, ok bool) {
	c.id = append(c.id[:0], c.key[max(len(c.key)-binary.MaxVarintLen32, 0):]...)
	slices.Reverse(c.id)
	nameBytes, n := binary.Uvarint(c.id)
	if n <= 0 {
		return 0, 0, false
	}
	in := codec.NewReader(c.key[:len(c.key)-n])
	c.id = append(codec.AppendBytes(c.id[:0], in.Take(int(nameBytes))), in.Take(3)...)
	flags, bound = in.Byte(), in.Uvarint()
	c.id = codec.AppendBytes(c.id, in.Peek())
	return flags, bound, in.Err() == nil
}

func (c *sectionCoder) decodeSeries(total, split *bitReader, steps []int64, grain Grain) bool {
	flags, bound, ok := c.parseKey()
	emit := func(window int64, count, errors uint64, h hist.Histogram) {
		if flags&flagNoSpans != 0 {
			count = 0
		}
		c.value = appendCounts(c.value[:0], flags&^flagNoSpans, count, errors, bound, h)
		c.rows = codec.AppendBytes(append(binary.AppendVarint(c.rows, window), c.id...), c.value)
	}
	count := total.gamma()
	totals := [...]uint64{count, total.related(count), total.related(count)}
	if c.total = c.total[:0]; totals[2] > 0 && !grain.CountsOnly {
		c.total = total.histogram(c.total, totals[2])
	}
	switch {
	case !grain.ByStep:
		emit(0, count, totals[1], c.total)
	case len(steps) == 1:
		emit(steps[0], count, totals[1], c.total)
	default:
		c.decodeSplits(split, totals, len(steps))
		for step, window := range steps {
			if c.counts[step] > 0 {
				emit(window, c.counts[step], c.counts[len(steps)+step], c.byStep[step])
			}
		}
	}
	return ok
}

// decodeSplits sets c.counts, and c.byStep to the parts of c.total.
func (c *sectionCoder) decodeSplits(in *bitReader, totals [3]uint64, steps int) {
	s := &c.spread
	s.even(steps)
	c.counts = zeroed(c.counts, 3*steps)
	for i, n := range totals {
		if own := c.counts[i*steps:][:steps]; i > 0 && n == totals[0] && in.bits(1) == 1 {
			copy(own, c.counts)
		} else if n > 0 {
			s.extra = uint(min(in.gamma(), 64))
			in.split(n, own, s)
		}
	}
	for len(c.byStep) < steps {
		c.byStep = append(c.byStep, nil)
	}
	for step := range steps {
		c.byStep[step] = c.byStep[step][:0]
	}
	if len(c.total) == 0 || in.bad {
		return
	}
	c.grid = zeroed(c.grid, steps)
	if s.like(c.counts[2*steps:], totals[2]); len(c.total) == 1 {
		copy(c.grid, c.counts[2*steps:])
	} else if len(s.steps) > 1 {
		s.extra = uint(min(in.gamma(), 64))
	}
	for _, b := range c.total {
		if len(c.total) > 1 {
			in.split(b.Count, c.grid, s)
		}
		for _, step := range s.steps {
			if n := c.grid[step]; n > 0 {
				c.byStep[step], c.grid[step] = append(c.byStep[step], hist.Bucket{Index: b.Index, Count: n}), 0
			}
		}
	}
}
