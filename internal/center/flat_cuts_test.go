package center_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

// The ways in which a model comes to count its trees flat.
var flattenings = map[string]struct {
	model.Config
	model.Budget
}{
	"kept":            {Config: model.Config{CrossRegion: true}},
	"by the plan":     {model.Config{CrossRegion: true}, model.Budget{Paths: 1}},
	"by a full shard": {Config: model.Config{CrossRegion: true, MemoryBytes: 1 << 19}},
}

// deliverFlat is deliverApart, with one of the two models' trees counted flat.
func (s *site) deliverFlat(how, flat string) {
	cfg := flattenings[how].Config
	f := model.NewFitter(cfg)
	for _, part := range []string{"r1", "late"} {
		var budget model.Budget
		if part == flat {
			budget = flattenings[how].Budget
		}
		if part == flat && cfg.MemoryBytes > 0 {
			for service := range 10 { // a single one would be an offender, and only its own trees would go flat
				s.send(22, slices.Repeat([]string{fmt.Sprint("filler", service, " tick producer 1ms @filler")}, 100)...)
			}
		}
		for _, trace := range slices.Concat(s.pending["filler"], s.pending[part]) {
			f.AddTrace(trace.ID, trace.Spans)
		}
		delete(s.pending, "filler")
		next := f.Next()
		file, err := model.Finish(cfg, budget, f.Seal())
		if err != nil {
			s.t.Fatal(err)
		}
		time.Sleep(time.Until(s.window.Add(85 * time.Second)))
		s.Deliver("r1", spool.Window{Start: s.window, Model: file})
		f, s.window = next, s.window.Add(time.Minute)
	}
	time.Sleep(10 * time.Second)
}

// tally returns the sum of an answer's counts or calls, and whether it has any flag or mark.
func (s *site) tally(route string, from time.Time) (n uint64, flagged bool) {
	var answer struct {
		api.Edges
		Operations []api.Spans
	}
	body := s.get(fmt.Sprintf("/tracefold/v1/%s&from=%d&to=%d", route, from.Unix(), from.Unix()+60), http.StatusOK, &answer)
	for _, e := range answer.Edges.Edges {
		n += e.Calls
	}
	for _, o := range answer.Operations {
		n += o.Count
	}
	return n, len(answer.Incomplete) > 0 || strings.Contains(body, `"coarsened":true`)
}

func TestCutsUnderFlatSpansAreRightOrFlagged(t *testing.T) {
	const outer, inner, served = "orders POST server 9ms", "orders Place server 8ms", "operations?service=orders&kind=served"
	for name, c := range map[string]struct {
		chain []string
		route string
		whole int // more requests, which are not cut
	}{
		"a late inner request":               {[]string{outer, inner + " @late"}, served, 0},
		"a late outer request":               {[]string{outer + " @late", inner}, served, 0},
		"late middleware":                    {[]string{outer, "orders filter internal 9ms @late", inner + " @late"}, served, 0},
		"late middleware alone":              {[]string{outer, "orders filter internal 9ms @late", "orders auth internal 9ms @late", inner}, served, 0},
		"a server's late callee":             {[]string{outer, "auth check server 1ms @late"}, "edges?service=orders", 0},
		"a callee's late server":             {[]string{outer + " @late", "auth check server 2ms", "auth read internal 1ms"}, "edges?service=orders", 5},
		"a late callee that serves nothing":  {[]string{outer, "auth check internal 1ms @late"}, "edges?service=orders", 0},
		"a late caller without client spans": {[]string{outer + " @late", "auth check server 2ms", "auth read internal 1ms"}, "edges?service=orders", 0},
		"the callers of the same":            {[]string{outer, "auth check server 1ms @late"}, "edges?service=auth&callers=true", 0},
	} {
		for how := range flattenings {
			for _, flat := range []string{"r1", "late"} {
				t.Run(fmt.Sprint(name, ", ", how, " in ", flat), func(t *testing.T) {
					withSite(t, func(s *site) {
						began := s.window
						s.send(10-c.whole, c.chain...)
						s.send(c.whole, outer, "auth check server 1ms")
						s.send(10, "calm GET server 1ms")
						s.deliverFlat(how, flat)
						if n, flagged := s.tally(c.route, began); n != 10 && !flagged || flagged && how == "kept" {
							t.Errorf("%d of 10, flagged: %v", n, flagged)
						}
						if n, flagged := s.tally("operations?service=calm", began); n != 10 || flagged && how != "by the plan" {
							t.Errorf("%d of another service's 10 requests, flagged: %v", n, flagged)
						}
					})
				})
			}
		}
	}
}

func TestAFlatProducerMarksTheWindowOfItsConsumers(t *testing.T) {
	for how := range flattenings {
		t.Run(how, func(t *testing.T) {
			withSite(t, func(s *site) {
				began := s.window
				s.send(10, "stock GET server 2ms", "stock publish producer 1ms messaging.destination.name=jobs", "mail process consumer 70s messaging.destination.name=jobs @late")
				s.deliverFlat(how, "r1")
				if n, flagged := s.tally("edges?service=stock", began.Add(time.Minute)); flagged == (how == "kept") || !flagged && n != 10 {
					t.Errorf("%d of 10, flagged: %v", n, flagged)
				}
				s.deliver("r1")
				if _, flagged := s.tally("edges?service=stock", began.Add(2*time.Minute)); flagged {
					t.Error("a window with no cut call is marked")
				}
			})
		})
	}
}

func TestAFlatAttemptIsPartOfItsCall(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(10, "cart GET client 9ms failed peer.service=price", "cart attempt internal 8ms", "price GET server 5ms")
		s.deliverFlat("by the plan", "r1")
		s.promQL(allCalls, "cart price 10")
		s.promQL(callsFailed, "cart price 10")
	})
}

func TestACallerWithoutClientSpansIsMarkedForItsFlatCallee(t *testing.T) {
	withSite(t, func(s *site) {
		began := s.window
		s.send(10, "orders POST server 9ms @late", "auth check server 2ms", "auth read internal 1ms")
		s.deliverFlat("by the plan", "r1")
		if n, flagged := s.tally("edges?service=orders", began); n != 10 && !flagged {
			t.Errorf("%d of 10 calls, with no mark", n)
		}
	})
}

func TestALateSpanInItsFlatParentsServiceMarksNoOtherCaller(t *testing.T) {
	for _, flat := range []string{"r1", "late"} {
		withSite(t, func(s *site) {
			began := s.window
			s.send(10, "orders POST server 9ms", "orders Place server 8ms @late", "orders save internal 1ms @late")
			s.send(10, "calm GET server 1ms")
			s.deliverFlat("by the plan", flat)
			if _, flagged := s.tally("edges?service=calm", began); flagged {
				t.Errorf("with %s flat, the calls of another service are marked", flat)
			}
		})
	}
}

func TestARequestIsFlaggedIfItsFlatOuterRequestEndsInALaterWindow(t *testing.T) {
	const outer, inner = "orders POST server 70s @late", "orders Place server 8ms"
	for _, chain := range [][]string{{outer, inner}, {outer, "orders filter internal 65s", inner}} {
		for how := range flattenings {
			withSite(t, func(s *site) {
				began := s.window
				s.send(10, chain...)
				s.send(10, "calm GET server 1ms")
				s.deliverFlat(how, "late")
				if n, flagged := s.tally("operations?service=orders&kind=served", began); n != 0 && !flagged || flagged && how == "kept" {
					t.Errorf("%s, %v: %d nested requests count as served, flagged: %v", how, chain, n, flagged)
				}
				if _, flagged := s.tally("operations?service=calm&kind=served", began); flagged {
					t.Errorf("%s, %v: another service is flagged", how, chain)
				}
			})
		}
	}
}
