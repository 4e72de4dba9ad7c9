package group

import (
	"math"
	"slices"

	"tracefold/internal/model/entropy"
	"tracefold/internal/model/tree"
	"tracefold/internal/span/hist"
)

// Floating-point products are rounded by a conversion before they are added to anything, so that
// no CPU fuses the two: a decoder must get the encoder's contexts.

const doubts = 14

var (
	colCentre = entropy.NewColumn("cells/centre", 3*doubts*2)
	colStride = entropy.NewColumn("cells/strides", 24*2)
	colCount  = entropy.NewColumn("cells/counts", 28)
)

// pace is what has been learnt of some spans' durations, in fine buckets.
type pace struct {
	own    float32 // the usual bucket of the time that they do not wait for a child
	doubt  float32 // by how much that is usually off
	cells  float32 // how much those two rest on
	spread float32 // the scale of a logistic distribution that would fit a cell
	spans  float32 // how much that rests on
}

// unknown is the pace of an operation of which nothing is known.
var unknown = pace{own: float32(hist.Fine(1e6)), doubt: 40, spread: 20}

// durations codes a cell's bins, once those of its children are coded. A span takes as long as they do, and some time of its own.
func (c *Coder) durations(cell *Cell) {
	const inherited, memory = 4, 16 // cells
	state, usualStart, count := &c.states[cell.Path], &c.g.UsualStarts[cell.Path], float32(cell.Count)
	wait, p := (state.before+state.stage)/count, &state.pace
	state.before, state.stage = 0, 0
	ofOp, usual := &c.precedents[state.precedent].paces[boolInt(wait > 0)], &c.usual[boolInt(wait > 0)]
	if p.cells == 0 {
		if *p = *ofOp; p.cells == 0 {
			*p = *usual
		}
		p.cells = min(p.cells, inherited)
	}
	expected, share := int(p.own), float32(1)
	if wait > 0 {
		own := middles[expected]
		expected, share = bucketOf(wait+own), (own+1)/(wait+own+1)
	}
	context := 3*min(halfOctaves(1+float32(p.doubt*share)), doubts-1) + min(log2(cell.Count)-1, 4)/2
	centre := c.bins(cell, usualStart.Scale, expected, colCentre.In(2*context+boolInt(p.cells == 0)), p)

	time, own, weight := middles[centre], float32(centre), min(count, 4)
	if wait > 0 {
		own = float32(bucketOf(max(time-wait, time/64)))
	}
	if p.cells > 0 {
		p.doubt += float32((min(float32(max(centre-expected, expected-centre))/share, 200) - p.doubt) / 8)
	}
	p.cells = min(p.cells+weight, memory)
	p.own += float32((own-p.own)*weight) / p.cells
	usual.own += float32((own - usual.own) / memory)
	usual.spread += float32((p.spread - usual.spread) / memory)
	*ofOp = *p
	detached := usualStart.Distance[tree.Async]|usualStart.Distance[tree.Beyond] > 0 && !usualStart.Skewed && cell.Count < 4
	if parent := c.g.Paths[cell.Path].Parent; parent >= 0 && !usualStart.Queued && !detached {
		c.states[parent].await(float32(time*count), len(usualStart.With) > 0 && usualStart.With[0].Chance[0] > Certain/2)
	}
}

// await adds the time of some children, from the last to the first. with says that they share a stage with the next to come.
func (s *pathState) await(time float32, with bool) {
	if s.joined {
		s.stage = max(s.stage, time)
	} else {
		s.before, s.stage = s.before+s.stage, time
	}
	s.joined = with
}

func bucketOf(ns float32) int { return int(hist.Fine(int64(min(ns, 1e18)))) }

// middles has a duration in each fine bucket.
var middles = func() (t [hist.FineBuckets]float32) {
	for b := range t {
		lo, hi := hist.Round(hist.FineScale).Bounds(uint16(b))
		t[b] = float32(lo + (hi-lo)/2)
	}
	return t
}()

// halfOctaves is about twice the logarithm of a positive number.
func halfOctaves(x float32) int { return int(math.Float32bits(x)>>22) - 2*127 }

// bins codes a cell's median, then its spans from there downwards and upwards. It returns the median's fine bucket.
func (c *Coder) bins(cell *Cell, scale uint8, expected int, col entropy.Column, p *pace) int {
	shift, lowHalf := hist.FineScale-scale, (cell.Count+1)/2
	middle, lower, median := 0, uint32(0), 0
	if !c.Reading() {
		for ; lower+cell.Bins[middle].Count < lowHalf; middle++ {
			lower += cell.Bins[middle].Count
		}
		median = int(cell.Bins[middle].Bucket)
	}
	median = expected>>shift + int(c.Int(col, int64(median-expected>>shift)))
	w := walk{stream: c.stream, limit: hist.Round(int(scale)).Len(), count: float32(cell.Count)}
	if !c.Check(median >= 0 && median < w.limit, "a bad bucket") {
		return 0
	}
	if c.Reading() {
		w.bins = append(room(&c.free, int(min(cell.Count, hist.FineBuckets))), Bin{uint16(median), 1})
	} else {
		w.bins = cell.Bins
	}
	if cell.Count > 1 {
		unit := float32(int(1) << shift)
		w.spans = 1 + min(p.spans/4, 4)
		w.buckets = w.spans * p.spread / unit
		if c.Reading() {
			w.side(median, 0, -1, lowHalf-1, 0)
			slices.Reverse(w.bins)
			w.side(median, 0, 1, cell.Count-lowHalf, 0)
		} else {
			w.side(median, middle, -1, lowHalf-1, lowHalf-1-lower)
			w.side(median, middle, 1, cell.Count-lowHalf, cell.Bins[middle].Count-(lowHalf-lower))
		}
		seen := min(w.count-1, 16)
		p.spans = min(p.spans+seen, 24)
		p.spread += (w.allBuckets*unit/(w.count-1) + little - p.spread) * seen / (p.spans + 1)
	}
	if c.Reading() {
		cell.Bins = take(&c.free, len(w.bins))
	}
	return median << shift
}

// Bins codes one histogram of count spans by itself, predicting it from the last.
func (c *Coder) Bins(bins []Bin, count uint32, scale int) ([]Bin, int) {
	scale = hist.FineScale - c.Below(colScale.In(boolInt(c.loneScale < hist.FineScale)), hist.FineScale-scale, hist.FineScale+1)
	cell := Cell{Bins: bins, Count: count}
	if c.loneScale = scale; c.old {
		c.lone = int(c.oldBins(&cell, uint8(scale), int32(c.lone), 3*30, 0).centre)
	} else {
		c.lone = c.bins(&cell, uint8(scale), c.lone, colCentre, new(unknown))
	}
	return cell.Bins, scale
}

// walk codes spans outwards from the median. It takes them to thin out as those of a logistic distribution
// would, and learns its scale on the way: the buckets that were passed, each weighed by its density, for each span.
type walk struct {
	stream
	bins           []Bin
	limit          int
	count          float32
	buckets, spans float32 // of late
	allBuckets     float32
}

// little keeps an estimate above zero.
const little = 1.0 / 64

// side codes so many spans, going one way from a bucket. When writing, that is at a place in bins, and has here of them.
// Where spans are sparse it codes the buckets from each to the next, and elsewhere how many each bucket has.
func (w *walk) side(bucket, at, direction int, left, here uint32) {
	const sparse, memory = -2, 0.9
	buckets, spans, each := w.buckets, w.spans, 1/(w.count+1)
	for left > 0 && !w.Failed() {
		density, step, found := float32(left)*(1-float32(float32(left)*each)), 1, uint32(1)
		if size := halfOctaves(buckets / (spans * density)); size >= sparse { // that of the next gap
			if step = 0; here == 0 && !w.Reading() {
				at += direction
				step, here = direction*(int(w.bins[at].Bucket)-bucket), w.bins[at].Count
			}
			step = w.gap(colStride.In(2*(size-sparse)+boolInt(spans >= 4)), step, min(max(size/2-1, 0), 12))
			bucket, here = bucket+direction*step, here-1
			w.add(bucket, 1)
		} else {
			found = uint32(w.Below(colCount.In(sparse-1-size), int(here), int(left)+1))
			w.add(bucket, found)
			if bucket, here = bucket+direction, 0; left > found && !w.Reading() && int(w.bins[at+direction].Bucket) == bucket {
				at += direction
				here = w.bins[at].Count
			}
		}
		passed := float32(float32(step) * density)
		buckets, spans, left = float32(buckets*memory)+passed+little, float32(spans*memory)+float32(found)+little, left-found
		w.allBuckets += passed
	}
	if w.buckets, w.spans = buckets, spans; w.count >= 16 { // the other side begins in the middle again
		w.buckets, w.spans = 8*(w.allBuckets+1)/w.count, 4
	}
}

// gap codes a number whose lowest bits are noise.
func (w *walk) gap(col entropy.Column, v, noise int) int {
	if w.Reading() {
		return w.R.Below(col, hist.FineBuckets)<<noise | int(w.R.Bits(col, noise))
	}
	w.W.Uint(col, uint64(v>>noise))
	w.W.Bits(col, uint64(v), noise)
	return v
}

// add has a reader count spans in a bucket.
func (w *walk) add(bucket int, spans uint32) {
	if w.R != nil {
		w.found(bucket, spans)
	}
}

func (w *walk) found(bucket int, spans uint32) {
	switch last := &w.bins[len(w.bins)-1]; {
	case !w.Check(bucket >= 0 && bucket < w.limit, "a bad bucket"):
	case int(last.Bucket) == bucket:
		last.Count += spans
	case spans > 0:
		w.bins = append(w.bins, Bin{uint16(bucket), spans})
	}
}
