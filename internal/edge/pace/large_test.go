package pace

import (
	"slices"
	"testing"
	"time"
)

// few is the load of one edge of a large region: 18,000 spans a second.
const few = 0.115

// large returns such an edge. Reading from all the others costs it so much of its core, which makes its first guess at fitting far too high.
func large(reading float64) *region {
	r := newRegion()
	r.trails, r.read = 3, reading/few
	return r
}

// D560.
func TestAnEstimateAloneCostsNoDetail(t *testing.T) {
	for _, reading := range []float64{0.2, 0.3, 0.4} {
		for _, merging := range []float64{0.02, 0.1} {
			r := large(reading)
			r.merge = merging / few
			if r.run(900, few); r.lossy+r.refused > 0 {
				t.Errorf("with %v of a core for reading and %v for merges, %d s lost detail and %d s refused; %.2f of the traces were whole", reading, merging, r.lossy, r.refused, r.whole)
			}
		}
	}
}

// D560. The fewer traces it keeps whole, the less it learns of what they cost.
func TestARegionWithRoomComesBackToWholeTraces(t *testing.T) {
	for _, reading := range []float64{0.2, 0.3, 0.4} {
		r := large(reading).run(120, few)
		if r.run(300, 10*few); r.whole > 0.2 {
			t.Errorf("with %v of a core for reading, a flood left %.2f of the traces whole", reading, r.whole)
		}
		if r.run(180, few); r.run(600, few).lossy+r.refused > 0 || r.snap.Last().Limit != 0 {
			t.Errorf("with %v of a core for reading, %d s lost detail and %d s refused; %.2f of the traces were whole", reading, r.lossy, r.refused, r.whole)
		}
	}
}

// D560.
func TestOnlyANodeWithoutRoomLowersTheShare(t *testing.T) {
	wrong := large(0.4).run(20, few).report
	if wrong.Whole*few*capacity/spanBytes < 1.2 {
		t.Fatalf("the estimate is not too high: %+v", wrong)
	}
	alone, beside := warm(0).run(240, 1.3), warm(0)
	// It has as much room in a region with more spans for each node.
	wrong.Whole, wrong.Counted = wrong.Whole*few, wrong.Counted*few
	beside.others = slices.Repeat([]Report{wrong}, 82)
	beside.run(400, 1.3)
	if alone.run(600, 1.3); beside.run(600, 1.3).whole < alone.whole-0.03 || beside.refused > 0 || beside.age > 140 {
		t.Errorf("%.2f of the traces were whole where %.2f fit, %d s refused, and data was %d s old", beside.whole, alone.whole, beside.refused, beside.age)
	}
}

// D601. Its host withholds much of its core, so it is at work nearly all the time, and its costs say that it cannot keep up. But it does.
func TestAFewFullNodesThatKeepUpCostNoDetail(t *testing.T) {
	for _, reading := range []float64{0.1, 0.2, 0.3} {
		for _, part := range []float64{0.8, 0.9, 0.97} {
			r, usual := large(reading), large(reading)
			r.core = (few*(r.intake+r.fit+r.merge) + reading) / part
			var lost int
			for range 900 {
				usual.second(few)
				r.others = slices.Repeat([]Report{usual.report}, 82)
				lost += r.run(1, few).lossy + r.refused
			}
			if lost > 0 {
				t.Errorf("with %v of a core for reading, which takes it to %v of its time, %d s refused or lost detail", reading, part, lost)
			}
		}
	}
}

// D601.
func TestOneOfManyNodesThatCannotKeepUpHasTracesCounted(t *testing.T) {
	for _, load := range []float64{1.1, 1.3, 1.6, 2} {
		r := warm(0)
		fast := r.report
		fast.Whole, fast.Counted = fast.Whole/4, fast.Counted/4
		r.others = slices.Repeat([]Report{fast}, 20)
		if minutes := r.run(1800, load).minutes(); r.age > 140 || slices.Min(minutes) < min(load, 1.1) || load < 1.5 && r.refused > 0 {
			t.Errorf("at a load of %v, data was %d s old, and the minutes took %v", load, r.age, minutes)
		}
	}
}

// D1571. It begins without the writers' dictionaries, which cost it three times as much as all its work will.
func TestAReplayThatGainsLimitsNothingInALargeRegion(t *testing.T) {
	for _, gains := range []bool{true, false} {
		r, usual := large(0.2).run(200, few).replay(80), large(0.2).run(200, few)
		r.meter, r.others = NewMeter(time.Unix(0, r.snap.Last().Time)), slices.Repeat([]Report{usual.report}, 63)
		r.read = 1.2 / few
		refused := r.run(15, few).refused
		if gains {
			r.read = usual.read
		}
		if refused += r.run(120, few).refused; refused > 0 == gains || gains && r.lossy > 0 {
			t.Errorf("that it gains is %v, and %d s refused and %d lost detail", gains, refused, r.lossy)
		}
	}
}

// D1572. Nearly all of its reading is the definitions of the writers' new dictionaries, and it has fitted nothing yet.
func TestTheFirstSecondsOfALargeRegionAreNoFlood(t *testing.T) {
	for _, reading := range []float64{0.4, 0.5, 0.6} {
		r := large(reading)
		r.share = 1.0 / 64
		var lost int
		for range 60 {
			r.others = slices.Repeat([]Report{r.report}, 63)
			lost += r.run(1, few).lossy + r.refused
			if r.report.Whole*few*capacity/spanBytes > 1.5 {
				t.Fatalf("with %v of a core for reading, it expects to need %.1f cores", reading, r.report.Whole*few*capacity/spanBytes)
			}
		}
		if lost > 0 {
			t.Errorf("with %v of a core for reading, %d s refused or lost detail", reading, lost)
		}
	}
}
