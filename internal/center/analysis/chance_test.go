package analysis

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/testenv"
)

// judged returns a service's changes up to a minute, straight from its counts. That is quick enough for many draws.
func (d drawing) judged(service string, regions []string, to int) (found []change) {
	var tracks []*track
	for _, region := range regions {
		t := &track{region: region, window: time.Minute}
		for minute, w := range d[service][region][:to] {
			if weight := float32(w.weight); minute > 0 && weight > 0 {
				t.starts = append(t.starts, at(minute))
				t.readings = append(t.readings, reading{count: weight * float32(w.spans), errors: weight * float32(w.failed), received: float32(w.spans)})
			}
		}
		t.found, tracks = t.findings(), append(tracks, t)
	}
	for _, c := range changesOf(subject{served: true}, tracks, nil, at(to)) {
		found = append(found, *c)
	}
	return found
}

// splitRamps returns how many of 300 ramps in six regions are not one change of them all. The last region's begins so much later.
func splitRamps(later int) (split int) {
	const minutes, spans = 32, 80
	random, regions := rand.New(rand.NewPCG(1, 1)), strings.Fields("r1 r2 r3 r4 r5 r6")
	for range 300 {
		d := drawing{"": {}}
		for i, region := range regions {
			for minute := range minutes {
				d[""][region] = append(d[""][region], ramp(random, spans, minute-i/5*later))
			}
		}
		if found := d.judged("", regions, minutes); len(found) != 1 || !slices.Equal(found[0].Regions, regions) {
			split++
		}
	}
	return split
}

func TestChanceSeldomSplitsARamp(t *testing.T) {
	if alike, apart := splitRamps(0), splitRamps(8); alike > 3 || apart < 297 {
		t.Errorf("of 300 ramps, %d are split that began together, and %d that did not", alike, apart)
	}
}

// misjudged returns what is wrong with the times and regions of some draws of all incidents.
func misjudged(draws int, loads ...load) (wrong []string) {
	for i, how := range loads {
		random := rand.New(rand.NewPCG(1, uint64(i)))
		for range draws {
			all := incidents(8+random.IntN(3), 17+random.IntN(3))
			delete(all, "two-troubles") // it needs durations
			d := draw(random, all, how.measure, how.perWindow, how.sampled)
			for service, troubles := range all {
				found := d.judged(service, drawnRegions, drawnFirst)
				if slices.ContainsFunc(d.check(service, troubles, found, drawnFirst, false), func(s string) bool { return !strings.Contains(s, "is not of") }) { // figures are yet to be restated
					wrong = append(wrong, fmt.Sprint(how, service, told(found)))
				}
			}
		}
	}
	return wrong
}

func TestChanceSeldomHidesAQuietServicesIncident(t *testing.T) {
	if wrong := misjudged(50, load{errorShare, 50, false}, load{traffic, 150, true}); len(wrong) > 3 {
		t.Errorf("of 1,100 incidents, these are misjudged: %q", wrong)
	}
}

func TestChanceNeverHidesAQuietServicesIncident(t *testing.T) {
	testenv.KnownBug(t, "Q30", `are misjudged`)
	if wrong := misjudged(50, load{errorShare, 25, false}); len(wrong) > 0 {
		t.Errorf("of 550 incidents, these are misjudged: %q", wrong)
	}
}

func TestAQuietServicesFirstTroubleIsFoundInEveryDraw(t *testing.T) {
	load{errorShare, 80, true}.check(t, rand.New(rand.NewPCG(1, 2)))
}

// Q30. The service is four windows old when its errors step from 10% to 30%, and its traffic varies by a fifth.
func TestChanceSeldomHidesAStepInAYoungServicesErrors(t *testing.T) {
	const before, after = 4, 10
	random, found := rand.New(rand.NewPCG(1, 1)), map[float64]int{}
	for _, then := range []float64{0.1, 0.3} {
		for range 1000 {
			d := drawing{"": {"r1": make([]sent, 1)}}
			for minute := range before + after {
				w := sent{weight: 1, spans: int(100 + 20*random.NormFloat64())}
				for range w.spans {
					if random.Float64() < when(float64(minute), before, never, then, 0.1) {
						w.failed++
					}
				}
				d[""]["r1"] = append(d[""]["r1"], w)
			}
			if len(d.judged("", []string{"r1"}, 1+before+after)) > 0 {
				found[then]++
			}
		}
	}
	if found[0.3] < 980 || found[0.1] > 1 {
		t.Errorf("of 1,000 steps %d are found, and %d of 1,000 steady services are listed", found[0.3], found[0.1])
	}
}
