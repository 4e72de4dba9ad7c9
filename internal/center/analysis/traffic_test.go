package analysis

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func serving(perSecond func(minute float64) float64) func(float64) []flow {
	return func(m float64) []flow {
		return []flow{{Service: "shop", Operation: "GET /", PerSecond: perSecond(m), Takes: ms}}
	}
}

func TestTrafficThatComesBackIsNoSurge(t *testing.T) {
	s := newSite(t)
	s.Play("r1", at(0), 0, 45, serving(func(m float64) float64 { return when(m, 30, 33, 0.0, 5) }))
	got := s.changes(0, 45, "service", "shop")
	if len(got) != 1 || got[0].End.IsZero() || got[0].Shifts[0].After != 0 {
		t.Errorf("the service was down for three minutes: %+v", got)
	}
}

func TestAServiceThatFellAndThenStoppedHasNoRate(t *testing.T) {
	s := newSite(t)
	s.Play("r1", at(0), 0, 54, serving(func(m float64) float64 { return when(m, 30, never, when(m, 44, never, 0.0, 2), 5) }))
	if got := s.changes(0, 54, "service", "shop"); len(got) == 0 || got[0].Shifts[0].After != 0 {
		t.Errorf("it has served nothing for ten minutes: %+v", got)
	}
}

// One region's traffic does not quite double.
func TestTheEndOfASurgeIsNoFall(t *testing.T) {
	s, regions := newSite(t), []string{"r1", "r2", "r3"}
	for i, region := range regions {
		s.Play(region, at(0), 0, 45, serving(func(m float64) float64 { return when(m, 20, 32, []float64{2.4, 2.1, 1.9}[i], 1) }))
	}
	for _, got := range [][]change{s.changes(0, 45), s.changes(0, 45, "service", "shop")} {
		if len(got) != 1 || !got[0].Start.Equal(at(20)) || !got[0].End.Equal(at(32)) || !slices.Equal(got[0].Regions, regions) {
			t.Errorf("all regions had one surge: %q", told(got))
		}
	}
}

func TestAServiceThatASurgeBringsDownIsListed(t *testing.T) {
	s := newSite(t)
	s.Play("r1", at(0), 0, 45, serving(func(m float64) float64 { return when(m, 20, never, when(m, 32, never, 0.0, 20), 5) }))
	if got := s.changes(0, 45); len(got) == 0 || !got[0].End.IsZero() || got[0].Shifts[0].After != 0 {
		t.Errorf("it has served nothing since its surge: %q", told(got))
	}
}

// Q123. These counts came from a steady service on real processes, whose first windows had few requests by chance.
func TestAQuietServiceThatStopsDidNotRiseBefore(t *testing.T) {
	counts := []int{0, 4, 0, 4, 0, 10, 3, 5, 5, 2, 5, 5, 6, 5, 9, 8, 7, 6, 5, 4, 5, 6, 2, 2, 8, 4, 5, 0, 3, 7, 5, 6, 7, 4, 3, 4, 1, 5, 4, 5, 5, 5, 2, 8, 7, 5, 5}
	d := drawing{"": {}}
	for _, n := range append(counts, make([]int, 40)...) {
		d[""]["r1"] = append(d[""]["r1"], sent{weight: 1, spans: n})
	}
	found := d.judged("", []string{"r1"}, len(d[""]["r1"]))
	if len(found) != 1 || minuteOf(found[0].Start) != len(counts) || found[0].Shifts[0].After != 0 {
		t.Errorf("the changes are %q", told(found))
	}
}

// Q123
func TestChanceSeldomHidesThatAQuietServiceHasStopped(t *testing.T) {
	const minutes, draws = 70, 200
	random := rand.New(rand.NewPCG(1, 1))
	for _, burst := range []int{1, 5} {
		listed := map[int]int{}
		for range draws {
			for _, stop := range []int{45, minutes} {
				d := drawing{"": {"r1": make([]sent, minutes)}}
				for i := range minutes * 100 { // six bursts a window
					w := &d[""]["r1"][i/100]
					if w.weight = 1; i/100 < stop && random.Float64() < 0.06 {
						w.spans += burst
					}
				}
				if found := d.judged("", []string{"r1"}, minutes); len(found) > 0 && (stop == minutes || found[0].Shifts[0].After == 0) {
					listed[stop]++
				}
			}
		}
		if listed[45] < draws*95/100 || listed[minutes] > 0 {
			t.Errorf("in bursts of %d, %d of %d stops are listed, and %d steady services", burst, listed[45], draws, listed[minutes])
		}
	}
}
