package analysis

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"
	"unique"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// A change is looked for in a region's history, which reaches beyond the range on both sides. So trouble that
// is older than the range still has a usual time to differ from, and trouble that begins at its end has enough evidence.
const (
	// The range's newest windows are all read, within these limits, and so are ahead windows after it.
	leastDense, mostDense, ahead = 60, 120, 60
	// Older ones are a sample, of about so many each time their age doubles.
	perDoubling = 5
	// firstWindows of a region or a subject are read too, as trouble may be nearly as old as that.
	firstWindows = 12
	// maxBirthWindows is how many windows one history reads for its subjects' first ones.
	maxBirthWindows = 48
	leastReach      = 24 * time.Hour
	mostReach       = 20_000 // windows
)

// reached returns what the regions delivered of a range and the history around it.
func (s *Server) reached(ctx context.Context, f query.Filter) ([]delivery, error) {
	regions, err := s.regions(ctx, f)
	if err != nil {
		return nil, err
	}
	end, window := f.From, time.Minute
	for _, r := range regions {
		end, window = clock.Later(end, clock.Earlier(r.Next, f.To)), min(window, r.Window)
	}
	f.From = clock.Later(clock.Earlier(f.From, end.Add(-leastReach)), end.Add(-mostReach*window))
	f.To = clock.Later(f.To, end.Add(ahead*longestWindow(regions)))
	all, err := s.deliveries(ctx, f)
	for i, d := range all { // a change is found by comparing single windows
		for _, run := range d.CoarseRuns(f.From, f.To) {
			all[i].whole = all[i].whole.without(interval{run.Start, run.End})
		}
	}
	return all, err
}

// wholeStarts returns the starts of the whole windows in a range.
func (d delivery) wholeStarts(i interval) (starts []time.Time) {
	for _, run := range d.whole.within(i) {
		for t := run.From; t.Before(run.To); t = t.Add(d.Window) {
			starts = append(starts, t)
		}
	}
	return starts
}

// sampled returns the starts of the whole windows to read for a range, in order.
// They are counted from the Unix epoch, so few change from one delivery to the next.
func (d delivery) sampled(i interval) []time.Time {
	end := clock.Earlier(ledger.Ceil(i.To, d.Window), d.Next)
	dense := min(max(int64(end.Sub(i.From)/d.Window), leastDense), mostDense)
	// A region's first window seldom has traffic from its start.
	return slices.DeleteFunc(d.wholeStarts(interval{d.First.Add(d.Window), end.Add(ahead * d.Window)}), func(t time.Time) bool {
		age, number := int64(end.Sub(t)/d.Window), int64(t.Sub(d.First)/d.Window)
		return age > dense && number > firstWindows && t.UnixNano()/int64(d.Window)%(1<<bits.Len64(uint64(age/perDoubling/2))) != 0
	})
}

// reading is some spans in one window, in few bytes: the overview keeps one for each service, region and window.
type reading struct {
	count, errors, refused, received float32
	// latency has each percentile's bucket, or 0 if there are too few spans, and how many buckets lower and higher it may truly be.
	latency [len(percentiles)]struct {
		bucket       uint16
		below, above uint8
	}
}

// add adds another's counts. Percentiles do not add up.
func (r *reading) add(o *reading) {
	r.count, r.errors, r.refused, r.received = r.count+o.count, r.errors+o.errors, r.refused+o.refused, r.received+o.received
}

// readingOf uses up the histogram of v.
func readingOf(v *tally, refused uint64) reading {
	r := reading{count: float32(v.Count), errors: float32(v.Errors), refused: float32(refused), received: float32(v.received)}
	durations := v.Durations.Accumulate()
	for i, p := range percentiles {
		if lo, hi, ok := sigmas(1.5).rankBounds(v.received, p.q); ok {
			l, bucket := &r.latency[i], durations.At(p.q).Index
			l.bucket, l.below, l.above = bucket, uint8(min(bucket-durations.At(lo).Index, math.MaxUint8)), uint8(min(durations.At(hi).Index-bucket, math.MaxUint8))
		}
	}
	return r
}

// subject is what has a history: a service or one of its operations, and of that the requests served or the other spans.
type subject struct {
	service, operation string
	served             bool
}

type entry struct {
	subject unique.Handle[subject]
	reading
	values []valueReading // its versions, if it has several, and its suspects
}

// history is one region's sampled windows. A subject that is absent from one had no spans in it.
type history struct {
	delivery
	starts  []time.Time
	windows [][]entry
	late    map[string]time.Duration // by service, unless the delivery is one service's own
	version string                   // of the fleet's: it is equal only for equal histories
}

// history reads the windows around q's range.
func (s *Server) history(ctx context.Context, d delivery, page selection) (*history, error) {
	h, starts, q := &history{delivery: d}, d.sampled(rangeOf(page.Filter)), page.sums()
	if len(starts) == 0 {
		return h, nil
	}
	q.Filter, q.Step, q.By = d.only(q.Filter), query.PerWindow, query.ByService|query.ByServed|query.ByRefused|query.ByVersion
	q.From, q.To = starts[0], clock.Later(q.To, starts[len(starts)-1].Add(d.Window))
	if page.among != nil {
		q.By |= query.ByName
	}
	var err error
	read := func(starts []time.Time) ([][]entry, error) { return s.readService(ctx, q, starts, d.Window) }
	if q.Service == "" {
		read, err = s.fleetReader(ctx, h, q)
	}
	lives := lives{}
	for spare := maxBirthWindows; len(starts) > 0 && err == nil; spare -= len(starts) {
		var windows [][]entry
		windows, err = read(starts)
		for i, entries := range windows {
			at, _ := slices.BinarySearchFunc(h.starts, starts[i], time.Time.Compare)
			h.starts, h.windows = slices.Insert(h.starts, at, starts[i]), slices.Insert(h.windows, at, entries)
			lives.add(starts[i], entries)
		}
		starts = first(h.nearBirth(lives), spare)
	}
	return h, err
}

// life is the first of a history's windows that has a subject, and how many have it.
type life struct {
	first   time.Time
	windows int
}

type lives map[unique.Handle[subject]]*life

func (all lives) add(start time.Time, entries []entry) {
	for _, e := range entries {
		if l := all[e.subject]; l != nil {
			l.first, l.windows = clock.Earlier(l.first, start), l.windows+1
		} else {
			all[e.subject] = &life{start, 1}
		}
	}
}

// nearBirth returns what to read next for a subject that began within the history, the youngest first. Its
// few usual windows could all fall between those that are sampled. Its first is found by halving the gap before it.
func (h *history) nearBirth(all lives) []time.Time {
	var born []int
	for _, l := range all {
		// One that comes and goes has no first window to find.
		if i, _ := slices.BinarySearchFunc(h.starts, l.first, time.Time.Compare); i > 0 && 4*l.windows >= 3*(len(h.starts)-i) {
			born = append(born, i)
		}
	}
	slices.Sort(born)
	for _, i := range slices.Backward(slices.Compact(born)) {
		if gap := h.wholeStarts(interval{h.starts[i-1].Add(h.Window), h.starts[i]}); len(gap) > 0 {
			return gap[len(gap)/2:][:1]
		}
		next := h.wholeStarts(interval{h.starts[i], clock.Earlier(h.starts[i].Add((firstWindows+1)*h.Window), h.starts[len(h.starts)-1])})
		if next = slices.DeleteFunc(next, func(t time.Time) bool { return slices.ContainsFunc(h.starts[i:], t.Equal) }); len(next) > 0 {
			return next
		}
	}
	return nil
}

// readService reads some windows of one service, those in a row together.
func (s *Server) readService(ctx context.Context, q query.SumsQuery, starts []time.Time, length time.Duration) (all [][]entry, _ error) {
	for rest := starts; len(rest) > 0; rest = starts[len(all):] {
		n := 1
		for n < len(rest) && rest[n].Sub(rest[n-1]) == length {
			n++
		}
		windows, err := s.readWindows(ctx, q, rest[0], length, n)
		if err != nil {
			return nil, err
		}
		all = append(all, windows...)
	}
	return all, nil
}

// fleetReader returns a function that reads every service, a window at a time. Each is kept until late spans add to it.
func (s *Server) fleetReader(ctx context.Context, h *history, q query.SumsQuery) (func([]time.Time) ([][]entry, error), error) {
	states, err := s.engine.States(ctx, q.Filter)
	if err != nil {
		return nil, err
	}
	h.late, err = s.lateness(ctx, h.Region, q.Filter)
	q.Unshared, h.version = true, fmt.Sprintln(h.Next, h.late)
	return func(starts []time.Time) ([][]entry, error) {
		all := make([][]entry, len(starts))
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(2) // a delivery brings one window, and mostly adds late spans to another
		for n, start := range starts {
			i, _ := slices.BinarySearchFunc(states, start, func(w query.Window, t time.Time) int { return w.Start.Compare(t) })
			key := fmt.Sprintln(h.Name, h.Epoch, start.UnixNano(), states[min(i, len(states)-1)].Spans, q.Kind, q.Dimensions)
			h.version += key
			if windows, ok := s.readings.entries.Get(key); ok {
				all[n] = windows[0]
				continue
			}
			g.Go(func() error {
				windows, err := s.readings.get(ctx, key, func() ([][]entry, error) { return s.readWindows(ctx, q, start, h.Window, 1) })
				copy(all[n:], windows)
				return err
			})
		}
		return all, g.Wait()
	}, err
}

// readWindows reads n windows in a row.
func (s *Server) readWindows(ctx context.Context, q query.SumsQuery, from time.Time, length time.Duration, n int) ([][]entry, error) {
	q.From, q.To = from, from.Add(time.Duration(n)*length)
	read := s.points
	if q.Service == "" && q.Kind == "" && n == 1 {
		read = s.judgedPoints
	}
	points, err := read(ctx, q)
	var suspects []point
	if err == nil && q.By&query.ByName == 0 && q.MatchSpan == nil {
		suspects, err = s.suspectPoints(ctx, q)
	}
	var windows [][]entry
	if err == nil {
		err = s.engine.Work(ctx, func() error { windows = entriesOf(points, suspects, from, length, n); return nil })
	}
	return windows, err
}

// judgedPoints is points for one window of all services, without the spans that entriesOf would leave out. Those are over half of the work.
func (s *Server) judgedPoints(ctx context.Context, q query.SumsQuery) ([]point, error) {
	served, serves := q, map[string]bool{}
	served.Kind = query.Served
	points, err := s.points(ctx, served)
	if err != nil {
		return nil, err
	}
	for i := range points {
		serves[points[i].Service] = true
	}
	q.MatchService = func(service string) bool { return !serves[service] }
	others, err := s.points(ctx, q)
	points = append(points, others...)
	slices.SortStableFunc(points, func(a, b point) int { return strings.Compare(a.Service, b.Service) })
	return points, err
}

// entriesOf sums up the points of n windows in a row. Both lists are in order of service. In a window in which
// a service serves requests, it is judged by those alone, so its other spans get no entry.
func entriesOf(points, suspects []point, from time.Time, length time.Duration, n int) [][]entry {
	type key struct {
		operation string
		window    int
	}
	type cell struct {
		*tally
		refused uint64
		values  []valueReading
	}
	windowOf := func(p *point) int { return min(max(int(p.start.Sub(from)/length), 0), n-1) }
	windows, cells, serves := make([][]entry, n), map[key]cell{}, make([]bool, n)
	for len(points) > 0 {
		service := points[0].Service
		own := takeService(&points, service)
		clear(cells)
		clear(serves)
		for i := range own {
			if own[i].Kind.Serves() {
				serves[windowOf(&own[i])] = true
			}
		}
		for i := range own {
			p := &own[i]
			k := key{p.Name, windowOf(p)}
			if p.Kind.Serves() != serves[k.window] {
				continue
			}
			c := cells[k]
			if c.values = addValue(c.values, cause{span.DimVersion, p.Dimensions.Value(span.DimVersion)}, p); p.Refused {
				c.refused += p.Count
			}
			if c.tally == nil {
				c.tally = &p.tally
			} else {
				c.add(&p.tally)
			}
			cells[k] = c
		}
		ownSuspects := takeService(&suspects, service)
		for k, c := range cells {
			if len(c.values) < 2 {
				c.values = nil
			}
			for i := range ownSuspects {
				if p := &ownSuspects[i]; k.operation == "" && windowOf(p) == k.window {
					attribute, value := sums.SuspectOf(p.Name)
					c.values = addValue(c.values, cause{attribute, value}, p)
				}
			}
			who := unique.Make(subject{service, k.operation, serves[k.window]})
			windows[k.window] = append(windows[k.window], entry{who, readingOf(c.tally, c.refused), c.values})
		}
	}
	return windows
}

// takeService removes a service's points, and any before them, from a list in order of service. It returns the former.
func takeService(list *[]point, service string) []point {
	rest, n := *list, 0
	for len(rest) > 0 && rest[0].Service < service {
		rest = rest[1:]
	}
	for n < len(rest) && rest[n].Service == service {
		n++
	}
	*list = rest[n:]
	return rest[:n]
}

// track is one subject's readings in one region, or with no region, in all together.
type track struct {
	region   string
	epoch    int
	window   time.Duration
	starts   []time.Time
	readings []reading
	values   map[cause]samples // each one's share of errors, in the windows whose entries have it
	found    []finding

	// judgeValues sets these.
	versions, failingVersions []string
	mentions                  []mention
}

// index returns that of the first window from a time on.
func (t *track) index(from time.Time) int {
	i, _ := slices.BinarySearchFunc(t.starts, from, time.Time.Compare)
	return i
}

// busiest returns the most requests a second of any window in a range.
func (t *track) busiest(from, to time.Time) (rate float64) {
	for i := t.index(from); i < t.index(to); i++ {
		rate = max(rate, float64(t.readings[i].count)/t.window.Seconds())
	}
	return rate
}

// serving returns the services that serve requests in any window.
func (h *history) serving() map[string]bool {
	seen, serves := map[unique.Handle[subject]]bool{}, map[string]bool{}
	for _, entries := range h.windows {
		for i := range entries {
			if who := entries[i].subject; who.Value().served && !seen[who] {
				seen[who], serves[who.Value().service] = true, true
			}
		}
	}
	return serves
}

// tracks returns those of the requests that each service serves, or if it is not among those that serve any, of its other spans.
func (h *history) tracks(serves map[string]bool) map[subject]*track {
	all, seen := map[subject]*track{}, map[unique.Handle[subject]]*track{}
	for i, entries := range h.windows {
		for _, e := range entries {
			t, ok := seen[e.subject]
			if !ok {
				if who := e.subject.Value(); who.served == serves[who.service] {
					n, _ := slices.BinarySearchFunc(h.starts, h.Next.Add(-h.late[who.service]), time.Time.Compare)
					t = &track{region: h.Name, epoch: h.Epoch, window: h.Window, starts: h.starts[:n], readings: make([]reading, n)}
					all[who] = t
				}
				seen[e.subject] = t
			}
			if t != nil && i < len(t.readings) {
				t.readings[i] = e.reading
				t.addValues(i, e.values)
			}
		}
	}
	return all
}

// together adds up the windows that all tracks have. Percentiles do not add up, so it has none.
func together(tracks []*track) *track {
	starts := tracks[0].starts
	sum, have := &track{window: tracks[0].window, readings: make([]reading, len(starts))}, make([]int, len(starts))
	for _, t := range tracks {
		for at, i := 0, 0; at < len(starts) && i < len(t.starts) && t.window == sum.window; {
			order := starts[at].Compare(t.starts[i])
			if order == 0 {
				sum.readings[at].add(&t.readings[i])
				have[at]++
			}
			if order <= 0 {
				at++
			}
			if order >= 0 {
				i++
			}
		}
	}
	sum.starts = make([]time.Time, 0, len(starts))
	for at, start := range starts {
		if have[at] == len(tracks) {
			sum.readings[len(sum.starts)] = sum.readings[at]
			sum.starts = append(sum.starts, start)
		}
	}
	sum.readings = sum.readings[:len(sum.starts)]
	return sum
}
