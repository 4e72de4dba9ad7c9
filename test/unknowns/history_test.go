package unknowns

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	regions = 3
	minutes = 24 // two blocks, and some windows after them
	// A model holds spans of so many windows before its own, and of the one after.
	mostLate = 2
)

// at returns the start of a window. Simulated time begins ten minutes before the first.
func at(minute int) time.Time { return time.Date(2000, 1, 1, 0, 10+minute, 0, 0, time.UTC) }

// sent is a span that a sender offered.
type sent struct {
	trace, id                   uint64
	parent                      *sent
	region                      int
	service, name, tenant, path string
	client, failed              bool
	end                         time.Time
	took                        time.Duration
	model                       int  // the window whose model takes it
	refused                     bool // its region pushed back
}

func (s *sent) window() int { return int(s.end.Sub(at(0)) / time.Minute) }

func (s *sent) traceID() (id [16]byte) {
	binary.BigEndian.PutUint64(id[8:], s.trace)
	return id
}

// sampled is a profile of one stack.
type sampled struct {
	region, window, model, samples int
	service, function              string
}

// trouble is something that may keep an answer from being true.
type trouble string

const (
	lostModel    trouble = "the region loses a model"
	pushBack     trouble = "the region refuses spans"
	lostAtCenter trouble = "the center loses a model, and keeps its sums"
	cutLink      trouble = "the link is cut"
	manyNames    trouble = "shop has too many names"
	manyIDs      trouble = "shop has too many names with ids"
	manyRoutes   trouble = "shop has too many rows"
	manyServices trouble = "there are too many services"
	flatTrees    trouble = "trees are counted flat"
	noTenant     trouble = "tenant is no dimension"
	modelsExpire trouble = "models expire"
	sumsExpire   trouble = "sums expire"
)

var troubles = []trouble{lostModel, pushBack, lostAtCenter, cutLink, manyNames, manyIDs, manyRoutes, manyServices, flatTrees, noTenant, modelsExpire, sumsExpire}

// cause is a trouble in the models [from, to) of a region.
type cause struct {
	trouble
	region, from, to int
}

// history is all that is sent, and all that goes wrong.
type history struct {
	*rand.Rand
	causes   []cause
	late     bool // some spans and profiles come after their window's seal
	spans    []*sent
	profiles []sampled
}

func pick[T any](r *rand.Rand, among ...T) T { return among[r.IntN(len(among))] }

// drawHistory draws so many kinds of trouble.
func drawHistory(seed uint64, kinds int) *history {
	h := &history{Rand: rand.New(rand.NewPCG(seed, 0))}
	h.late = h.IntN(2) == 0
	for _, i := range h.Perm(len(troubles))[:kinds] {
		h.drawCause(troubles[i])
	}
	for minute := range minutes {
		for region := range regions {
			h.drawMinute(region, minute)
		}
	}
	return h
}

func (h *history) drawCause(what trouble) {
	c := cause{what, h.IntN(regions), 1 + h.IntN(minutes-2), 0}
	switch c.to = c.from + 1; what {
	case cutLink:
		c.from, c.to = minutes-1-h.IntN(10), minutes
	case noTenant: // it is added late, or left out for a time
		c.from = h.IntN(2) * h.IntN(c.to)
	case modelsExpire, sumsExpire:
		for region := range regions {
			h.causes = append(h.causes, cause{what, region, 0, 1 + c.from/2})
		}
		return
	}
	h.causes = append(h.causes, c)
}

func (h *history) has(what trouble, region, minute int) bool {
	return slices.ContainsFunc(h.causes, func(c cause) bool {
		return c.trouble == what && c.region == region && minute >= c.from && minute < c.to
	})
}

// keeps returns for how long the center keeps what a kind of expiry removes, or 0 for ever.
func (h *history) keeps(what trouble) time.Duration {
	if i := slices.IndexFunc(h.causes, func(c cause) bool { return c.trouble == what }); i >= 0 {
		return time.Duration(minutes-h.causes[i].to) * time.Minute
	}
	return 0
}

// operations are those that questions name. The rare ones are the first to be folded away.
var operations = map[string][]string{"front": {"GET /", "call"}, "shop": {"buy", "refund", "order 17"}, "tax": {"rate"}, "cron": {"tick"}}

var tenants = []string{"acme", "birch", ""}

func (h *history) drawMinute(region, minute int) {
	for n := range 100 { // a flood comes first, and so takes the room
		word := strings.Map(func(r rune) rune { return r - '0' + 'k' }, fmt.Sprint(n))
		for _, f := range []struct {
			trouble
			service, name, path string
		}{{manyNames, "shop", word, ""}, {manyIDs, "shop", fmt.Sprint("order ", 100+n), ""}, {manyRoutes, "shop", "buy", "/" + word}, {manyServices, word, "run", ""}} {
			if h.has(f.trouble, region, minute) {
				s := h.root(region, minute, f.service, f.name)
				s.path, s.model = f.path, minute
			}
		}
	}
	for range 6 + h.IntN(6) {
		call := h.child(h.root(region, minute, "front", "GET /"), region, "front", "call")
		call.client = true
		callee := pick(h.Rand, "shop", "shop", "shop", "tax")
		h.child(call, pick(h.Rand, region, h.IntN(regions)), callee, pick(h.Rand, operations[callee]...))
	}
	for range h.IntN(3) {
		h.root(region, minute, "cron", "tick")
	}
	for _, service := range []string{"shop", "cron"} {
		h.profiles = append(h.profiles, sampled{region, minute, h.arrival(minute), 10 + h.IntN(50), service, pick(h.Rand, "parse", "render")})
	}
}

// arrival returns the model that takes something of a window.
func (h *history) arrival(minute int) int {
	if h.late && h.IntN(12) == 0 {
		return min(minute+1+h.IntN(mostLate), minutes-1)
	}
	return minute
}

func (h *history) root(region, minute int, service, name string) *sent {
	end := at(minute).Add(time.Duration(1+h.IntN(59_000)) * time.Millisecond)
	return h.add(&sent{trace: h.Uint64(), region: region, service: service, name: name, tenant: pick(h.Rand, tenants...), end: end, model: h.arrival(minute)})
}

// child adds a span that ends a little before its parent, perhaps in the window before. A model may take it with its parent.
func (h *history) child(parent *sent, region int, service, name string) *sent {
	s := &sent{trace: parent.trace, parent: parent, region: region, service: service, name: name, tenant: parent.tenant}
	if s.end = parent.end.Add(-time.Duration(h.IntN(3000)) * time.Millisecond); s.end.Before(at(0)) {
		s.end = parent.end
	}
	if s.model = h.arrival(s.window()); region == parent.region && s.model < parent.model && parent.model == parent.window() && h.IntN(2) == 0 {
		for above := parent; above != nil; above = above.parent {
			above.model = min(above.model, s.model)
		}
	}
	return h.add(s)
}

func (h *history) add(s *sent) *sent {
	s.id, s.took, s.failed = h.Uint64()|1, time.Duration(1e6+h.IntN(1e8)), h.IntN(5) == 0
	s.refused = h.has(pushBack, s.region, s.window()) && h.IntN(2) == 0
	h.spans = append(h.spans, s)
	return s
}
