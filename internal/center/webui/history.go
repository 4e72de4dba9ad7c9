package webui

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"
	"unique"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/model/hist"
)

// A change is looked for in a region's history, which ends where the range does but may begin
// long before it. So trouble that is older than the range still has a usual time to differ from.
const (
	// The newest windows are all read: those of the range, within these limits.
	leastDense, mostDense = 60, 120
	// Older ones are a sample, of about so many each time their age doubles.
	perDoubling = 5
	// firstWindows of a region are read too, as trouble may be nearly as old as the region.
	firstWindows = 12
	leastReach   = 24 * time.Hour
	mostReach    = 20_000 // windows
)

// reach widens a range to the history behind it.
func reach(f query.Filter, regions []query.Region) query.Filter {
	end, window := f.From, time.Minute
	for _, r := range regions {
		end, window = clock.Later(end, clock.Earlier(r.Next, f.To)), min(window, r.Window)
	}
	f.From = clock.Later(clock.Earlier(f.From, end.Add(-leastReach)), end.Add(-mostReach*window))
	return f
}

// sampled returns the starts of the whole windows to read for a range, in order.
// They are counted from the Unix epoch, so few change from one delivery to the next.
func (d delivery) sampled(i interval) (starts []time.Time) {
	end := clock.Earlier(ledger.Ceil(i.To, d.Window), d.Next)
	dense := min(max(int64(end.Sub(i.From)/d.Window), leastDense), mostDense)
	for _, run := range d.whole {
		for t := run.From; t.Before(run.To); t = t.Add(d.Window) {
			age, number := int64(end.Sub(t)/d.Window), int64(t.Sub(d.First)/d.Window)
			stride := int64(1) << bits.Len64(uint64(age/perDoubling/2))
			// A region's first window seldom has traffic from its start.
			if number > 0 && (age <= dense || number <= firstWindows || t.UnixNano()/int64(d.Window)%stride == 0) {
				starts = append(starts, t)
			}
		}
	}
	return starts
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

func readingOf(v *tally, refused uint64) reading {
	r := reading{count: float32(v.Count), errors: float32(v.Errors), refused: float32(refused), received: float32(v.received)}
	for i, p := range percentiles {
		if lo, hi, ok := sigmas(1.5).percentileBounds(v, p.q); ok {
			l, bucket := &r.latency[i], hist.Index(v.Durations.Quantile(p.q))
			l.bucket, l.below, l.above = bucket, uint8(min(bucket-hist.Index(lo), math.MaxUint8)), uint8(min(hist.Index(hi)-bucket, math.MaxUint8))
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
	versions []versionReading // if it has several
}

// history is one region's sampled windows. A subject that is absent from one had no spans in it.
type history struct {
	delivery
	starts  []time.Time
	windows [][]entry
	late    map[string]time.Duration // by service, unless the delivery is one service's own
	version string                   // of the fleet's: it is equal only for equal histories
}

// history reads q, which is by service or by operation.
func (s *server) history(ctx context.Context, d delivery, q query.SumsQuery) (*history, error) {
	h := &history{delivery: d, starts: d.sampled(rangeOf(q.Filter))}
	if len(h.starts) == 0 {
		return h, nil
	}
	q.Filter, q.Step, q.By = d.only(q.Filter), query.PerWindow, q.By|query.ByServed|query.ByRefused|query.ByVersion
	if q.Service == "" {
		return h, s.readFleet(ctx, h, q)
	}
	for rest := h.starts; len(rest) > 0; rest = h.starts[len(h.windows):] {
		n := 1
		for n < len(rest) && rest[n].Sub(rest[n-1]) == d.Window {
			n++
		}
		windows, err := s.readWindows(ctx, q, rest[0], d.Window, n)
		if err != nil {
			return nil, err
		}
		h.windows = append(h.windows, windows...)
	}
	return h, nil
}

// readFleet reads every service, a window at a time. Each is kept until late spans add to it.
func (s *server) readFleet(ctx context.Context, h *history, q query.SumsQuery) error {
	states, err := s.engine.States(ctx, interval{h.starts[0], h.starts[len(h.starts)-1].Add(h.Window)}.in(q.Filter))
	if err != nil {
		return err
	}
	if h.late, err = s.lateness(ctx, h.Region, q.Filter); err != nil {
		return err
	}
	q.Unshared, h.version = true, fmt.Sprintln(h.Next, h.late)
	for _, start := range h.starts {
		i, _ := slices.BinarySearchFunc(states, start, func(w query.Window, t time.Time) int { return w.Start.Compare(t) })
		key := fmt.Sprintln(h.Name, h.Epoch, start.UnixNano(), states[min(i, len(states)-1)].Spans, q.Kind, q.Dimensions)
		h.version += key
		windows, err := s.readings.get(ctx, key, func() ([][]entry, error) { return s.readWindows(ctx, q, start, h.Window, 1) })
		if err != nil {
			return err
		}
		h.windows = append(h.windows, windows...)
	}
	return nil
}

// readWindows reads n windows in a row.
func (s *server) readWindows(ctx context.Context, q query.SumsQuery, from time.Time, length time.Duration, n int) ([][]entry, error) {
	q.From, q.To = from, from.Add(time.Duration(n)*length)
	points, err := s.points(ctx, q)
	type cell struct {
		subject
		window int
	}
	tallies, refused, versions := map[cell]*tally{}, map[cell]uint64{}, map[cell][]versionReading{}
	for i, p := range points {
		c := cell{subject{p.Service, p.Name, p.Kind.Serves()}, min(max(int(p.start.Sub(from)/length), 0), n-1)}
		if versions[c] = versionsOf(versions[c], &p); p.Refused {
			refused[c] += p.Count
		}
		if tallies[c] == nil {
			tallies[c] = &points[i].tally
		} else {
			tallies[c].add(&p.tally)
		}
	}
	windows := make([][]entry, n)
	for c, t := range tallies {
		if len(versions[c]) < 2 {
			delete(versions, c)
		}
		windows[c.window] = append(windows[c.window], entry{unique.Make(c.subject), readingOf(t, refused[c]), versions[c]})
	}
	return windows, err
}

// track is one subject's readings in one region, or with no region, in all together.
type track struct {
	region   string
	epoch    int
	window   time.Duration
	starts   []time.Time
	readings []reading
	versions map[string]samples // each one's share of errors, in the windows that have several
	found    []finding
}

// tracks returns those of the requests that each service serves, or if it is not among those that serve any, of its other spans.
func (h *history) tracks(serves map[string]bool) map[subject]*track {
	all := map[subject]*track{}
	for i, entries := range h.windows {
		for _, e := range entries {
			who := e.subject.Value()
			if who.served != serves[who.service] {
				continue
			}
			t := all[who]
			if t == nil {
				n, _ := slices.BinarySearchFunc(h.starts, h.Next.Add(-h.late[who.service]), time.Time.Compare)
				t = &track{region: h.Name, epoch: h.Epoch, window: h.Window, starts: h.starts[:n], readings: make([]reading, n)}
				all[who] = t
			}
			if i < len(t.readings) {
				t.readings[i] = e.reading
				t.addVersions(i, e.versions)
			}
		}
	}
	return all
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
				o := &t.readings[next[i]]
				r.count, r.errors, r.refused, r.received = r.count+o.count, r.errors+o.errors, r.refused+o.refused, r.received+o.received
			}
		}
		if everywhere {
			sum.starts, sum.readings = append(sum.starts, start), append(sum.readings, r)
		}
	}
	return sum
}
