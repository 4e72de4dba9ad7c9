package analysis

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
	"unique"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// To read every value of every service would read every model. But the smallest sums count each version, and the
// table sums.Suspects names the values that went with failures in each window. A value that it keeps naming is read from the models.

const (
	// leastScore is the evidence, in nats, that some windows in a row must add up to for a suspect to be read. Each takes windowCost from it.
	leastScore, windowCost = 15, 0.25
	// valueBaseline is how many windows before its rise are compared with that.
	valueBaseline = 24
	// maxSuspects is how many are read for one subject, and maxFleetSuspects for one answer.
	maxSuspects, maxFleetSuspects = 3, 48
)

// valueReading is the spans of one window that have a version, or a value that is a suspect there.
type valueReading struct {
	cause                   unique.Handle[cause]
	count, errors, received float32
}

// valueReadings is those of one subject and window.
type valueReadings struct {
	list   []valueReading
	places map[cause]int // of all but the first, which most subjects have alone
}

// with adds a point.
func (all valueReadings) with(c cause, p *point) valueReadings {
	i := all.places[c]
	if len(all.list) == 0 || all.list[i].cause.Value() != c {
		if i = len(all.list); i == 1 {
			all.places = map[cause]int{}
		}
		if all.list = append(all.list, valueReading{cause: unique.Make(c)}); i > 0 {
			all.places[c] = i
		}
	}
	r := &all.list[i]
	r.count, r.errors, r.received = r.count+float32(p.Spans), r.errors+float32(p.Failures), r.received+float32(p.Count)
	return all
}

// suspectPoints returns the suspects in q's windows, by service. They are of whole services, whatever else q selects.
func (s *Server) suspectPoints(ctx context.Context, q query.SumsQuery) ([]point, error) {
	return s.points(ctx, query.SumsQuery{
		Filter: query.Filter{From: q.From, To: q.To, Regions: q.Regions, Service: q.Service},
		Table:  sums.Suspects, By: query.ByService | query.ByName, Step: q.Step, CountsOnly: true, Unmarked: true, Unshared: q.Unshared,
	})
}

// addValues takes the readings of one of a track's windows.
func (t *track) addValues(window int, readings []valueReading) {
	for _, r := range readings {
		if t.values == nil {
			t.values = map[cause]samples{}
		}
		if c := r.cause.Value(); r.received > 0 && c != (cause{Key: span.DimVersion}) {
			t.values[c] = append(t.values[c], sample{window: window, value: float64(r.errors / max(r.count, 1)), weight: float64(r.received)})
		}
	}
}

// lead is a suspect that is worth reading.
type lead struct {
	who   subject
	cause cause
	score float64
}

// leadsOf returns a subject's likeliest suspects, but for those that have been so from the start.
func leadsOf(who subject, tracks []*track) (leads []lead) {
	type named struct {
		at       time.Time
		evidence float64
	}
	byCause := map[cause][]named{}
	for _, t := range tracks {
		for c, windows := range t.values {
			for i := 0; i < len(windows) && c.Key != span.DimVersion; i++ {
				s, r := windows[i], &t.readings[windows[i].window]
				failed := s.value * s.weight
				// What the other spans give it. The half keeps that above nothing.
				expected := s.weight * (max(float64(r.errors)-failed, 0) + 0.5) / max(float64(r.count)-s.weight, s.weight)
				if failed > expected {
					// No one window may decide, since one request can fail many spans.
					byCause[c] = append(byCause[c], named{t.starts[s.window], min(failed*math.Log(failed/expected)-failed+expected, 0.4*leastScore)})
				}
			}
		}
	}
	longest := slices.MaxFunc(tracks, func(a, b *track) int { return len(a.starts) - len(b.starts) })
	for c, all := range byCause {
		if len(all) < leastBefore {
			continue
		}
		scores := make(samples, len(longest.starts))
		for _, n := range all {
			s := &scores[min(longest.index(n.at), len(scores)-1)]
			s.value += n.evidence
		}
		for i := range scores {
			scores[i].weight = 1
		}
		// A value that always failed a little more is named now and then from the start.
		usual, _ := scores.mean()
		from, to := above(scores, max(windowCost*math.Sqrt(float64(len(tracks))), usual/2))
		if mean, n := scores[from:to].mean(); from >= leastBefore && to-from >= leastBefore && (mean-windowCost)*n >= leastScore {
			leads = append(leads, lead{who, c, (mean - windowCost) * n})
		}
	}
	slices.SortFunc(leads, compareLeads)
	return first(leads, maxSuspects)
}

func compareLeads(a, b lead) int {
	return cmp.Or(cmp.Compare(float32(b.score), float32(a.score)), cmp.Compare(a.who.service, b.who.service), cmp.Compare(a.cause.Key, b.cause.Key), cmp.Compare(a.cause.Value, b.cause.Value))
}

// blameValues returns the findings of the subjects' versions and suspects.
func (s *Server) blameValues(ctx context.Context, q selection, subjects map[subject][]*track) (map[subject][]finding, error) {
	subjects = maps.Clone(subjects)
	maps.DeleteFunc(subjects, func(_ subject, tracks []*track) bool {
		return !slices.ContainsFunc(tracks, func(t *track) bool { return len(t.values) > 0 })
	})
	found, versionsErr := forSubjects(ctx, s.engine, subjects, func(_ subject, tracks []*track) []finding { return blameVersions(tracks) })
	bySubject, err := forSubjects(ctx, s.engine, subjects, leadsOf)
	if err = cmp.Or(versionsErr, err); err != nil {
		return nil, err
	}
	leads := slices.Concat(slices.Collect(maps.Values(bySubject))...)
	slices.SortFunc(leads, compareLeads)
	for _, l := range first(leads, maxFleetSuspects) {
		f, ok, err := s.follow(ctx, q.of(l.who), l.cause, subjects[l.who])
		if err != nil {
			return nil, err
		}
		if ok {
			found[l.who] = append(found[l.who], f)
		}
	}
	return found, nil
}

func blameVersions(tracks []*track) (found []finding) {
	versions := map[string]bool{}
	for _, t := range tracks {
		for c := range t.values {
			if c.Key == span.DimVersion {
				versions[c.Value] = true
			}
		}
	}
	for _, version := range slices.Sorted(maps.Keys(versions)) {
		c, regions := cause{span.DimVersion, version}, []valueTrack{}
		for _, t := range tracks {
			if len(t.values[c]) > 0 {
				regions = append(regions, valueTrack{track: t, own: t.values[c]})
			}
		}
		if f, ok := blame(c, regions); ok {
			found = append(found, f)
		}
	}
	return found
}

// follow reads a suspect's series from the models, and judges it. The other regions are read only if the one that names it most gives some sign.
func (s *Server) follow(ctx context.Context, q selection, c cause, tracks []*track) (f finding, ok bool, _ error) {
	v, err := s.readValue(ctx, q, c, slices.MaxFunc(tracks, func(a, b *track) int { return len(a.values[c]) - len(b.values[c]) }), 0)
	since, rises := v.firstSign()
	if err != nil || !rises {
		return f, false, err
	}
	regions, err := inEach(ctx, tracks, func(ctx context.Context, t *track) (valueTrack, error) {
		return s.readValue(ctx, q, c, t, max(t.index(since)-valueBaseline, 0))
	})
	if err != nil {
		return f, false, err
	}
	f, ok = blame(c, regions)
	return f, ok, nil
}

// firstSign returns from when a value's series gives any sign of a rise.
func (v valueTrack) firstSign() (_ time.Time, rises bool) {
	const leastT = 1.5
	series := v.series(errorMeasure.samples(v.track))
	_, peakEnd := highest(series)
	for _, to := range []int{len(series), peakEnd} {
		if from := onset(series[:to]); from > 0 && errorMeasure.t(0, series[:from], series[from:to]) >= leastT {
			return v.starts[series[from].window], true
		}
	}
	return time.Time{}, false
}

// readValue returns the error share of a value's spans in a track's windows, from one on.
func (s *Server) readValue(ctx context.Context, q selection, c cause, t *track, from int) (valueTrack, error) {
	v, f := valueTrack{track: t, from: from}, q.sums().Filter
	f.Regions = []string{t.region}
	for i := from; i < len(t.starts); i++ {
		if t.readings[i].count == 0 {
			continue
		}
		f.From, f.To = t.starts[i], t.starts[i].Add(t.window)
		key := fmt.Sprintf("value %q %q %q %q %q %q %d %d %d", t.region, f.Service, q.operation, f.Kind, f.Dimensions, c, f.From.UnixNano(), t.window, t.versionOf(f.From))
		one, err := query.Remember(ctx, s.engine, key, func() (sample, int64, error) {
			one, err := s.valueSample(ctx, f, q.operation, c)
			return one, sizeOf(samples{one}), err
		})
		if err != nil {
			return v, err
		}
		if one.window = i; one.weight > 0 || one.guessed {
			v.own = append(v.own, one)
		}
	}
	v.fillIn(c, q.operation == "" && q.Kind == "" && len(q.Dimensions) == 0)
	return v, nil
}

// fillIn gives a value samples for the windows whose models have expired. Without any, it would pass for a value that came with
// the oldest model. The sums have its counts in the windows in which it was a suspect, and in the others it failed about as its
// service did. But those counts are of whole services, and not weighted. If the track is not, it begins with the oldest model.
func (v *valueTrack) fillIn(c cause, wholeService bool) {
	last, sampled := -1, false
	var spans, among float64
	for i := range v.own {
		s, r := &v.own[i], &v.readings[v.own[i].window]
		if s.guessed {
			last, sampled = i, sampled || r.count > 1.01*r.received
			if named := v.values[c].between(s.window, s.window+1); len(named) > 0 {
				s.value, s.weight, s.stands, s.guessed = named[0].value, named[0].weight, named[0].weight, false
			}
		}
		if !s.guessed {
			spans, among = spans+s.weight, among+float64(r.received)
		}
	}
	if last >= 0 && (sampled || !wholeService || spans == 0) {
		v.own, v.from = v.own[last+1:], v.own[last].window+1
	}
	for i := range v.own {
		if s, r := &v.own[i], &v.readings[v.own[i].window]; s.guessed {
			s.value, s.weight = float64(r.errors/r.count), float64(r.received)*min(spans/among, 1)
			s.stands = s.weight
		}
	}
}

func (s *Server) valueSample(ctx context.Context, f query.Filter, operation string, c cause) (sample, error) {
	if c.Key == span.DimRoute { // one that was derived is no attribute, and one whose rows were folded is nothing else
		if one, err := sampleOf(ctx, s.engine.DimensionCounts, f, operation, c); err != nil || one.weight > 0 {
			return one, err
		}
	}
	return sampleOf(ctx, s.engine.ValueCounts, f, operation, c)
}

func sampleOf(ctx context.Context, read valueCounter, f query.Filter, operation string, c cause) (one sample, _ error) {
	counts, err := read(ctx, f, operation, c.Key)
	if err != nil {
		return one, err
	}
	if len(counts.Gaps) > 0 { // later models may have a few late spans of it
		return sample{guessed: true}, nil
	}
	var spans, errors float64
	for _, m := range counts.Models {
		n := m.Values[c.Value]
		spans, errors, one.weight = spans+n.Weighted, errors+n.WeightedErrors, one.weight+float64(n.Spans)
	}
	one.value, one.stands = errors/max(spans, 1), spans
	return one, nil
}
