package analysis

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"
	"unique"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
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
	f = reach(f, regions)
	all, err := s.deliveries(ctx, f)
	for i, d := range all { // a change is found by comparing single windows
		for _, run := range d.CoarseRuns(f.From, f.To) {
			all[i].whole = all[i].whole.without(interval{run.Start, run.End})
		}
	}
	return all, err
}

// reach widens a range to its history.
func reach(f query.Filter, regions []query.Region) query.Filter {
	end, window := f.From, time.Minute
	for _, r := range regions {
		end, window = clock.Later(end, clock.Earlier(r.Next, f.To)), min(window, r.Window)
	}
	f.From = clock.Later(clock.Earlier(f.From, end.Add(-leastReach)), end.Add(-mostReach*window))
	f.To = clock.Later(f.To, end.Add(ahead*longestWindow(regions)))
	return f
}

// historyVersion is equal for two selections only while they have the same windows, and the same history around them.
func (s *Server) historyVersion(ctx context.Context, q selection) (string, error) {
	regions, err := s.regions(ctx, q.Filter)
	if err != nil {
		return "", err
	}
	version, err := s.engine.Version(ctx, reach(q.Filter, regions))
	key := fmt.Appendf(nil, "%q %q %q", version, q.operation, q.role)
	for _, r := range regions {
		key = fmt.Appendln(key, ledger.Floor(q.From, r.Window), clock.Earlier(ledger.Ceil(q.To, r.Window), r.Next))
	}
	return string(key), err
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
	// latency has each percentile's bucket, and how many buckets lower and higher it may truly be.
	latency [len(percentiles)]struct {
		bucket, below, above uint16
		known                bool // there are enough spans
	}
}

// add adds another's counts. Percentiles do not add up.
func (r *reading) add(o *reading) {
	r.count, r.errors, r.refused, r.received = r.count+o.count, r.errors+o.errors, r.refused+o.refused, r.received+o.received
}

// readingOf uses up the histogram of v.
func readingOf(v *tally) reading {
	r := reading{count: float32(v.Spans), errors: float32(v.Failures), refused: float32(v.refused), received: float32(v.Count)}
	durations := v.Durations.Accumulate()
	at := func(q float64) uint16 { return hist.Index(hist.Value(durations.At(q).Index)) }
	for i, p := range percentiles {
		if lo, hi, ok := windowSigmas.rankBounds(v, p.q); ok {
			l, bucket := &r.latency[i], at(p.q)
			l.bucket, l.below, l.above, l.known = bucket, bucket-at(lo), at(hi)-bucket, true
		}
	}
	return r
}

// subject is what has a history: a service or one of its operations, and of that the requests served or the other spans.
type subject struct {
	service, operation string
	served             bool
}

// bytes is about the memory that it takes.
func (who subject) bytes() int64 { return int64(64 + len(who.service) + len(who.operation)) }

// history is one region's sampled windows. A subject that is absent from one had no spans in it.
type history struct {
	delivery
	starts    []time.Time
	windows   []*entries
	late      map[string]time.Duration     // by service, unless the delivery is one service's own
	version   string                       // of the fleet's: it is equal only for equal histories
	versionOf func(start time.Time) uint64 // see query.Engine.WindowVersions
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
	if h.versionOf, err = s.engine.WindowVersions(ctx, q.Filter); err != nil {
		return nil, err
	}
	read := func(starts []time.Time) ([]*entries, error) { return s.readService(ctx, q, starts, d.Window) }
	if q.Service == "" {
		read, err = s.fleetReader(ctx, h, q)
	}
	lives := lives{}
	for spare := maxBirthWindows; len(starts) > 0 && err == nil; spare -= len(starts) {
		var windows []*entries
		windows, err = read(starts)
		for i, own := range windows {
			at, _ := slices.BinarySearchFunc(h.starts, starts[i], time.Time.Compare)
			h.starts, h.windows = slices.Insert(h.starts, at, starts[i]), slices.Insert(h.windows, at, own)
			lives.add(starts[i], own)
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

func (all lives) add(start time.Time, window *entries) {
	for _, who := range window.subjects {
		if l := all[who]; l != nil {
			l.first, l.windows = clock.Earlier(l.first, start), l.windows+1
		} else {
			all[who] = &life{start, 1}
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
func (s *Server) readService(ctx context.Context, q query.SumsQuery, starts []time.Time, length time.Duration) (all []*entries, _ error) {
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

// fleetReader returns a function that reads every service, a window at a time. Each is kept until late spans or a join change it.
func (s *Server) fleetReader(ctx context.Context, h *history, q query.SumsQuery) (func([]time.Time) ([]*entries, error), error) {
	var err error
	h.late, err = s.lateness(ctx, h.Region, q.Filter)
	q.Unshared, h.version = true, fmt.Sprintln(h.Next, h.late)
	return func(starts []time.Time) (all []*entries, _ error) {
		for _, start := range starts {
			key := fmt.Sprintf("readings %q %d %d %d %q %q", h.Name, start.UnixNano(), h.Window, h.versionOf(start), q.Kind, q.Dimensions)
			h.version += key
			own, err := query.Remember(ctx, s.engine, key, func() (*entries, int64, error) {
				window, err := s.readFleet(ctx, q, start, h.Window)
				return window, window.bytes(), err
			})
			if err != nil {
				return nil, err
			}
			all = append(all, own)
		}
		return all, nil
	}, err
}

// readFleet is readWindows for one window of all services, and far quicker unless q has a filter.
func (s *Server) readFleet(ctx context.Context, q query.SumsQuery, start time.Time, length time.Duration) (*entries, error) {
	if q.Kind != "" || len(q.Dimensions) > 0 || q.MatchName != nil || q.MatchSpan != nil {
		windows, err := s.readWindows(ctx, q, start, length, 1)
		return windows[0], err
	}
	q.From, q.To = start, start.Add(length)
	all, outlinesErr := query.Outlines(ctx, s.engine, q.Filter, entryOf)
	suspects, err := s.suspectPoints(ctx, q)
	places := make(map[subject]int, len(all))
	for i := range all {
		places[all[i].subject.Value()] = i
	}
	for _, p := range suspects {
		i, ok := places[subject{service: p.Service, served: true}]
		if !ok {
			i, ok = places[subject{service: p.Service}]
		}
		if key, value := sums.SuspectOf(p.Name); ok {
			all[i].values = append(all[i].values, valueReading{unique.Make(cause{key, value}), float32(p.Spans), float32(p.Failures), float32(p.Count)})
		}
	}
	return pack(all), cmp.Or(outlinesErr, err)
}

func entryOf(o *query.Outline) entry {
	e := entry{subject: unique.Make(subject{service: o.Service, served: o.Served}), reading: readingOf(&tally{Estimate: o.Estimate, refused: o.Refused})}
	for _, v := range o.Versions {
		if version := unique.Make(cause{span.DimVersion, v.Version}); len(o.Versions) == 1 {
			e.alone = version
		} else {
			e.values = append(e.values, valueReading{version, float32(v.Spans), float32(v.Failures), float32(v.Count)})
		}
	}
	return e
}

// readWindows reads n windows in a row.
func (s *Server) readWindows(ctx context.Context, q query.SumsQuery, from time.Time, length time.Duration, n int) ([]*entries, error) {
	q.From, q.To = from, from.Add(time.Duration(n)*length)
	points, err := s.points(ctx, q)
	var suspects []point
	if err == nil && q.By&query.ByName == 0 && q.MatchSpan == nil {
		suspects, err = s.suspectPoints(ctx, q)
	}
	type cell struct {
		subject
		window int
	}
	windowOf := func(p *point) int { return min(max(int(p.start.Sub(from)/length), 0), n-1) }
	tallies, values := map[cell]*tally{}, map[cell]valueReadings{}
	for i, p := range points {
		c := cell{subject{p.Service, p.Name, p.Kind.Serves()}, windowOf(&p)}
		values[c] = values[c].with(cause{span.DimVersion, p.Dimensions.Value(span.DimVersion)}, &p)
		if tallies[c] == nil {
			tallies[c] = &points[i].tally
		} else {
			tallies[c].add(&p.tally)
		}
	}
	alone := map[cell]unique.Handle[cause]{}
	for c, versions := range values {
		if len(versions.list) == 1 {
			alone[c] = versions.list[0].cause
			delete(values, c)
		}
	}
	for _, p := range suspects {
		key, value := sums.SuspectOf(p.Name)
		c := cell{subject{service: p.Service, served: true}, windowOf(&p)}
		c.served = tallies[c] != nil
		values[c] = values[c].with(cause{key, value}, &p)
	}
	windows, packed := make([][]entry, n), make([]*entries, n)
	for c, t := range tallies {
		windows[c.window] = append(windows[c.window], entry{unique.Make(c.subject), readingOf(t), values[c].list, alone[c]})
	}
	for i := range windows {
		packed[i] = pack(windows[i])
	}
	return packed, err
}

// track is one subject's readings in one region, or with no region, in all together.
type track struct {
	region    string
	versionOf func(start time.Time) uint64
	window    time.Duration
	starts    []time.Time
	readings  []reading
	values    map[cause]samples // each one's share of errors, in the windows whose entries have it
	found     []finding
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

// tracks returns those of the requests that each service serves, and if it is not among those that serve any, of its other spans.
func (h *history) tracks(serves map[string]bool) map[subject]*track {
	type seen struct {
		*track  // nil if it gets none
		version unique.Handle[cause]
		varied  bool
	}
	all, subjects := map[subject]*track{}, map[unique.Handle[subject]]*seen{}
	for _, window := range h.windows {
		for i, who := range window.subjects {
			s, alone := subjects[who], window.causes[window.alone[i]]
			if s == nil {
				s = &seen{version: alone}
				if subjects[who] = s; who.Value().served || !serves[who.Value().service] {
					s.track = h.newTrack(who.Value())
					all[who.Value()] = s.track
				}
			}
			s.varied = s.varied || alone == (unique.Handle[cause]{}) || alone != s.version
		}
	}
	for i, window := range h.windows {
		for e := range window.all {
			if t := subjects[e.subject]; t.track != nil && i < len(t.readings) {
				t.readings[i] = e.reading
				t.addValues(i, e.values)
				// Without these samples, a version that has replaced the others would seem to have been removed.
				if e.alone != (unique.Handle[cause]{}) && t.varied {
					t.addValues(i, []valueReading{{e.alone, e.count, e.errors, e.received}})
				}
			}
		}
	}
	return all
}

func (h *history) newTrack(who subject) *track {
	n, _ := slices.BinarySearchFunc(h.starts, h.Next.Add(-h.late[who.service]), time.Time.Compare)
	return &track{region: h.Name, versionOf: h.versionOf, window: h.Window, starts: h.starts[:n], readings: make([]reading, n)}
}

// together adds up the windows that all tracks have. Percentiles do not add up, so it has none.
func together(tracks []*track) *track {
	sum, next := &track{window: tracks[0].window}, make([]int, len(tracks))
	for _, start := range tracks[0].starts {
		r, everywhere := reading{}, true
		for i, t := range tracks {
			for next[i] < len(t.starts) && t.starts[next[i]].Before(start) {
				next[i]++
			}
			if everywhere = everywhere && next[i] < len(t.starts) && t.starts[next[i]].Equal(start) && t.window == sum.window; everywhere {
				r.add(&t.readings[next[i]])
			}
		}
		if everywhere {
			sum.starts, sum.readings = append(sum.starts, start), append(sum.readings, r)
		}
	}
	return sum
}
