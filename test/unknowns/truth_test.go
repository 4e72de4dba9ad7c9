package unknowns

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// question is what every interface is asked, as far as it has those filters.
type question struct {
	from, to           int // windows
	region             int // or -1 for all
	service, operation string
	tenant             *string
	callers            bool // of the service, in place of its callees
}

func (h *history) drawQuestion() question {
	q := question{from: h.IntN(minutes), region: h.IntN(2*regions) - regions, callers: h.IntN(2) == 0}
	if len(h.causes) > 0 && h.IntN(2) == 0 { // near a cause's edge
		c := pick(h.Rand, h.causes...)
		q.from = min(max(pick(h.Rand, c.from, c.to)-3+h.IntN(6), 0), minutes-1)
	}
	if q.to, q.region = min(q.from+pick(h.Rand, 1, 1, 2, 5), minutes), max(q.region, -1); h.IntN(6) == 0 { // over a block
		q.from = h.IntN(2) * 10
		q.to = q.from + pick(h.Rand, 10, 13)
	}
	if q.service = pick(h.Rand, "", "front", "shop", "shop", "tax", "cron"); q.service != "" && h.IntN(2) == 0 {
		q.operation = pick(h.Rand, operations[q.service]...)
	}
	if h.IntN(3) == 0 {
		q.tenant = new(pick(h.Rand, tenants...))
	}
	return q
}

func (q question) inRegion(region int) bool { return q.region < 0 || q.region == region }

func (q question) inRange(window int) bool { return window >= q.from && window < q.to }

func (q question) names(service, operation string) bool {
	return (q.service == "" || q.service == service) && (q.operation == "" || q.operation == operation)
}

func (q question) hasTenant(tenant string) bool { return q.tenant == nil || *q.tenant == tenant }

// figures are numbers by what they are of. A zero is left out.
type figures map[string]float64

func (f figures) add(n float64, what ...any) {
	if n != 0 {
		f[fmt.Sprintf("%v", what)] += n
	}
}

// one adds a span or a call.
func (f figures) one(failed bool, what ...any) {
	if f.add(1, what...); failed {
		f.add(1, append(what, "failed")...)
	}
}

// spansOf returns the spans that a question is about.
func (h *history) spansOf(q question) []*sent {
	return slices.DeleteFunc(slices.Clone(h.spans), func(s *sent) bool {
		return !q.inRegion(s.region) || !q.inRange(s.window()) || !q.names(s.service, s.name) || !q.hasTenant(s.tenant)
	})
}

// callsOf returns the callees' spans of the calls that a question is about.
func (h *history) callsOf(q question) []*sent {
	return slices.DeleteFunc(slices.Clone(h.spans), func(s *sent) bool {
		own := s
		if q.service != "" && !q.callers {
			own = s.parent
		}
		return s.parent == nil || !s.parent.client || !q.inRange(s.window()) || !q.inRegion(own.region) || !q.names(own.service, "")
	})
}

func (h *history) profilesOf(q question) []sampled {
	return slices.DeleteFunc(slices.Clone(h.profiles), func(p sampled) bool { return !q.inRegion(p.region) || !q.inRange(p.window) || !q.names(p.service, "") })
}

func median(spans []*sent) time.Duration {
	took := make([]time.Duration, len(spans))
	for i, s := range spans {
		took[i] = s.took
	}
	slices.Sort(took)
	return took[int(math.Ceil(float64(len(took))/2))-1]
}

// reads is what an interface needs.
type reads int

const (
	sumsOnly reads = 1 << iota
	models
	calls  // which have ends in any region
	traces // whose other spans may be in any region
)

// mayDoubt reports whether anything happened for which an answer may be marked.
func (h *history) mayDoubt(q question, needs reads) bool {
	if needs&traces != 0 && q.to == minutes { // they may run on into the window that is open
		return true
	}
	return slices.ContainsFunc(h.causes, func(c cause) bool {
		from, to := c.from-mostLate, c.to+1 // the windows of its models
		switch c.trouble {
		case pushBack, cutLink, sumsExpire:
			from, to = c.from, c.to
		case lostAtCenter, modelsExpire:
			if needs == sumsOnly {
				return false
			}
		case noTenant:
			if q.tenant == nil {
				return false
			}
		case manyNames, manyIDs, manyRoutes:
			if !q.names("shop", q.operation) && needs&(calls|traces) == 0 {
				return false
			}
		}
		switch {
		case needs&calls != 0: // the ends of a call may be this far apart
			from, to = from-16, to+16
		case needs&traces != 0:
			from, to = from-1, to+1
		case !q.inRegion(c.region):
			return false
		}
		return q.from < to && from < q.to
	})
}

// awaitsLate reports whether an applied window of a question has late data that is still behind a cut link. No window
// can say that, as any may yet get late data.
func (h *history) awaitsLate(q question, needs reads) bool {
	waits := func(region, window, model int) bool {
		if needs&(calls|traces) != 0 {
			return h.has(cutLink, region, model) && !h.has(cutLink, region, window) && window >= q.from-1 && window <= q.to
		}
		return h.has(cutLink, region, model) && !h.has(cutLink, region, window) && q.inRange(window) && q.inRegion(region)
	}
	return slices.ContainsFunc(h.spans, func(s *sent) bool { return waits(s.region, s.window(), s.model) }) ||
		slices.ContainsFunc(h.profiles, func(p sampled) bool { return waits(p.region, p.window, p.model) })
}
