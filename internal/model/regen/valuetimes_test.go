package regen_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// Each case says whether the second span of a request has the value "on". Its parent never has the key, so no tree keeps it.
func TestAValueRegeneratesWhenItOccurred(t *testing.T) {
	type moment struct {
		*rand.Rand
		second    float64
		operation int
	}
	during := func(m moment) bool { return m.second >= 13 && m.second < 33 }
	for name, c := range map[string]struct {
		on                    func(moment) bool
		operations, windows   int
		key                   string
		lone, bare, slow, big bool // no parent; the others lack the key; it is a cause; no tree is timed
		budget                model.Budget
	}{
		"on all spans for 20 s":          {on: during},
		"on a few spans for 20 s":        {on: func(m moment) bool { return during(m) && m.IntN(50) == 0 }},
		"on spans without a parent":      {on: during, lone: true},
		"a key that others lack":         {on: during, bare: true},
		"an event":                       {on: during, bare: true, key: span.KeyEventName},
		"without room for shared values": {on: during, budget: model.Budget{NoShared: true}},
		"in a large window":              {on: during, big: true},
		"a slow value":                   {on: func(m moment) bool { return during(m) && m.IntN(3) == 0 }, slow: true},
		"a slow value, lone spans":       {on: func(m moment) bool { return during(m) && m.IntN(3) == 0 }, slow: true, lone: true},
		"twice":                          {on: func(m moment) bool { return int(m.second)%30 < 8 }},
		"more often for 20 s":            {on: func(m moment) bool { return m.IntN(10) < 2 || during(m) }},
		"over many rare operations":      {on: func(m moment) bool { return during(m) && m.IntN(10) == 0 }, operations: 600},
		"brief in one operation":         {on: func(m moment) bool { return m.IntN(2) == 0 && (m.operation > 0 || during(m)) }, operations: 20},
		"from one window of six on":      {on: func(m moment) bool { return m.second > 95 }, windows: 6},
	} {
		t.Run(name, func(t *testing.T) {
			var cfg model.Config
			if c.big {
				cfg.TimedSpans = 1
			}
			var sent, assigned []int64
			f, r := model.NewFitter(cfg), rand.New(rand.NewPCG(1, 2))
			for i := range 6000 {
				at := time.Second/20 + time.Duration(i*max(c.windows, 1))*9990*time.Microsecond
				m := moment{r, at.Seconds(), r.IntN(max(c.operations, 1))}
				spans, on := request(r, at, fmt.Sprint("op", m.operation), "a", false), c.on(m)
				s := &spans[1]
				if on || !c.bare {
					pair := span.NewPair(cmp.Or(c.key, "fallback"), span.TypeString, map[bool]string{true: "on", false: "off"}[on])
					s.Attrs = append(slices.Clip(s.Attrs), span.Attr{Pair: pair})
				}
				if on {
					sent = append(sent, s.End)
				} else if c.slow {
					s.Start = s.End - s.Duration()/4
				}
				if c.lone {
					spans, s.Parent = spans[1:], 0
				}
				f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, spans)
			}
			for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, c.budget)}, regen.Query{}) {
				for _, s := range tr.Spans {
					if hasTenant(&s.Span, "on") {
						assigned = append(assigned, s.End)
					}
				}
			}
			if len(assigned) != len(sent) {
				t.Fatalf("%d spans have the value, want %d", len(assigned), len(sent))
			}
			slices.Sort(sent)
			slices.Sort(assigned)
			far := 0
			for i := range sent {
				const chance, slack = 5, int64(5 * time.Second) // within a period, a few spans are earlier or later by chance
				if assigned[i] < sent[max(i-chance, 0)]-slack || assigned[i] > sent[min(i+chance, len(sent)-1)]+slack {
					t.Logf("the span that ended at %v now ends at %v", time.Unix(0, sent[i]).Sub(epoch), time.Unix(0, assigned[i]).Sub(epoch))
					far++
				}
			}
			if far > 0 {
				t.Errorf("%d of the %d spans with the value are over 5 s from where they were", far, len(sent))
			}
		})
	}
}
