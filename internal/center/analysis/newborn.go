package analysis

import "slices"

// mostRequests is the share that a new subject must fail to be listed, if nothing says what is usual for it.
const mostRequests = 0.5

// birth returns the first window that has the track's subject, or -1.
func (t *track) birth() int {
	return slices.IndexFunc(t.readings, func(r reading) bool { return r.count > 0 })
}

// failsFromBirth finds a subject that began within the track, and has failed over a share of its requests from the first.
// It has no usual time to differ from, but it needs none.
func (t *track) failsFromBirth(least float64) (f finding, ok bool) {
	birth := t.birth()
	if birth < leastBefore || t.readings[birth].errors == 0 {
		return f, false
	}
	all := errorMeasure.samples(t)
	from, to := above(all, least)
	if from > 0 || to < leastBefore {
		return f, false
	}
	run, later := all[:to], all[to:]
	failing, _ := run.mean()
	last := run[to-1].window
	// A job that runs now and then is absent from some windows by chance.
	if perWindow := run.bursts() / float64(last-birth); min(perWindow*float64(birth), failing*run.bursts()) < 2*leastEvidence {
		return f, false
	}
	f = finding{track: t, measure: errorMeasure, shift: shift{errorShare, 0, failing}, harm: failing, rise: failing, t: clearT, newborn: true}
	f.before, f.first, f.last = birth-1, birth, all[len(all)-1].window
	if len(later) > 0 && rise(later, run) > failing/2 && (len(later) >= leastAfter || errorMeasure.t(run.jitter(), later, run) >= edgeT) {
		f.last, f.over = last, later[0].window
	}
	return f, true
}

// failsInNewRegion is failsFromBirth for a subject that other regions had earlier. They say what is usual
// for it, and they have the windows from before its birth if the region itself is new.
func (t *track) failsInNewRegion(all []*track) (f finding, ok bool) {
	birth := t.birth()
	if birth < 0 || slices.ContainsFunc(t.found, func(f finding) bool { return f.newborn }) {
		return f, false
	}
	var elder *track
	var usual float64
	for _, o := range all {
		if b := o.birth(); b >= 0 && o.window == t.window && o.index(t.starts[birth])-b >= leastBefore {
			failing, _ := errorMeasure.samples(o).mean()
			elder, usual = o, max(usual, failing)
		}
	}
	if elder == nil {
		return f, false
	}
	longer, earlier := *t, elder.starts[:elder.index(t.starts[0])]
	if len(earlier) > 0 {
		longer.starts, longer.readings, longer.values = slices.Concat(earlier, t.starts), slices.Concat(make([]reading, len(earlier)), t.readings), nil
	}
	const times, least = 5, 0.1 // regions differ, so it takes far more than a change within one does
	return longer.failsFromBirth(min(max(times*usual, least), mostRequests))
}
