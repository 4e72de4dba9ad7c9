package analysis

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestOnlyAFailureThatIsNewClearAndStillThereHasJustBegun(t *testing.T) {
	run := func(ticks int, count, errors uint64) []outcomes {
		return slices.Repeat([]outcomes{{count, errors}}, ticks)
	}
	for name, c := range map[string]struct {
		ticks []outcomes
		want  int
	}{
		"in the last tick":          {slices.Concat(run(59, 100, 2), run(1, 100, 50)), 59},
		"two minutes ago":           {slices.Concat(run(36, 100, 2), run(24, 100, 15)), 36},
		"a quiet service":           {slices.Concat(run(54, 1, 0), run(6, 1, 1)), 54},
		"a new service":             {slices.Concat(run(57, 0, 0), run(3, 20, 20)), 57},
		"a new and healthy service": {slices.Concat(run(57, 0, 0), run(3, 200, 10)), 0},
		"four minutes ago":          {slices.Concat(run(12, 100, 2), run(48, 100, 50)), 0},
		"over":                      {slices.Concat(run(40, 100, 2), run(8, 100, 90), run(12, 100, 2)), 0},
		"as ever":                   {run(60, 100, 60), 0},
		"too few":                   {slices.Concat(run(58, 2, 0), run(2, 2, 2)), 0},
		"too little":                {slices.Concat(run(50, 1e5, 100), run(10, 1e5, 1000)), 0},
		"with no usual time":        {slices.Concat(run(2, 100, 0), run(2, 100, 50)), 0},
	} {
		if at, _, _ := beginningOfFailure(c.ticks); at != c.want {
			t.Errorf("%s: it begins at %d, want %d", name, at, c.want)
		}
	}
}

func TestChanceListsNoSteadyServiceAsFailing(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for service := range 3000 {
		ticks, share := make([]outcomes, 60), []float64{0.005, 0.02, 0.1}[service%3]
		for i := range ticks {
			for range rng.IntN(2 + service%60) {
				if ticks[i].Count++; rng.Float64() < share {
					ticks[i].Errors++
				}
			}
		}
		if at, before, since := beginningOfFailure(ticks); at > 0 {
			t.Errorf("%v of %v, after %v", share, since, before)
		}
	}
}
