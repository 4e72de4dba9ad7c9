package values

import (
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
)

// band gives a class its bands. If some of its spans have a cause and others do not,
// each bucket is a band, until widenBands knows which matter.
func (b *builder) band(c *Class, s *spans) {
	t := b.t
	var everywhere uint16
	for _, f := range c.fixed {
		everywhere |= t.columns[f.column].causes[f.value]
	}
	for i := 0; everywhere != 0 && i < len(s.buckets); i++ {
		b.addDuration(everywhere, s.buckets[i], 1)
	}
	var places []uint32 // by bucket, from the least
	var least uint16
	for i := range c.factors {
		f := &c.factors[i]
		if !slices.ContainsFunc(f.columns, func(column int) bool { return b.causal>>column&1 == 1 }) {
			continue
		}
		b.someSubsets = t.subset(f, b.someSubsets[:0])
		if f.subsets = b.subsets.Clone(b.someSubsets); len(f.subsets) == 1 && f.subsets[0].causes == 0 {
			continue
		}
		if places == nil {
			least, places, c.bands = b.narrowBands(s.buckets)
		}
		for p := range f.subsets {
			b.subsetOf[f.subsets[p].causes] = uint16(p)
		}
		b.bySpan = reuse.Zeroed(b.bySpan, len(s.buckets))
		causes := b.bySpan
		for _, col := range s.varying {
			if of := t.columns[col.column].causes; b.causal>>col.column&1 == 1 && slices.Contains(f.columns, col.column) {
				for at, v := range col.values[:len(causes)] {
					causes[at] |= uint32(of[v])
				}
			}
		}
		f.quotas = b.counts.Zeroed(len(c.bands) * len(f.subsets))
		countQuotas(f.quotas, len(f.subsets), s.buckets, least, places, causes, &b.subsetOf)
		for band := range c.bands {
			for p, n := range f.band(band) {
				b.addDuration(f.subsets[p].causes, c.bands[band].from, n)
			}
		}
		if len(f.subsets) == 1 {
			f.quotas = nil
		}
	}
	if places == nil {
		c.bands = b.bands.Clone([]band{{0, uint32(len(s.buckets))}})
	}
}

// countQuotas counts spans by band and subset. places has the band of each bucket from the least on.
//
//go:noinline
func countQuotas(quotas []uint32, subsets int, buckets []uint16, least uint16, places, causes []uint32, subsetOf *[1 << maxCauses]uint16) {
	causes = causes[:len(buckets)]
	for at, bucket := range buckets {
		quotas[int(places[bucket-least])*subsets+int(subsetOf[causes[at]%(1<<maxCauses)])]++
	}
}

// narrowBands returns a band for each bucket that has spans, and each bucket's band from the least on.
func (b *builder) narrowBands(durations []uint16) (least uint16, places []uint32, bands []band) {
	least, most := durations[0], durations[0]
	for _, bucket := range durations {
		least, most = min(least, bucket), max(most, bucket)
	}
	places = b.room.Zeroed(int(most-least) + 1)
	for _, bucket := range durations {
		places[bucket-least]++
	}
	bands, used := b.bands.Take(min(len(places), len(durations))), 0
	for i, n := range places {
		places[i], bands[used] = uint32(used), band{least + uint16(i), n}
		used += bit(n > 0)
	}
	return least, places, bands[:used]
}

func (b *builder) addDuration(causes, bucket uint16, n uint32) {
	for ; causes != 0; causes &= causes - 1 {
		d := &b.durations[bits.TrailingZeros16(causes)]
		d[0][bucket] += n
		d[1][bucket] += n * uint32(bit(b.server))
	}
}

// ranked has, for each bucket, the spans in it and in those before it.
type ranked [buckets]uint64

func (r *ranked) of(counts *[buckets]uint32) {
	var below uint64
	for bucket, n := range counts {
		below += uint64(n)
		r[bucket] = below
	}
}

// percentile returns the bucket of a nearest-rank percentile, and false if there are no spans.
func (r *ranked) percentile(percent uint64) (uint16, bool) {
	total := r[buckets-1]
	bucket, _ := slices.BinarySearch(r[:], (percent*total+99)/100)
	return uint16(bucket), total > 0
}

// percents are the percentiles of a cause that keep their buckets.
var percents = []uint64{1, 50, 90, 99}

// widenBands joins each class's bands into octaves, but for the buckets that hold the percents of its causes.
func (b *builder) widenBands() {
	t := b.t
	var edges [buckets + 1]uint16 // the causes that need a band to start here
	var tails [buckets + 1]uint16 // those of them that are shared, and whose p99 that edge decides
	for i := range t.causes {
		c := &t.causes[i]
		var ranks [2]ranked
		ranks[0].of(&b.durations[i][0])
		ranks[1].of(&b.durations[i][1])
		// A span that is aimed at a band tends to get its nearest duration, so a wide band would make the cause seem slighter.
		k := b.found[i].key
		width := 1 << scale >> bit((k.shared || k.resource) && t.isChief(i))
		for bucket := 0; bucket < buckets; bucket += width {
			edges[bucket] |= 1 << i
		}
		for j := 0; j < 2*len(percents) && len(c.pairs) == 1; j++ {
			if bucket, ok := ranks[j%2].percentile(percents[j/2]); ok {
				edges[bucket] |= 1 << i
				edges[bucket+1] |= 1 << i
			}
		}
		all, _ := ranks[0].percentile(99)
		servers, ok := ranks[1].percentile(99)
		if c.tails = [2]uint16{all, all}; ok {
			c.tails = [2]uint16{min(all, servers), max(all, servers)}
		}
		for j := 0; j < 4 && (k.shared || k.resource); j++ {
			tails[int(c.tails[j/2])+j%2] |= 1 << i
		}
		if high, _ := ranks[0].percentile(95); c.reported() {
			for bucket, n := range b.durations[i][0] {
				if last := len(c.durations) - 1; n > 0 && last >= 0 && uint16(bucket) <= high {
					c.durations[last] = band{uint16(bucket), c.durations[last].n + n}
				} else if n > 0 {
					c.durations = append(c.durations, band{uint16(bucket), n})
				}
			}
		}
	}
	for i := range t.classes {
		t.classes[i].widen(&edges, &tails)
	}
}

func (c *Class) widen(edges, tails *[buckets + 1]uint16) {
	var causes uint16
	banded := make([]*factor, 0, 8)
	for i := range c.factors {
		if f := &c.factors[i]; f.quotas != nil {
			banded = append(banded, f)
			for _, p := range f.subsets {
				causes |= p.causes ^ f.subsets[0].causes
			}
		}
	}
	// merge adds each band to the one before, unless apart says otherwise.
	merge := func(apart func(last, next int) bool) {
		last := 0
		for next := 1; next < len(c.bands); next++ {
			fresh := apart(last, next)
			if last += bit(fresh); fresh {
				c.bands[last] = c.bands[next]
			} else {
				c.bands[last].n += c.bands[next].n
			}
			for _, f := range banded {
				to, kept := f.band(last), uint32(bit(!fresh))
				for p, n := range f.band(next) {
					to[p] = to[p]*kept + n
				}
			}
		}
		c.bands = c.bands[:last+1]
	}
	from := c.bands[0].from
	merge(func(_, next int) bool {
		// There is no edge between the last band's start and the bucket that was added to it last.
		searched := from
		from = c.bands[next].from
		for at := from; at > searched; at-- {
			if edges[at]&causes != 0 {
				c.bands[next].from = at
				return true
			}
		}
		return false
	})
	// Neighbours whose spans are all of the same subsets need no edge between them, unless aims must know of it.
	merge(func(last, next int) bool {
		decides := slices.ContainsFunc(tails[c.bands[last].from+1:c.bands[next].from+1], func(of uint16) bool { return of&causes != 0 })
		return decides || slices.ContainsFunc(banded, func(f *factor) bool {
			p := slices.Index(f.band(last), c.bands[last].n)
			return p < 0 || f.band(next)[p] != c.bands[next].n
		})
	})
	c.bands[0].from = 0
	for _, f := range banded {
		if f.quotas = f.quotas[:len(c.bands)*len(f.subsets)]; len(c.bands) == 1 {
			f.quotas = nil
		}
	}
}

// band returns each subset's spans in a band.
func (f *factor) band(band int) []uint32 { return f.quotas[band*len(f.subsets):][:len(f.subsets)] }
