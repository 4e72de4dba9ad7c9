package analysis

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

var (
	truthSeeds = flag.Uint64("truth.seeds", 1, "how many draws the tests of drawn incidents make")
	firstSeed  = flag.Uint64("truth.first", 0, "the seed of their first draw")
)

// trouble is a level of one measure in some minutes of a region. A later one takes an earlier one's place.
type trouble struct {
	region   string
	from, to int
	level    int  // from 1 to 3
	other    bool // it is of another measure than the drawing's
}

const (
	drawnMinutes, drawnFirst = 38, 24 // the windows in all, and when the pages are first read
	downRegion, down, up     = "r4", 15, 23
)

var drawnRegions = []string{"r1", "r2", "r3", downRegion}

// incidents returns each service's troubles, which begin at a and take a turn at b.
func incidents(a, b int) map[string][]trouble {
	const on = drawnMinutes
	in := func(region string, from, to, level int) trouble { return trouble{region, from, to, level, false} }
	return map[string][]trouble{
		"steady":          nil,
		"worsens":         {in("r1", a, on, 1), in("r1", b, on, 3)},
		"eases":           {in("r1", a, on, 1), in("r1", a, b, 3)},
		"peaks":           {in("r1", a, on, 1), in("r1", b, b+7, 3)},
		"returns":         {in("r1", a, a+5, 2), in("r1", b+6, on, 2)},
		"spreads":         {in("r1", a, on, 2), in("r2", b, on, 2)},
		"spreads-soon":    {in("r1", a, on, 2), in("r2", a+2, on, 3)},
		"spreads-worse":   {in("r1", a, on, 2), in("r2", b, on, 3), in("r3", b+8, on, 1)},
		"partly-recovers": {in("r1", a, on, 2), in("r2", a, b, 3)},
		"everywhere":      {in("r1", a, on, 3), in("r2", a, on, 3), in("r3", a, on, 3)},
		"two-troubles":    {in("r1", a, on, 2), {"r2", a, on, 2, true}},
		"with-an-outage":  {in("r1", a, on, 2), in(downRegion, a, on, 2)},
	}
}

// sent is what a service sent in one window of a region.
type sent struct {
	spans, failed int
	weight        float64
	takes         time.Duration
	measure       string // that is in trouble, if any
}

// drawing is the truth of some incidents, by service, region and minute.
type drawing map[string]map[string][]sent

func draw(random *rand.Rand, all map[string][]trouble, measure string, perWindow int, sampled bool) drawing {
	d := drawing{}
	for _, service := range slices.Sorted(maps.Keys(all)) {
		d[service] = map[string][]sent{}
		for _, region := range drawnRegions {
			for minute := range drawnMinutes {
				w, levels := sent{weight: 1}, map[string]int{}
				for _, t := range all[service] {
					if t.region == region && t.from <= minute && minute < t.to {
						if w.measure = measure; t.other {
							w.measure = map[bool]string{true: "p", false: errorShare}[measure == errorShare]
						}
						levels[w.measure] = t.level
					}
				}
				mean := float64(perWindow) * []float64{1, 0.35, 0.15, 0}[levels[traffic]]
				if sampled && (region == "r1" || minute%2 == 0 && measure != traffic) {
					w.weight = 4
				}
				if w.spans = int(max(mean+math.Sqrt(mean)*random.NormFloat64(), 0)); region == downRegion && down <= minute && minute < up {
					w.spans, w.weight = 0, 0
				}
				w.takes = []time.Duration{10, 30, 90, 300}[levels["p"]] * ms
				for range w.spans {
					if random.Float64() < []float64{0.01, 0.25, 0.5, 0.9}[levels[errorShare]] {
						w.failed++
					}
				}
				d[service][region] = append(d[service][region], w)
			}
		}
	}
	return d
}

// play delivers some minutes. Every service has three like tenants.
func (d drawing) play(s *site, from, to int) {
	for minute := from; minute < to; minute++ {
		for _, region := range drawnRegions {
			if d["steady"][region][minute].weight == 0 {
				s.Outage(region, at(0), minute, minute+1)
				continue
			}
			var flows []flow
			for _, service := range slices.Sorted(maps.Keys(d)) {
				w := d[service][region][minute]
				for i := range 3 {
					attrs := map[string]string{"tenant": fmt.Sprint("t", (i+minute)%3)}
					if w.weight > 1 {
						attrs[span.DimSampling] = "c"
					}
					for failing, n := range []int{w.spans - w.failed, w.failed} {
						flows = append(flows, flow{Service: service, Operation: "GET /", PerSecond: float64((n + i) / 3), Takes: w.takes, Failing: float64(failing), Attrs: attrs})
					}
				}
			}
			s.Play(region, at(0), minute, minute+1, func(m float64) []flow { return when(m, float64(minute), float64(minute)+0.01, flows, nil) })
		}
	}
}

func minuteOf(t time.Time) int { return int(t.Sub(at(0)) / time.Minute) }

// holds reports whether a figure is that of some regions in the minutes [from, to).
func (d drawing) holds(service string, regions []string, from, to int, measure string, figure float64) bool {
	var spans, failed, rate, surelyBelow, maybeBelow float64
	for _, region := range regions {
		var own, seconds float64
		for _, w := range d[service][region][from:to] {
			n := w.weight * float64(w.spans)
			own, seconds, failed = own+n, seconds+60*min(w.weight, 1), failed+w.weight*float64(w.failed)
			surelyBelow += when(figure, 1.5*float64(w.takes), never, n, 0)
			maybeBelow += when(figure, float64(w.takes)/1.5, never, n, 0)
		}
		spans, rate = spans+own, rate+own/seconds
	}
	for _, p := range percentiles {
		if p.name == measure {
			return surelyBelow <= (p.q+0.001)*spans && (p.q-0.001)*spans <= maybeBelow
		}
	}
	return math.Abs(figure-map[string]float64{errorShare: failed / spans, traffic: rate}[measure]) < 1e-6
}

// check returns what is wrong with a service's changes in the minutes [0, to).
func (d drawing) check(service string, troubles []trouble, found []change, to int, overview bool) (wrong []string) {
	until := func(c change) int { return when(float64(minuteOf(c.End)), 0, never, minuteOf(c.End), to) }
	for _, c := range found {
		start, s := minuteOf(c.Start), c.Shifts[0]
		regions := slices.DeleteFunc(slices.Clone(c.Regions), func(r string) bool { return slices.Contains(c.Without, r) })
		if slices.Contains(c.Regional, s.Measure) {
			regions = []string{c.Region}
		}
		for _, r := range c.Regions {
			if w := d[service][r][min(start+1, to-1)]; w.measure == "" || w.measure[0] != s.Measure[0] || len(c.Shifts) > 1 || c.Cause != (cause{}) {
				wrong = append(wrong, fmt.Sprintf("%s had no such trouble in minute %d", r, start))
			}
		}
		if c.Latest {
			start = max(until(c)-latestWindows, start+1)
		}
		if !d.holds(service, regions, start, until(c), s.Measure, s.After) || !d.holds(service, regions, minuteOf(c.Base.From), minuteOf(c.Base.To), s.Measure, s.Before) {
			wrong = append(wrong, fmt.Sprintf("%v is not of %v", s, regions))
		}
		for _, r := range c.Regions {
			if slices.ContainsFunc(d[service][r][minuteOf(c.Base.From):minuteOf(c.Base.To)], func(w sent) bool { return w.measure != "" }) {
				wrong = append(wrong, "the baseline has trouble in "+r)
			}
		}
	}
	for i, t := range troubles {
		// The overview leaves out what is over. A later level of the same trouble need not be a change of its own.
		if t.from+4 > to || overview && t.to < to || i > 0 && troubles[0].region == t.region && troubles[0].to > t.from {
			continue
		}
		if !slices.ContainsFunc(found, func(c change) bool {
			return slices.Contains(c.Regions, t.region) && c.Start.Sub(at(t.from)).Abs() <= time.Minute && max(until(c)-min(t.to, to), min(t.to, to)-until(c)) <= 1
		}) {
			wrong = append(wrong, fmt.Sprintf("%+v is not listed", t))
		}
	}
	return wrong
}

func told(found []change) (all []string) {
	for _, c := range found {
		all = append(all, fmt.Sprint(c.Regions, minuteOf(c.Start), max(minuteOf(c.End), 0), c.Shifts, c.Regional, c.Without, minuteOf(c.Base.From), minuteOf(c.Base.To)))
	}
	slices.Sort(all)
	return all
}

// load is the traffic of a drawing, and the measure of its troubles.
type load struct {
	measure   string
	perWindow int
	sampled   bool
}

func (how load) check(t *testing.T, random *rand.Rand) {
	turn := 17 + random.IntN(3)
	s, all := newSite(t), incidents(8+random.IntN(3), turn)
	d := draw(random, all, how.measure, how.perWindow, how.sampled)
	read := func(to int) map[string][]string {
		answers, overview := map[string][]string{}, s.changes(0, to)
		for service, troubles := range all {
			own := s.changes(0, to, "service", service)
			listed := slices.DeleteFunc(slices.Clone(overview), func(c change) bool { return c.Service != service })
			if wrong := d.check(service, troubles, own, to, false); len(wrong) > 0 {
				t.Errorf("%s up to minute %d has %q: %q", service, to, told(own), wrong)
			} else if wrong := d.check(service, troubles, listed, to, true); len(wrong) > 0 {
				t.Errorf("%s up to minute %d has %q on the overview: %q", service, to, told(listed), wrong)
			}
			answers[service] = told(own)
		}
		return answers
	}
	d.play(s, 0, turn)
	early := read(turn)
	d.play(s, turn, drawnFirst)
	read(drawnFirst)
	d.play(s, drawnFirst, drawnMinutes)
	read(drawnMinutes)
	if got := get[struct{ Failing, Slow []suspect }](s, route("attributes", 0, drawnMinutes, "service", "steady")); len(got.Failing)+len(got.Slow) > 0 {
		t.Errorf("in steady traffic with like tenants, these are blamed: %+v", got)
	}
	for service, later := range read(turn) {
		if !slices.Equal(later, early[service]) {
			t.Errorf("%s up to minute %d had %q, and later %q", service, turn, early[service], later)
		}
	}
}

func TestChangesAreTheTruthOfTheirRegionsAndTime(t *testing.T) {
	testenv.Long(t)
	for seed := *firstSeed; seed < *firstSeed+*truthSeeds; seed++ {
		for i, how := range []load{{errorShare, 150, false}, {errorShare, 50, false}, {errorShare, 80, true}, {"p", 60, false}, {traffic, 150, true}, {"p", 600, true}} {
			t.Run(fmt.Sprint(seed, how), func(t *testing.T) {
				t.Parallel()
				how.check(t, rand.New(rand.NewPCG(seed, uint64(i))))
			})
		}
	}
}

// Both starts then lie between two of the windows that the range's history samples.
func TestAnOldIncidentKeepsEachRegionsStart(t *testing.T) {
	const now = 300
	s, starts := newSite(t), map[string]int{"r1": 43, "r2": 50}
	for region, start := range starts {
		s.play(region, now, func(m float64) []flow { return shop(1, ms, when(m, float64(start), never, 0.5, 0)) })
	}
	found := s.changes(now-10, now, "service", "shop")
	if len(found) != 2 || slices.ContainsFunc(found, func(c change) bool { return len(c.Regions) != 1 || minuteOf(c.Start) != starts[c.Regions[0]] }) {
		t.Errorf("the changes are %q", told(found))
	}
}

func TestAComparisonNamesTheRegionsThatItLacks(t *testing.T) {
	s := newSite(t)
	s.play("r1", 24, quiet)
	s.play("r2", 12, quiet)
	for _, c := range []struct {
		wish                []any
		inRange, inCompared []string
	}{
		{[]any{"region", "r2", "since", at(14).Unix()}, []string{"r2"}, []string{"r2"}},
		{[]any{"since", at(8).Unix()}, []string{"r2"}, []string{"r2"}},
		{[]any{"region", "r1", "base_from", at(-100).Unix(), "base_to", at(-80).Unix()}, nil, []string{"r1"}},
		{[]any{"region", "r1", "since", at(14).Unix()}, nil, nil},
	} {
		got := get[struct {
			Unknown    []string
			Comparison struct{ Unknown []string }
		}](s, route("changes", 0, 24, append(c.wish, "service", "shop")...))
		if !slices.Equal(got.Unknown, c.inRange) || !slices.Equal(got.Comparison.Unknown, c.inCompared) {
			t.Errorf("%v: %+v", c.wish, got)
		}
	}
}

func TestATableShowsAMedianThatItsCardShows(t *testing.T) {
	s := newSite(t)
	s.play("r1", 16, func(m float64) []flow {
		hits := when(m, 8, never, 23.0, 27)
		return append(shop(hits, 7*ms, 0), shop(50-hits, 30*ms, 0)...)
	})
	if inTable := get[table](s, against("breakdown", 8, 16, "by", "region")).Rows[0].Shifts; len(s.changes(0, 16)) != 1 || len(inTable) != 1 {
		t.Errorf("the card has %q, and the table %v", told(s.changes(0, 16)), inTable)
	}
}
