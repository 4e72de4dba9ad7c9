package analysis

import (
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
