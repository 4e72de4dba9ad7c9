package analysis

import (
	"fmt"
	"testing"
	"time"
)

// The canary's failures are lost in the noise of its service's, so only its own series shows them.
func TestACanaryIsListedThoughItsServiceHardlyMoves(t *testing.T) {
	for name, c := range map[string]struct {
		canary func(minute float64) flow
		listed bool
		end    time.Time
	}{
		"it begins to fail": {func(m float64) flow { return version("v2", 0.25, when(m, 8, never, 0.4, 0.05)) }, true, time.Time{}},
		"it is new":         {func(m float64) flow { return version("v2", when(m, 8, never, 0.25, 0), 0.4) }, true, time.Time{}},
		"it is removed":     {func(m float64) flow { return version("v2", when(m, 8, 14, 0.25, 0), 0.4) }, true, at(14)},
		"it is healthy":     {canary: func(m float64) flow { return version("v2", when(m, 8, never, 0.25, 0), 0.05) }},
		"it always failed":  {canary: func(float64) flow { return version("v2", 0.25, 0.4) }},
		"it fails a minute": {canary: func(m float64) flow { return version("v2", 0.25, when(m, 8, 9, 0.4, 0.05)) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.play("r1", 20, func(m float64) []flow { return []flow{version("v1", 40, 0.05), c.canary(m)} })
			s.play("r2", 20, func(float64) []flow { return []flow{version("v1", 5, 0.05)} })
			for _, found := range [][]change{s.changes(0, 20), s.changes(0, 20, "service", "shop"), s.changes(0, 20, "service", "shop", "region", "r1")} {
				if !c.listed && len(found) == 0 {
					continue
				}
				if !c.listed || len(found) != 1 || found[0].Cause.Value != "v2" || found[0].Start.Sub(at(8)).Abs() > time.Minute || !found[0].End.Equal(c.end) || fmt.Sprint(found[0].Regions) != "[r1]" {
					t.Errorf("the changes are %+v", found)
				}
			}
		})
	}
}

func TestACanaryThatHasNoVersionOfItsOwnIsListed(t *testing.T) {
	s := newSite(t)
	s.play("r1", 20, func(m float64) []flow {
		canary := tenant("acme", 0.25, when(m, 8, never, 0.4, 0.05))
		canary.Attrs["k8s.pod.name"] = "shop-canary"
		return []flow{tenant("acme", 40, 0.05), canary}
	})
	if found := s.changes(0, 20); len(found) != 1 {
		t.Errorf("the changes are %+v", found)
	}
}
