package analysis

import (
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

func TestALongIncidentKeepsItsStart(t *testing.T) {
	s := newSite(t)
	script := func(m float64) []flow {
		return []flow{tenant("large", 8, 0.02), tenant("small", 0.4, when(m, 12, never, 0.3, 0.02))}
	}
	for minute := 0; minute < 130; minute++ {
		s.Play("r7", at(0), minute, minute+1, script) // the name seeds the chance; one in three draws shows it
		for _, c := range s.changes(minute+1-60, minute+1, "service", "shop") {
			if minute > 60 && c.Start.After(at(25)) && !c.Roughly {
				t.Fatalf("nothing changed after minute 12, and in minute %d the page has %+v", minute+1, c)
			}
		}
	}
}

func TestASearchByTheDurationShownFindsItsSpans(t *testing.T) {
	s := newSite(t)
	s.Deliver("r1", spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, querytest.Call(1, "pay", at(0).Add(time.Second), 12*ms, span.StatusOK))})
	got := get[struct {
		Traces []summary
		Notes  []string
	}](s, route("traces", 0, 1, "service", "back", "min_duration", "12ms", "max_duration", "12ms"))
	if len(got.Traces)+len(got.Notes) == 0 {
		t.Error("a span took 12 ms, and a search from 12 ms to 12 ms says that none did")
	}
}
