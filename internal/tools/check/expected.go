package check

import (
	"maps"
	"math"
	"slices"
	"time"

	"tracefold/internal/tools/load/sent"
)

// Past these, in seconds, a span counts at its time of arrival.
const (
	maxAhead  = 10 * 60
	maxBehind = 24 * 60 * 60
	// clockSlack allows for the difference between the sender's clock and the region's.
	clockSlack = 2
)

// drift holds a service's spans whose window is not certain, because they count
// at their arrival. They are in the cells of several windows, but only once in all.
type drift struct {
	spans, acknowledged int64
	allowances          int64 // entries that they made in the cells' may sets
	counted             int64 // all of the service's spans that the center showed
}

// expected is what the records say that a region must hold.
type expected struct {
	length, grace int64 // seconds
	windows       map[int64]*expectedWindow
	services      map[string]bool
	rows          bool // some span has dimensions, which records of version 1 never say
	drifts        map[string]*drift
	// due has, for each window's model, the earliest moment from which the age of something in it runs.
	due map[int64]time.Time

	firstSent, lastAnswered   int64
	acknowledged, uncertain   int64 // spans
	requests, taken, rejected int64
	acknowledgedIn, shutOuts  map[int64]bool // by second, of the requests that went straight to the region

	alongside  map[string]bool   // the other regions that every one of its senders sent to
	unanswered map[senderAt]bool // in those too, by the second in which it was due
	// unsettled has the counters of required calls, by the second until which their sender must run to send the caller.
	unsettled map[int64][]*int64
	settled   int64

	last       *serviceCells // a request's spans are mostly of one service and window
	lastWindow *expectedWindow
}

// answer is the part of a request that decides where and whether its spans count.
type answer struct {
	due, sent, answered time.Time
	acknowledged        bool
}

// expect reads the records that hold a region. records has the regions of each.
func expect(records map[string][]string, viaCollectors []string, region string, length, grace int64) (*expected, error) {
	e := &expected{length: length, grace: grace, windows: map[int64]*expectedWindow{}, services: map[string]bool{}, drifts: map[string]*drift{},
		due: map[int64]time.Time{}, firstSent: math.MaxInt64, acknowledgedIn: map[int64]bool{}, shutOuts: map[int64]bool{},
		unanswered: map[senderAt]bool{}, unsettled: map[int64][]*int64{}}
	identified := map[uint64]copyOf{}
	for _, path := range slices.Sorted(maps.Keys(records)) {
		if slices.Contains(records[path], region) {
			e.sentWith(records[path])
			if err := e.addRecord(path, region, !slices.Contains(viaCollectors, path), identified); err != nil {
				return nil, err
			}
		}
	}
	for _, s := range identified {
		e.addSpan(&s.Span, s.answer)
	}
	e.stopped(e.lastAnswered)
	// A span may turn up in any window during which requests were under way.
	for start := e.startOf(e.firstSent); start <= e.lastAnswered+clockSlack; start += length {
		e.window(start)
	}
	return e, nil
}

// copyOf is the copy of a span that decides how it counts.
type copyOf struct {
	sent.Span
	answer
}

func (e *expected) sentWith(regions []string) {
	both := map[string]bool{}
	for _, name := range regions {
		both[name] = e.alongside == nil || e.alongside[name]
	}
	e.alongside = both
}

// addRecord adds a record's requests to a region, but puts the spans that may have duplicates aside.
func (e *expected) addRecord(path, region string, direct bool, identified map[uint64]copyOf) error {
	defer func() { e.stopped(e.settled) }()
	return readRecord(path, func(r *sent.Request) {
		if r.Outcome != sent.Acknowledged {
			e.addUnanswered(r, region)
		}
		if r.Region != region {
			return
		}
		a := e.addRequest(r)
		if direct {
			e.addAvailability(r)
		}
		if len(r.Spans) > 0 {
			e.settle(a.due.Unix())
		}
		for i := range r.Spans {
			s := &r.Spans[i]
			if s.Identity == 0 {
				e.addSpan(s, a)
			} else if first, ok := identified[s.Identity]; !ok || !first.acknowledged {
				identified[s.Identity] = copyOf{*s, a}
			}
		}
	})
}

func (e *expected) addUnanswered(r *sent.Request, region string) {
	for _, s := range r.Spans {
		from := caller{s.Service, r.Region}
		if r.Region == region {
			from.region = ""
		}
		e.unanswered[senderAt{from, r.Sent.Add(-r.Behind).Unix()}] = true
	}
}

// addAvailability notes when the region took a request that was sent straight to its nodes, and when they all failed to.
func (e *expected) addAvailability(r *sent.Request) {
	if r.Outcome == sent.Acknowledged {
		e.acknowledgedIn[r.Answered.Unix()] = true
	}
	for _, second := range r.ShutOut {
		e.shutOuts[second] = true
	}
}

func (e *expected) addRequest(r *sent.Request) answer {
	a := answer{r.Sent.Add(-r.Behind), r.Sent, r.Answered, r.Outcome == sent.Acknowledged}
	e.requests++
	e.firstSent = min(e.firstSent, r.Sent.Unix())
	e.lastAnswered = max(e.lastAnswered, r.Answered.Unix())
	if a.acknowledged {
		e.taken++
	} else if r.Outcome == sent.Rejected {
		e.rejected++
	}
	for _, p := range r.Profiles {
		w := e.window(e.startOf(p.End))
		c := w.profiles[p.Service]
		if c == nil {
			c = &profileCell{}
			w.profiles[p.Service] = c
		}
		c.most.add(p)
		if a.acknowledged {
			c.least.add(p)
		}
	}
	return a
}

func (e *expected) startOf(second int64) int64 {
	return second - (second%e.length+e.length)%e.length
}

func (e *expected) window(start int64) *expectedWindow {
	w := e.windows[start]
	if w == nil {
		w = &expectedWindow{services: map[string]*serviceCells{}, profiles: map[string]*profileCell{}, unsplit: map[string]bool{}}
		e.windows[start] = w
	}
	return w
}

func (e *expected) starts() []int64 { return slices.Sorted(maps.Keys(e.windows)) }

func (e *expected) service(start int64, service string) *serviceCells {
	if e.last == nil || e.last.start != start || e.last.name != service {
		e.lastWindow = e.window(start)
		if e.last = e.lastWindow.services[service]; e.last == nil {
			e.last = &serviceCells{service, start, map[name]*cell{}, map[caller]*callCell{}}
			e.lastWindow.services[service], e.services[service] = e.last, true
		}
	}
	return e.last
}

// place allows or requires a span in a window, and returns its call's cell if it has a caller.
func (e *expected) place(start int64, s *sent.Span, required bool) *callCell {
	service, k := e.service(start, s.Service), whole(s.Service, s.Name)
	e.lastWindow.spans++
	e.rows = e.rows || s.Row != sent.Row{}
	for _, c := range [...]*cell{service.cell(k), service.cell(k.in(s.Row))} {
		if required {
			c.must.add(s.Duration, s.Error)
		} else {
			c.may.add(s.Duration, s.Error)
		}
	}
	if s.Caller.Service == "" {
		return nil
	}
	return service.call(s)
}

func (e *expected) addSpan(s *sent.Span, a answer) {
	if a.acknowledged {
		e.acknowledged++
	} else {
		e.uncertain++
	}
	// It arrived at some moment between these.
	earliest, latest := a.sent.Unix()-clockSlack, a.answered.Unix()+clockSlack+e.grace/2
	if s.End-earliest >= maxAhead || latest-s.End >= maxBehind {
		e.addDrifting(s, a, earliest, latest)
		return
	}
	call := e.place(e.startOf(s.End), s, a.acknowledged)
	if !a.acknowledged {
		return
	}
	if call != nil && s.Caller.Lag != sent.Never {
		e.requireCall(call, s, a)
	}
	// A span more than half the grace late goes into a later window's model.
	model, since := e.startOf(max(s.End, a.answered.Unix()-e.grace/2)), a.answered
	if s.End > since.Unix() {
		since = time.Unix(s.End, 0)
	}
	if first, ok := e.due[model]; !ok || since.Before(first) {
		e.due[model] = since
	}
}

// addDrifting adds a span whose clock is bad, or so nearly bad that it may go either way.
func (e *expected) addDrifting(s *sent.Span, a answer, earliest, latest int64) {
	d := e.drifts[s.Service]
	if d == nil {
		d = &drift{}
		e.drifts[s.Service] = d
	}
	allow := func(start int64) {
		e.place(start, s, false)
		d.allowances++
	}
	for start := e.startOf(earliest); start <= latest; start += e.length {
		allow(start)
	}
	if s.End-latest <= maxAhead && earliest-s.End <= maxBehind {
		allow(e.startOf(s.End))
	}
	d.spans++
	if a.acknowledged {
		d.acknowledged++
	}
}
