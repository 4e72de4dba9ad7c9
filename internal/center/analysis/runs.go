package analysis

import (
	"math"
	"slices"
)

const (
	// leastBefore is how many usual windows must precede a change.
	leastBefore = 3
	// leastAfter is how many usual windows end a change, however slight it was.
	leastAfter = 5
	// leastT is by how many standard errors of the series' own noise a change must stand out.
	// The best of many runs is tried in each of thousands of series, so chance comes near it.
	leastT = 5.25
	// knownT is enough when the time is given: for another region of a change.
	knownT = 2.5
	// edgeT is for the window next to a change, and for its end.
	edgeT = 4
	// leastEvidence is how many bursts of requests must bear a change out, or would have in the usual time.
	leastEvidence = 10
	// mostRuns is how many changes one measure may have. A series with more is noisy.
	mostRuns = 3
)

// sample is one window's value of a measure. Trouble raises it, and its variance falls with its weight.
type sample struct {
	window        int // in the track
	value, weight float64
	below, above  float64 // how far from its value a percentile may truly be
	stands        float64 // for a value, how many spans it is of, with those that were not sampled
	bursts        float64 // how many independent requests it rests on
	guessed       bool    // for a value, the window has no model, so these are not the value's own counts
}

type samples []sample

func (all samples) mean() (mean, weight float64) {
	for _, s := range all {
		mean, weight = mean+s.value*s.weight, weight+s.weight
	}
	return mean / weight, weight
}

// variance is that of a sample of weight 1. It errs on the high side when there are few.
func (all samples) variance() (sum float64) {
	mean, _ := all.mean()
	for _, s := range all {
		sum += s.weight * (s.value - mean) * (s.value - mean)
	}
	return sum / max(float64(len(all))-2, 1)
}

// jitter is variance for a run. It goes by neighbours, as trouble may grow, and leaves out the ends, which have only part of it.
func (all samples) jitter() (sum float64) {
	for i := 2; i < len(all)-1; i++ {
		a, b := all[i-1], all[i]
		sum += (a.value - b.value) * (a.value - b.value) / (1/a.weight + 1/b.weight)
	}
	return sum / max(float64(len(all))-3, 1)
}

func (all samples) bursts() (sum float64) {
	for _, s := range all {
		sum += s.bursts
	}
	return sum
}

// support is how many bursts of requests the smaller side has to show something that a share of them do.
func support(usual, run samples, share float64) float64 {
	return min(usual.bursts(), run.bursts()) * share
}

func (all samples) median(of func(sample) float64) float64 {
	values := make([]float64, len(all))
	for i, s := range all {
		values[i] = of(s)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// samples leaves out the windows before the subject's first, and that one: a new service is no change.
func (m *measure) samples(t *track) samples { return t.sampler().append(nil, m) }

// sampler has what the samples of all of a track's measures share.
type sampler struct {
	*track
	first int     // window
	size  float64 // of a burst
}

func (t *track) sampler() sampler {
	first := slices.IndexFunc(t.readings, func(r reading) bool { return r.count > 0 })
	if first != 0 {
		first++
	}
	return sampler{t, first, t.burstSize(first)}
}

func (t sampler) append(all samples, m *measure) samples {
	for i := t.first; i < len(t.readings); i++ {
		if s := m.sample(&t.readings[i]); s.weight > 0 {
			s.window, s.bursts = i, float64(t.readings[i].received)/t.size
			all = append(all, s)
		}
	}
	return all
}

// burstSize estimates how many requests come together, as from one caller's loop, and so fail or are slow together.
// It is by how much their number varies from one window to the next, beyond chance, once the subject has begun.
func (t *track) burstSize(first int) float64 {
	const most = 40 // past that, it is more likely the traffic itself that varies
	const step = 40 // times the median change is one of the traffic itself
	changes := make(samples, 0, len(t.readings))
	for i := first + 1; i < len(t.readings); i++ {
		if a, b := float64(t.readings[i-1].received), float64(t.readings[i].received); a+b > 0 {
			changes = append(changes, sample{value: (a - b) * (a - b) / (a + b), weight: a + b})
		}
	}
	if len(changes) == 0 {
		return 1
	}
	if size, _ := changes.mean(); size > 2 && len(changes) >= 4*mostRuns {
		usual := max(changes.median(func(s sample) float64 { return s.value }), 0.5)
		if rest := slices.DeleteFunc(slices.Clone(changes), func(s sample) bool { return s.value > step*usual }); len(changes)-len(rest) <= mostRuns+1 {
			changes = rest
		}
	}
	size, _ := changes.mean()
	return min(max(size, 1), most)
}

// t is by how many standard errors high exceeds low, given the variance of a sample of weight 1.
func (m *measure) t(variance float64, low, high samples) float64 {
	a, wa := low.mean()
	b, wb := high.mean()
	// One more event keeps a few requests that had none from passing for certain.
	return (b - a) / math.Sqrt(max(variance, m.noise(a+1/wa))/wa+max(variance, m.noise((a+b)/2))/wb)
}

// runs returns the stretches that stand out from the usual samples, and those. Each is judged
// without the others, so that one incident does not pass for the noise that hides another.
func (m *measure) runs(all samples, window float64, most int) (runs []samples, usual samples) {
	if most == 0 || len(all) <= leastBefore || all.bursts() < 2*leastEvidence {
		return nil, all
	}
	from, to := highest(all)
	// Trouble begins and ends within a window, which then has only some of it.
	if from > m.leastUsual() && m.t(all[:from-1].variance(), all[:from-1], all[from-1:from]) >= edgeT {
		from--
	}
	if from >= m.leastUsual() && to < len(all) && m.t(all[:from].variance(), all[:from], all[to:to+1]) >= edgeT {
		to++
	}
	run, rest := all[from:to], slices.Concat(all[:from], all[to:])
	if len(run) == 0 || len(rest) < m.leastUsual() {
		return nil, all
	}
	runs, usual = m.runs(rest, window, most-1)
	// Few windows tell little of the noise. Where there are very few, the run's own jitter tells as much as some.
	least := leastTFor(float64(max(len(usual), min(len(run)-2, leastBefore))))
	if len(run) == 1 { // one burst is seldom news
		least *= 2
	}
	t := m.t(usual.variance(), usual, run)
	if len(run) > len(usual) && !m.flaps(usual, run) { // a few usual windows may be alike by chance
		before, _ := usual.mean()
		after, _ := run.mean()
		// The run's jitter may exceed chance by a sum or by a factor. Taken as a sum, its own error can swamp a low usual level.
		jitter := run.jitter()
		bySum, byFactor := m.t(jitter-max(m.noise(after)-m.noise(before), 0), usual, run), m.t(0, usual, run)
		if jitter > m.noise(after) {
			byFactor *= math.Sqrt(m.noise(after) / jitter)
		}
		if support(usual, run, after-before) < 4*leastEvidence { // too few bursts to tell a factor
			byFactor = 0
		}
		t = min(t, max(bySum, byFactor))
	}
	if t < least && !m.standsOutFromBoth(usual, run) {
		if len(run) == 1 && to == len(all) && 2*t >= least { // it may be how another change begins, and no part of the noise
			return runs, usual
		}
		return nil, all
	}
	if _, harm := m.harm(usual, run, window); harm == 0 {
		return runs, usual
	}
	return append(runs, run), usual
}

// leastTFor is leastT for a noise that was estimated from so many windows.
func leastTFor(windows float64) float64 { return max(leastT, 4+15/windows) }

// dispersion returns how many times more a share varies, within the usual windows and within a run, than it would if each
// request failed by itself. It also returns the degrees of freedom. A run's first window may have only a part of it, and is left out.
func dispersion(usual, run samples) (factor, freedom float64) {
	for _, level := range []samples{usual, run[1:]} {
		mean, _ := level.mean()
		if len(level) < 2 || mean <= 0 || mean >= 1 {
			continue
		}
		for _, s := range level {
			factor += s.weight * (s.value - mean) * (s.value - mean) / (mean * (1 - mean))
		}
		freedom += float64(len(level) - 1)
	}
	return max(factor/max(freedom, 1), 1), freedom
}

// leastFreedom is from how many degrees of freedom a dispersion says anything.
const leastFreedom = 4

// standsOutFromBoth judges a share by the noise of the usual windows and of the run together. A
// service that is a few windows old has too few usual ones to tell its noise, but its run adds more.
func (m *measure) standsOutFromBoth(usual, run samples) bool {
	factor, freedom := dispersion(usual, run)
	few := len(usual) < firstWindows && min(len(usual), len(run)) >= leastBefore
	return m.ofShare && few && freedom >= leastFreedom && m.t(0, usual, run)/math.Sqrt(factor) >= leastTFor(freedom)
}

// supportOfShare is support, unless the share's own noise shows that requests fail in smaller bursts than they
// come in. The size of those is taken from how the traffic varies, and that has other causes too.
func supportOfShare(usual, run samples, share float64) float64 {
	bursts := support(usual, run, share)
	if factor, freedom := dispersion(usual, run); len(run) >= leastBefore && freedom >= leastFreedom {
		_, before := usual.mean()
		_, after := run.mean()
		return max(bursts, min(before, after)*share/(factor*(2+4/math.Sqrt(freedom)))) // which errs on the high side
	}
	return bursts
}

// flaps reports whether so many of a run's windows stand out that some of the usual ones would too, if that were their noise.
func (m *measure) flaps(usual, run samples) bool {
	const byChance = 0.002
	variance, high := usual.variance(), 0.0
	for i := range run {
		if m.t(variance, usual, run[i:i+1]) >= leastT {
			high++
		}
	}
	return math.Pow(max(1-high/float64(len(run)), 0.5), float64(len(usual))) < byChance
}

// highest returns the stretch that two levels, its own and that of the rest, explain best.
func highest(all samples) (from, to int) {
	mean, weight := all.mean()
	peak, best := mean, 0.0
	for _, s := range all {
		peak = max(peak, s.value)
	}
	// A threshold near the mean finds a long stretch, and one near the peak a sharp one.
	for _, threshold := range [...]float64{mean, (mean + peak) / 2} {
		for range 3 {
			a, b := above(all, threshold)
			if b == a || b-a == len(all) {
				break
			}
			inside, w := all[a:b].mean()
			outside := (mean*weight - inside*w) / (weight - w)
			if explained := (inside - outside) * (inside - outside) * w * (weight - w); explained > best {
				from, to, best = a, b, explained
			}
			threshold = (inside + outside) / 2
		}
	}
	return from, to
}

// above returns the stretch that exceeds a threshold by the most in all.
func above(all samples, threshold float64) (from, to int) {
	var start int
	var sum, best float64
	for i, s := range all {
		if sum <= 0 {
			start, sum = i, 0
		}
		if sum += s.weight * (s.value - threshold); sum > best {
			from, to, best = start, i+1, sum
		}
	}
	return from, to
}

// finding is one measure of one track that changed.
type finding struct {
	*track
	measure *measure
	shift
	harm float64
	rise float64 // of its samples
	t    float64 // by how many standard errors they rose
	// If the shift is about one value alone, these are the value, and the regions in which it fails.
	cause   cause
	regions []string
	clear   bool // see clearT
	newborn bool // see failsFromBirth
	// These are windows of the track. born is the subject's first whole one, before the last usual one, and over the first usual one again, or 0.
	born, before, first, last, over int
	// doubt is how many windows before first are not clearly below it.
	doubt int
}

// findings returns a track's changes.
func (t *track) findings() (found []finding) {
	sampler, all := t.sampler(), make(samples, 0, len(t.readings))
	for i := range measures {
		all = sampler.append(all[:0], &measures[i])
		found = append(found, measures[i].findings(t, all)...)
	}
	if f, ok := t.failsFromBirth(mostRequests); ok {
		found = append(found, f)
	}
	return found
}

// findings returns a track's changes in one measure. Runs in a row are the levels of one incident, which lasts from
// the first to the last. A later level is a finding of its own only if it is clearly worse than the one before.
// all is the track's samples, which it does not keep.
func (m *measure) findings(t *track, all samples) (found []finding) {
	window := t.window.Seconds()
	runs, usual := m.runs(all, window, mostRuns)
	runs = slices.DeleteFunc(runs, func(run samples) bool {
		_, harm := m.harm(slices.Concat(all[:all.from(usual[0].window)], usual), run, window)
		return usual.from(run[0].window) < min(leastBefore, max(len(usual), m.leastUsual())) || m.mayReturn && harm == 0
	})
	slices.SortFunc(runs, func(a, b samples) int { return a[0].window - b[0].window })
	bounds := func(run samples) (from, to int) { return all.from(run[0].window), all.from(run[len(run)-1].window + 1) }
	for i := 1; i < len(runs); i++ { // a few mild windows between two levels are no recovery
		_, end := bounds(runs[i-1])
		if start, to := bounds(runs[i]); end < start && start-end < leastAfter {
			gap := all[end:start]
			rest := slices.DeleteFunc(slices.Clone(usual), func(s sample) bool { return slices.Contains(gap, s) })
			if len(rest) >= leastBefore && rise(rest, gap) >= rise(rest, runs[i])/3 && m.t(rest.variance(), rest, gap) >= knownT {
				runs[i], usual = all[end:to], rest
			}
		}
	}
	for i := len(runs) - 2; i >= 0; i-- { // a brief level is only how the next began
		_, end := bounds(runs[i])
		if next, _ := bounds(runs[i+1]); next == end && len(runs[i]) < leastBefore {
			runs = slices.Replace(runs, i, i+2, slices.Concat(runs[i], runs[i+1]))
		}
	}
	for i, run := range runs {
		from, to := bounds(run)
		lower := usual // what it rose from, and may fall back to
		if j := slices.IndexFunc(runs[:i], func(o samples) bool { return slices.Contains(o, all[from-1]) }); j >= 0 {
			if lower = runs[j]; !m.worsens(lower[:lower.from(run[0].window)], run, window) {
				continue
			}
		}
		final := run
		for _, next := range runs[i+1:] {
			if start, end := bounds(next); start <= to && to < end {
				to, final = end, next
			}
		}
		f := finding{track: t, measure: m, born: all[0].window, before: all[from-1].window, first: run[0].window, last: all[len(all)-1].window}
		f.rise, f.t = rise(usual, run), m.t(usual.variance(), usual, run)
		f.shift, f.harm = m.harm(usual, run, window)
		if whole, harm := m.harm(usual, all[from:to], window); harm > f.harm {
			f.shift, f.harm = whole, harm
		}
		variance := max(usual.variance(), run.jitter())
		for f.doubt+1 < from && m.t(variance, all[from-f.doubt-1:from], run) < edgeT {
			if f.doubt >= leastBefore && rise(usual, all[from-f.doubt-1:from]) < f.rise/3 { // so many are plainly usual
				break
			}
			f.doubt++
		}
		// It is over if several usual windows follow, or fewer that differ from it by clearly more than either varies.
		isOver := func(later samples) bool {
			later = later[later.from(all[to-1].window+1):]
			return len(later) >= leastAfter || len(later) > 0 && m.t(max(usual.variance(), final.jitter()), later, final) >= edgeT
		}
		if isOver(usual) || isOver(lower) {
			f.last, f.over = all[to-1].window, all[to].window
		}
		found = append(found, f)
	}
	return found
}

// worsens reports whether a run is a change even against the level of trouble before it. Trouble that grows steadily is only one.
func (m *measure) worsens(level, run samples, window float64) bool {
	const leastStep = 0.6 // of the whole rise
	if len(level) < leastBefore {
		return false
	}
	_, harm := m.harm(level, run, window)
	last, next := level[len(level)-leastBefore:], first(run, leastBefore)
	return harm > 0 && rise(last, next) >= leastStep*rise(level, run) && m.t(level.variance(), last, next) >= leastT
}

// from returns the index of the first sample of a window or a later one.
func (all samples) from(window int) int {
	i, _ := slices.BinarySearchFunc(all, window, func(s sample, window int) int { return s.window - window })
	return i
}

func rise(usual, run samples) float64 {
	before, _ := usual.mean()
	after, _ := run.mean()
	return after - before
}

// shows reports whether this track has a good part of another's finding, in the windows [from, to).
// That takes less evidence than to find it, or a region with few requests would pass for a healthy one.
func (t *track) shows(f finding, from, to int) bool {
	all := f.measure.samples(t)
	usual, run := all[:all.from(from)], all[all.from(from):all.from(to)]
	return len(usual) >= leastBefore && len(run) > 0 && rise(usual, run) >= f.rise/3 && f.measure.t(usual.variance(), usual, run) >= knownT
}
