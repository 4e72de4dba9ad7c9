package check

import (
	"bufio"
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"tracefold/internal/load/sent"
)

// Past these, in seconds, a span counts at its time of arrival.
const (
	maxAhead  = 10 * 60
	maxBehind = 24 * 60 * 60
	// clockSlack allows for the difference between the sender's clock and the region's.
	clockSlack = 2
)

func readRecords(paths []string, visit func(*sent.Request)) error {
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		err = sent.Read(bufio.NewReader(f), visit)
		f.Close()
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func recordedRegions(paths []string) ([]string, error) {
	regions := map[string]bool{}
	err := readRecords(paths, func(r *sent.Request) { regions[r.Region] = true })
	return slices.Sorted(maps.Keys(regions)), err
}

type key struct{ service, name string }

func (k key) String() string { return fmt.Sprintf("%s %q", k.service, k.name) }

func (k key) compare(other key) int {
	return cmp.Or(cmp.Compare(k.service, other.service), cmp.Compare(k.name, other.name))
}

// spans is a set of spans of one key.
type spans struct {
	durations []sent.Duration
	errors    int64
}

func (s *spans) add(d sent.Duration, failed bool) {
	if s.durations = append(s.durations, d); failed {
		s.errors++
	}
}

// cell is what one window must and may hold of one key.
type cell struct{ must, may spans }

// totals is a sum of profiles. A sum is unknown if one of them did not state it.
type totals struct {
	samples, nanos               int64
	samplesUnknown, nanosUnknown bool
}

func (t *totals) add(p sent.Profile) {
	t.samples, t.samplesUnknown = t.samples+p.Samples, t.samplesUnknown || p.Samples < 0
	t.nanos, t.nanosUnknown = t.nanos+p.Nanos, t.nanosUnknown || p.Nanos < 0
}

// profileCell bounds a service's profiles in one window.
type profileCell struct{ least, most totals }

type expectedWindow struct {
	cells    map[key]*cell
	profiles map[string]*profileCell
	spans    int
}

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
	drifts        map[string]*drift
	// due has, for each window's model, the earliest moment from which the age of something in it runs.
	due map[int64]time.Time

	firstSent, lastAnswered  int64
	acknowledged, uncertain  int64 // spans
	requests, rejected       int64
	acknowledgedIn, shutOuts map[int64]bool // by second
}

// answer is the part of a request that decides where and whether its spans count.
type answer struct {
	sent, answered time.Time
	acknowledged   bool
}

func expect(paths []string, region string, length, grace int64) (*expected, error) {
	e := &expected{length: length, grace: grace, windows: map[int64]*expectedWindow{}, services: map[string]bool{}, drifts: map[string]*drift{},
		due: map[int64]time.Time{}, firstSent: math.MaxInt64, acknowledgedIn: map[int64]bool{}, shutOuts: map[int64]bool{}}
	type copyOf struct {
		sent.Span
		answer
	}
	identified := map[uint64]copyOf{}
	err := readRecords(paths, func(r *sent.Request) {
		if r.Region != region {
			return
		}
		a := e.addRequest(r)
		for i := range r.Spans {
			s := &r.Spans[i]
			if s.Identity == 0 {
				e.addSpan(s, a)
			} else if first, ok := identified[s.Identity]; !ok || !first.acknowledged {
				identified[s.Identity] = copyOf{*s, a}
			}
		}
	})
	for _, s := range identified {
		e.addSpan(&s.Span, s.answer)
	}
	// A span may turn up in any window during which requests were under way.
	for start := e.startOf(e.firstSent); start <= e.lastAnswered+clockSlack; start += length {
		e.window(start)
	}
	return e, err
}

func (e *expected) addRequest(r *sent.Request) answer {
	a := answer{r.Sent, r.Answered, r.Outcome == sent.Acknowledged}
	e.requests++
	e.firstSent, e.lastAnswered = min(e.firstSent, r.Sent.Unix()), max(e.lastAnswered, r.Answered.Unix())
	if a.acknowledged {
		e.acknowledgedIn[r.Answered.Unix()] = true
	} else if r.Outcome == sent.Rejected {
		e.rejected++
	}
	for _, second := range r.ShutOut {
		e.shutOuts[second] = true
	}
	for _, p := range r.Profiles {
		w := e.window(e.startOf(p.End))
		c := w.profiles[p.Service]
		if c == nil {
			c = &profileCell{}
			w.profiles[p.Service] = c
		}
		if c.most.add(p); a.acknowledged {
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
		w = &expectedWindow{cells: map[key]*cell{}, profiles: map[string]*profileCell{}}
		e.windows[start] = w
	}
	return w
}

func (e *expected) starts() []int64 { return slices.Sorted(maps.Keys(e.windows)) }

func (e *expected) cell(start int64, s *sent.Span) *cell {
	w, k := e.window(start), key{s.Service, s.Name}
	c := w.cells[k]
	if w.spans++; c == nil {
		c = &cell{}
		w.cells[k], e.services[s.Service] = c, true
	}
	return c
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
	c := e.cell(e.startOf(s.End), s)
	if !a.acknowledged {
		c.may.add(s.Duration, s.Error)
		return
	}
	c.must.add(s.Duration, s.Error)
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
		e.cell(start, s).may.add(s.Duration, s.Error)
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
