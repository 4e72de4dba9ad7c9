package analysis

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tracefold/internal/span"
)

// A canary or a tenant that fails a third of its few requests hardly moves its service, but its own series
// leaves no doubt of whether and when. This file judges such a series. suspects.go chooses the values, and reads them.

const (
	// valueT is by how many standard errors a value's errors must rise. It is the likeliest of hundreds.
	valueT = 7
	// tentativeT is enough for a rise to be judged again, from the windows around its start. See settle.
	tentativeT = 3
	// steadyT is how far it must stand out from the noise of its own run.
	steadyT = 3.5
	// clearT is from where a rise stands even if those windows do not bear it out, as a long and slight one may not.
	clearT = 2 * valueT
)

// checkpoints are the lengths, in windows, at which a value's run is judged. A run that has once passed goes on
// passing, so a value whose evidence stays near valueT is not listed and dropped by turns.
var checkpoints = [...]int{3, 4, 6, 8, 12, 16, 24, 32, 48}

// cause is a value of an attribute or a dimension.
type cause struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

// valueTrack is the error share of the spans that have a value, beside the track of all the subject's spans.
type valueTrack struct {
	*track
	own  samples // the windows in which it has spans
	from int     // the first window that was read for it
}

// blame returns the finding of a value that has begun to fail in some of a subject's regions, if it has.
func blame(c cause, regions []valueTrack) (best finding, found bool) {
	pools := [][]valueTrack{regions}
	if len(regions) > 1 { // healthy regions can hide the one that is not
		pools = slices.AppendSeq(pools, slices.Chunk(regions, 1))
	}
	for _, some := range pools {
		if f, ok := pool(some).judge(); ok && f.t > best.t {
			best, found = f, true
		}
	}
	if !found {
		return best, false
	}
	failing := slices.DeleteFunc(slices.Clone(regions), func(v valueTrack) bool { return !v.shares(best) })
	if len(failing) == 0 {
		return best, false
	}
	// All of those date it better than the one that showed it best.
	if f, ok := pool(failing).judge(); ok {
		f.t, f.clear = max(f.t, best.t), f.clear || best.clear
		best = f
	}
	best.cause = c
	for _, v := range failing {
		best.regions = append(best.regions, v.region)
	}
	return best, true
}

// pool adds up some regions' windows.
func pool(regions []valueTrack) valueTrack {
	if len(regions) == 1 {
		return regions[0]
	}
	sum := valueTrack{track: &track{window: regions[0].window}}
	for _, v := range regions {
		sum.starts = append(sum.starts, v.starts[v.from:]...)
	}
	slices.SortFunc(sum.starts, time.Time.Compare)
	sum.starts = slices.CompactFunc(sum.starts, time.Time.Equal)
	sum.readings = make([]reading, len(sum.starts))
	own := make(samples, len(sum.starts))
	for _, v := range regions {
		for i := v.from; i < len(v.starts); i++ {
			sum.readings[sum.index(v.starts[i])].add(&v.readings[i])
		}
		for _, s := range v.own {
			i := sum.index(v.starts[s.window])
			mean, weight := samples{own[i], s}.mean()
			own[i] = sample{window: i, value: mean, weight: weight, guessed: own[i].guessed || s.guessed}
		}
	}
	sum.own = slices.DeleteFunc(own, func(s sample) bool { return s.weight == 0 })
	return sum
}

// between returns the samples of the windows [from, to).
func (all samples) between(from, to int) samples { return all[all.from(from):all.from(max(from, to))] }

// series returns the value's samples. A value that is new has no usual time, so the subject's samples stand before its first.
func (v valueTrack) series(all samples) samples {
	if len(all) == 0 {
		return nil
	}
	own := v.own[v.own.from(all[0].window):]
	if len(own) == 0 {
		return nil
	}
	before := all.between(v.from, own[0].window)
	_, weight := own.mean()
	// A rare value may be absent from a few windows by chance.
	if perWindow := weight / float64(own[len(own)-1].window+1-own[0].window); perWindow*float64(len(before)) < leastEvidence {
		return own
	}
	return slices.Concat(before, own)
}

// judge finds the stretch in which the value failed more. Its t is under valueT if that is only tentative.
func (v valueTrack) judge() (f finding, ok bool) {
	all := errorMeasure.samples(v.track)
	series := v.series(all)
	if len(series) < leastBefore+checkpoints[0] {
		return f, false
	}
	_, to := highest(series)
	from := onset(series[:to])
	if from == 0 || !v.ended(series[from:to], series[to:]) {
		from, to = onset(series), len(series)
	}
	usual, run := series[:from], series[from:to]
	if len(usual) < leastBefore || len(run) < checkpoints[0] || run[0].window < v.own[0].window {
		return f, false
	}
	f = finding{track: v.track, measure: errorMeasure, born: all[0].window, before: run[0].window - 1, first: run[0].window, last: len(v.starts) - 1}
	// If the sums name the value in only some windows of its trouble, they may have missed the first ones too.
	if usual[len(usual)-1].guessed && slices.ContainsFunc(first(run, firstWindows), func(s sample) bool { return s.guessed }) {
		f.before = max(f.before-leastBefore, f.born)
	}
	for _, n := range checkpoints {
		if n <= len(run) {
			f.t = max(f.t, v.evidence(all, usual, run[:n]))
		}
	}
	overall := v.evidence(all, usual, run)
	if f.clear = overall >= clearT; f.clear {
		f.t = max(f.t, valueT)
	} else if errorMeasure.t(usual.variance(), usual, run) >= tentativeT {
		f.t = max(f.t, tentativeT)
	}
	if v.ended(run, series[to:]) {
		f.last, f.over = run[len(run)-1].window, run[len(run)-1].window+1
	}
	before, _ := usual.mean()
	after, weight := run.mean()
	_, whole := all.between(f.first, run[len(run)-1].window+1).mean()
	f.shift, f.rise = shift{errorShare, before, after}, (after-before)*weight/whole
	f.harm = f.rise
	return f, f.t >= tentativeT
}

// likelihood is the logarithm of that of so many failures among all spans, at the error rate that they have.
func likelihood(failed, all float64) float64 {
	if failed < 1e-9 || all-failed < 1e-9 {
		return 0
	}
	return failed*math.Log(failed/all) + (all-failed)*math.Log(1-failed/all)
}

// onset returns from which sample on a series most likely fails more, or 0. One failure by chance just before
// the trouble would draw the start back to it, so of the starts that are nearly as likely it takes the latest.
func onset(series samples) (from int) {
	const nearly = 1 // in nats
	mean, all := series.mean()
	best, failed, spans := math.Inf(-1), 0.0, 0.0
	for i := 1; i < len(series); i++ {
		failed, spans = failed+series[i-1].value*series[i-1].weight, spans+series[i-1].weight
		if l := likelihood(failed, spans) + likelihood(mean*all-failed, all-spans); failed/spans < mean && l > best-nearly {
			from, best = i, max(best, l)
		}
	}
	// Trouble begins within a window, which then has only some of it.
	if from > leastBefore && errorMeasure.t(series[:from-1].variance(), series[:from-1], series[from-1:from]) >= edgeT {
		from--
	}
	return from
}

// ended reports whether the windows after a run clearly have fewer of the value's failures, as when it was mended or removed.
func (v valueTrack) ended(run, later samples) bool {
	first, last := run[0].window, run[len(run)-1].window
	windows := len(v.starts) - 1 - last
	share, weight := run.mean()
	spans := weight / float64(last+1-first) * float64(windows)
	if len(later) == 0 {
		return windows >= leastAfter && spans >= 2*leastEvidence
	}
	expected, failed := share*spans, 0.0
	for _, s := range later {
		failed += s.value * s.weight
	}
	bursts := max(run.jitter()/max(errorMeasure.noise(share), 0.01), 1)
	return windows >= leastAfter && failed < expected/2 && expected-failed >= edgeT*math.Sqrt(expected*bursts)
}

// evidence is by how many standard errors a run's rise exceeds that of the subject's other spans.
// It is 0 unless the rise matters, is steady, and is on less than half of the spans.
func (v valueTrack) evidence(all, usual, run samples) float64 {
	others := func(from, to int) (share, weight float64) {
		share, weight = all.between(from, to).mean()
		if own := v.own.between(from, to); len(own) > 0 {
			ownShare, ownWeight := own.mean()
			return (share*weight - ownShare*ownWeight) / max(weight-ownWeight, 1), weight - ownWeight
		}
		return share, weight
	}
	before, _ := usual.mean()
	after, weight := run.mean()
	othersBefore, _ := others(usual[0].window, run[0].window)
	othersAfter, othersWeight := others(run[0].window, run[len(run)-1].window+1)
	beyond := after - before - max(othersAfter-othersBefore, 0)
	// One request can fail many spans at once, and they all have its values.
	var failing int
	for _, s := range run {
		if s.value >= (before+after)/2 {
			failing++
		}
	}
	steady := failing >= max(checkpoints[0], len(run)/3) && errorMeasure.t(run.jitter(), usual, run) >= steadyT
	if !moreErrors.passed(before, after) || beyond < (after-before)/2 || beyond*weight < leastEvidence || weight >= othersWeight || !steady {
		return 0
	}
	return errorMeasure.t(usual.variance(), usual, run) * beyond / (after - before)
}

// shares reports whether the value has a good part of a finding's rise in this region.
func (v valueTrack) shares(f finding) bool {
	from := v.index(f.start())
	usual, run := v.own.between(0, from), v.own.between(from, v.index(f.end()))
	if len(run) == 0 {
		return false
	}
	before := f.Before
	if len(usual) >= leastBefore { // it may always have failed here
		own, _ := usual.mean()
		before = max(before, own)
	}
	after, _ := run.mean()
	return after-before >= (f.After-f.Before)/3
}

// withValues puts the findings of values among those of a subject as a whole. A value's finding
// takes the place of a rise in errors that it explains, since it tells the time and the regions far better.
func withValues(found, ofValues []finding) []finding {
	// A canary's pod marks the same spans as its version, which is the more useful to name.
	others := func(f finding) int {
		if f.cause.Key == span.DimVersion && !f.tentative() {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(ofValues, func(a, b finding) int { return cmp.Or(others(a)-others(b), cmp.Compare(float32(b.t), float32(a.t))) })
	for _, v := range ofValues {
		same := func(f finding) bool {
			return f.Measure == errorShare && f.overlaps(v) && (f.region == "" || slices.Contains(v.regions, f.region))
		}
		explained := func(f finding) bool {
			during := f.between(v.start(), v.end())
			return same(f) && f.cause == cause{} && !v.tentative() && v.rise >= f.rise/3 &&
				2*during > f.last-f.first && f.last < f.index(v.end())+leastAfter
		}
		rest := slices.DeleteFunc(slices.Clone(found), explained)
		// It may be a part of a wider change, or mark the same spans as a likelier value. But a version and
		// a tenant may well fail together, each by itself. A value that adds far more errors than a version is no part of it.
		covers := func(f finding) bool {
			apart := others(f) < others(v) && v.rise > 2*f.rise
			return same(f) && (v.tentative() || !apart && v.start().Sub(f.start()) <= valueBaseline*v.window)
		}
		if !slices.ContainsFunc(rest, covers) {
			found = slices.Concat(rest, []finding{v})
		}
	}
	return found
}

// between returns how many of a finding's windows lie in a range.
func (f finding) between(from, to time.Time) int {
	return min(f.index(to), f.last+1) - max(f.index(from), f.first)
}

func (f finding) tentative() bool { return f.cause != cause{} && f.t < valueT }
