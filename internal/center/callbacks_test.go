package center_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tracefold/internal/center/mark"
	"tracefold/internal/model"
	"tracefold/internal/testenv"
)

// requireNote checks whether the calls of the last hour have a note.
func (s *site) requireNote(code mark.Code, want bool) {
	s.t.Helper()
	body := s.get(fmt.Sprintf("/tracefold/v1/edges?peers=true&from=%d&to=%d", s.window.Unix()-3600, s.window.Unix()), http.StatusOK, nil)
	if strings.Contains(body, `"code":"`+string(code)+`"`) != want {
		s.t.Errorf("the note %s should be there: %v, in %s", code, want, body)
	}
}

func TestACallbacksQueryIsAnotherCall(t *testing.T) {
	const db, pg, orm, app = " db.name=o", " otel.scope.name=pg", " otel.scope.name=orm", " otel.scope.name=app"
	const outer, between, inner = "shop query client 9ms" + db, "shop run internal 7ms", "shop query client 5ms" + db
	for name, c := range map[string]struct {
		chain  []string
		calls  int
		unsure bool
	}{
		"it outlasts its parent":        {[]string{inner, outer}, 20, false},
		"it outlasts the call above":    {[]string{inner, between, outer}, 20, false},
		"that names only the system":    {[]string{"shop query client 5ms db.system=pg", outer + " db.system=pg"}, 20, false},
		"another verb":                  {[]string{"shop SELECT client 9ms" + db, between, "shop INSERT client 5ms" + db}, 20, false},
		"one library, entered again":    {[]string{outer + pg, between + app, inner + pg}, 20, false},
		"one library, two statements":   {[]string{outer + pg + " db.statement=select", inner + pg + " db.query.text=update"}, 20, false},
		"a mapper in the callback":      {[]string{outer + orm, between + app, inner + orm, "shop query client 2ms" + db + pg}, 20, false},
		"one library's step":            {[]string{outer + pg + " db.statement=select", "shop prepare client 1ms db.statement=select" + db + pg}, 10, false},
		"a mapper that deletes softly":  {[]string{"shop DELETE client 9ms" + db, "shop UPDATE client 5ms" + db}, 10, false},
		"a mapper's pool":               {[]string{outer + orm, between + orm, inner + pg}, 10, false},
		"one statement":                 {[]string{outer + " db.statement=select", between, inner + " db.statement=select"}, 10, false},
		"nothing tells":                 {[]string{outer, between, inner}, 10, true},
		"a third library's span inside": {[]string{outer + orm, between + app, inner + pg}, 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.send(10, c.chain...)
				s.deliver("r1")
				s.promQL(`sum(increase(traces_service_graph_request_total[3m]))`, fmt.Sprint(c.calls))
				s.requireNote(mark.QueriesMerged, c.unsure)
			})
		})
	}
}

func TestEachOfAMappersQueriesIsACall(t *testing.T) {
	const driver = "shop SELECT client 2ms db.name=o otel.scope.name=pg"
	withSite(t, func(s *site) {
		s.send(10, "shop find client 9ms db.name=o otel.scope.name=orm", driver, driver, driver+" failed")
		for _, trace := range s.pending["r1"] {
			trace.Spans[2].Parent, trace.Spans[3].Parent = 1, 1
		}
		s.deliver("r1")
		s.promQL(allCalls, "shop o 30")
		s.promQL(callsFailed, "shop o 10")
	})
}

func TestAStartRoundedToAMillisecondMakesNoSecondCall(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(10, "shop find client 500us db.name=o", "shop SELECT client 200us db.name=o")
		for _, trace := range s.pending["r1"] {
			trace.Spans[1].Start, trace.Spans[1].End = trace.Spans[0].Start+1e6, trace.Spans[0].Start+12e5
		}
		s.deliver("r1")
		s.promQL(allCalls, "shop o 10")
	})
}

func TestACallbacksQueryAcrossACutCountsOrIsNoted(t *testing.T) {
	const outer, callback = "shop SELECT client 5ms db.name=o", "shop callback internal 3ms"
	everyCut(t, []string{outer, callback, "shop INSERT client 2ms db.name=o"}, func(s *site, chain []string) {
		s.send(10, chain...)
		s.deliverApart(model.Config{CrossRegion: true})
		s.promQL(allCalls, "shop o 20")
		s.requireNote(mark.QueriesMerged, false)
	})
	everyCut(t, []string{outer, callback}, func(s *site, chain []string) {
		s.send(10, append(chain, "shop SELECT client 70s db.name=o @late")...)
		s.deliverApart(model.Config{CrossRegion: true})
		s.promQL(allCalls, "shop o 20")
	})
	withSite(t, func(s *site) {
		s.send(10, outer, callback, outer+" @late")
		s.deliverApart(model.Config{CrossRegion: true})
		s.promQL(allCalls, "shop o 10")
		s.requireNote(mark.QueriesMerged, true)
	})
}

// The query outlasts a seal, and each of its three rows has a callback with a query.
func TestALongQuerysCallbacksCountAsIfItWereNotCut(t *testing.T) {
	const callback, query = "shop row internal 3ms", "shop SELECT client 2ms db.name=o"
	for _, cut := range []string{"", " @late"} {
		withSite(t, func(s *site) {
			s.send(10, "shop SELECT client 70s db.name=o"+cut, callback, query, callback, query, callback, query)
			for _, trace := range s.pending["r1"] {
				for i, sp := range trace.Spans {
					if sp.Op.Name == "row" {
						trace.Spans[i].Parent = 1
					}
				}
			}
			s.deliverApart(model.Config{CrossRegion: true})
			s.promQL(allCalls, "shop o 30")
			s.requireNote(mark.QueriesMerged, true)
		})
	}
}

// Each of these is a case of TestACallbacksQueryIsAnotherCall, with the outer query in a later model.
func TestWhatTellsTwoQueriesApartSurvivesACut(t *testing.T) {
	testenv.KnownBug(t, "P42")
	const outer, inner = "shop query client 9ms db.name=o otel.scope.name=pg @late", "shop query client 5ms db.name=o otel.scope.name=pg"
	for _, chain := range [][]string{
		{outer, "shop run internal 7ms otel.scope.name=app", inner},
		{outer + " db.statement=select", inner + " db.statement=update"},
		{outer, "shop query client 20ms db.name=o"},
	} {
		withSite(t, func(s *site) {
			s.send(10, chain...)
			s.deliverApart(model.Config{CrossRegion: true})
			s.promQL(allCalls, "shop o 20")
		})
	}
}
