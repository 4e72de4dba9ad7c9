package webui

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/model/values"
)

// A canary or a tenant that fails a third of its few requests hardly moves its service, but its own series
// leaves no doubt of whether and when. Reading every service by every value would take far too long,
// so a slight rise in a service's errors says where to look.

const (
	// clearT is from where a rise needs no closer look.
	clearT = 3 * leastT
	// valueT is how far a value's own rise must stand out. It is the likeliest of hundreds.
	valueT = 7
	// lookWindows is how many windows of a rise are compared to find a suspect, and how many before it are read.
	lookWindows = 8
)

// cause is a value of an attribute or a dimension.
type cause struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

// mere reports whether a finding is a hint that no value has borne out.
func (f finding) mere() bool { return f.measure.hint && f.cause == cause{} }

// blameValues drops a subject's hints but for those that one value explains, and lets that value date its slight rises in errors.
func (s *server) blameValues(ctx context.Context, q query.SumsQuery, who subject, tracks []*track) error {
	f, whole := q.Filter, who.operation == "" && q.MatchName == nil && q.MatchSpan == nil // values are compared for whole services
	if f.Service = who.service; who.served {
		f.Kind = cmp.Or(f.Kind, query.Served)
	}
	for _, slight := range errorRises(tracks) {
		// A value may have explained it meanwhile.
		settled := func(t *track) bool {
			return cmp.Or(slight.region, t.region) == t.region && slices.ContainsFunc(t.found, func(o finding) bool {
				return o.Measure == errorShare && o.overlaps(slight) && (o.dated || o.t >= clearT && !o.measure.hint)
			})
		}
		if whole && !slices.ContainsFunc(tracks, settled) {
			if err := s.lookCloser(ctx, f, slight, tracks); err != nil {
				return err
			}
		}
	}
	for _, t := range tracks {
		if slices.ContainsFunc(t.found, finding.mere) {
			t.found = slices.DeleteFunc(slices.Clone(t.found), finding.mere)
		}
		if whole {
			t.blameVersions()
		}
	}
	return nil
}

// errorRises returns the findings about errors in each region, and then the hints of all together.
func errorRises(tracks []*track) (found []finding) {
	for _, t := range tracks {
		found = append(found, t.found...)
	}
	if len(tracks) > 1 {
		found = append(found, together(tracks).findingsOf(measures[len(measures)-1:])...)
	}
	return slices.DeleteFunc(found, func(f finding) bool { return f.Measure != errorShare })
}

// lookCloser follows the likeliest cause of a finding. That of one region must bear out there, before the others are read.
func (s *server) lookCloser(ctx context.Context, f query.Filter, slight finding, tracks []*track) error {
	var guesses []finding
	for _, t := range tracks {
		guess := finding{track: t, measure: slight.measure, first: t.index(slight.start()), last: t.index(slight.end()) - 1}
		if guess.over = guess.last + 1; slight.over == 0 || guess.over == len(t.starts) {
			guess.last, guess.over = len(t.starts)-1, 0
		}
		if cmp.Or(slight.region, t.region) == t.region {
			guess.rise = slight.rise
		}
		switch {
		case guess.first < leastBefore || guess.first > guess.last:
		case t.region == slight.region:
			guesses = slices.Insert(guesses, 0, guess)
		default:
			guesses = append(guesses, guess)
		}
	}
	if len(guesses) == 0 {
		return nil
	}
	suspect, err := s.suspect(ctx, f, guesses[0])
	for i := 0; i < len(guesses) && err == nil && suspect != (cause{}); i++ {
		var own samples
		guess := guesses[i]
		if own, err = s.reachBack(ctx, f, suspect, &guess); err == nil && guess.blame(suspect, own) {
			guess.adopt(guess)
		} else if guess.region == slight.region {
			break
		}
	}
	return err
}

// reachBack returns a value's samples from a little before a guess. If it already fails there, the subject's own
// noise has dated the rise late, and the guess moves to where the value's failures begin.
func (s *server) reachBack(ctx context.Context, f query.Filter, c cause, guess *finding) (samples, error) {
	own, err := s.samplesOf(ctx, f, c, guess.track, max(guess.first-lookWindows, 0))
	at := own.from(guess.first)
	if err != nil || at == 0 || at == len(own) {
		return own, err
	}
	before, _ := own[:at].mean()
	during, _ := own[at:].mean()
	if before < during/2 {
		return own, nil
	}
	if own, err = s.samplesOf(ctx, f, c, guess.track, 0); err != nil {
		return nil, err
	}
	if from, to := above(own, during/2); from < to && own[from].window < guess.first {
		guess.first = own[from].window
	}
	return own[own.from(guess.first-lookWindows):], nil
}

// index returns that of the first window from a time on.
func (t *track) index(from time.Time) int {
	i, _ := slices.BinarySearchFunc(t.starts, from, time.Time.Compare)
	return i
}

// within narrows a filter to some of a track's windows, and returns a key for what is read with it.
func (t *track) within(f query.Filter, first, last int) (query.Filter, string) {
	f.Regions, f.From, f.To = []string{t.region}, t.starts[first], t.starts[last].Add(t.window)
	return f, fmt.Sprintf("%q %v %q %q %q %d %d", t.region, t.epoch, f.Service, f.Kind, f.Dimensions, f.From.UnixNano(), f.To.UnixNano())
}

// suspect returns the value that newly goes with failures at the start of a finding, if there is one.
func (s *server) suspect(ctx context.Context, f query.Filter, slight finding) (cause, error) {
	usual := max(slight.first-lookWindows, leastBefore-1) // it may have begun before it showed
	base, _ := slight.within(f, usual-leastBefore+1, usual)
	f, key := slight.within(f, slight.first, min(slight.first+lookWindows-1, slight.last))
	return s.suspects.get(ctx, key, func() (cause, error) {
		c, err := s.engine.Causes(ctx, query.CauseQuery{Filter: f, Baseline: &base, Models: lookWindows})
		if err != nil {
			return cause{}, err
		}
		if i := slices.IndexFunc(c.Failing, func(v values.Finding) bool { return !v.Symptom && v.Share < 0.5 }); i >= 0 {
			return cause{c.Failing[i].Key, c.Failing[i].Value}, nil
		}
		return cause{}, nil
	})
}

// samplesOf returns the error share of a value's spans in a track's windows, from one on.
func (s *server) samplesOf(ctx context.Context, f query.Filter, c cause, t *track, from int) (all samples, _ error) {
	for i := from; i < len(t.starts); i++ {
		f, key := t.within(f, i, i)
		one, err := s.valueSamples.get(ctx, fmt.Sprintf("%s %q", key, c), func() (one sample, _ error) {
			counts, err := s.engine.ValueCounts(ctx, f, "", c.Key)
			if err != nil {
				return one, err
			}
			var spans, errors float64
			for _, m := range counts.Models {
				n := m.Values[c.Value]
				spans, errors, one.weight = spans+n.Weighted, errors+n.WeightedErrors, one.weight+float64(n.Spans)
			}
			one.value = errors / max(spans, 1)
			return one, nil
		})
		if err != nil {
			return nil, err
		}
		if one.window = i; one.weight > 0 {
			all = append(all, one)
		}
	}
	return all, nil
}

// blame makes a finding that of a value, and dates it by the value's samples. That takes a rise which is beyond doubt, is
// steady, and is most of the subject's on less than half of its requests. A value with no usual time is compared with the subject's.
func (f *finding) blame(c cause, own samples) bool {
	all := f.measure.samples(f.track)
	between := func(all samples, first, last int) samples { return all[all.from(first):all.from(last+1)] }
	allUsual, seen := between(all, 0, f.first-1), between(own, f.first, f.last)
	if len(allUsual) < leastBefore || len(seen) == 0 {
		return false
	}
	low, _ := allUsual.mean()
	high, _ := seen.mean()
	from, to := above(own, (low+high)/2)
	if from >= leastBefore && f.measure.t(own[:from-1].variance(), own[:from-1], own[from-1:from]) >= edgeT {
		from--
	}
	usual, run := own[:from], own[from:to]
	if len(usual) < leastBefore {
		usual = allUsual
	}
	if len(run) < leastBefore || run[0].window < max(f.first-lookWindows, 0)+leastBefore || run[0].window > f.last {
		return false
	}
	before, _ := usual.mean()
	after, weight := run.mean()
	_, whole := between(all, run[0].window, run[len(run)-1].window).mean()
	rise := (after - before) * weight / whole
	// One request can fail many spans at once, and they all have its values.
	steady := run.median(func(s sample) float64 { return s.value }) >= (before+after)/2 && f.measure.t(run.jitter(), usual, run) >= edgeT
	if !moreErrors.passed(before, after) || rise < f.rise/2 || weight >= whole/2 || !steady || f.measure.t(usual.variance(), usual, run) < valueT {
		return false
	}
	f.cause, f.shift, f.dated, f.rise, f.harm = c, shift{errorShare, before, after}, true, rise, rise
	f.before, f.first = run[0].window-1, run[0].window
	// It lasts while the value fails. The subject's own noise can hide so small a rise.
	if last := run[len(run)-1].window; last > f.last {
		f.lastsThrough(last)
	}
	return true
}

// lastsThrough ends a finding after a window, unless too few follow it to say so.
func (f *finding) lastsThrough(window int) {
	if f.last, f.over = window, window+1; len(f.starts)-f.over < leastAfter {
		f.last, f.over = len(f.starts)-1, 0
	}
}

// adopt adds a finding that a value has dated. If the subject as a whole shows the rise, that finding only takes its times.
func (t *track) adopt(dated finding) {
	t.found = slices.Clone(t.found) // other requests share it
	shown := false
	for i := range t.found {
		// Chance can split one rise in two. A second that the value does not explain is another change.
		f := &t.found[i]
		if f.Measure != errorShare || f.mere() || !f.overlaps(dated) || shown && dated.rise < f.rise/2 {
			continue
		}
		if shown, f.dated, f.before, f.first = true, true, dated.before, dated.first; dated.last > f.last {
			f.last, f.over = dated.last, dated.over
		}
	}
	if !shown {
		t.found = append(t.found, dated)
	}
}
