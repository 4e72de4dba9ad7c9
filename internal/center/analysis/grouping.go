package analysis

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// changesOf judges each region by itself, since eleven healthy ones can hide the twelfth,
// and all together, since each alone may have too few spans.
func changesOf(who subject, tracks []*track, ofValues []finding, until time.Time) (changes []*change) {
	var found, sums []finding
	for _, t := range tracks {
		found = append(found, t.found...)
		if f, ok := t.failsInNewRegion(tracks); ok {
			found = append(found, f)
		}
	}
	if len(tracks) > 1 {
		sums = together(tracks).findings()
		found = append(found, slices.DeleteFunc(slices.Clone(sums), func(sum finding) bool {
			return slices.ContainsFunc(found, func(f finding) bool { return f.measure == sum.measure && f.overlaps(sum) })
		})...)
	}
	if found = withValues(withoutEbb(found), ofValues); !who.served {
		found = withoutNewInstrumentation(found)
	}
	slices.SortStableFunc(found, func(a, b finding) int { return cmp.Compare(b.harm, a.harm) })
	leads := map[*change]finding{}
	for rest := found; len(rest) > 0; {
		lead := rest[0]
		c := &change{Service: who.service, Operation: who.operation, Served: who.served, harm: lead.harm}
		c.window, c.tentative, c.open = lead.window, lead.tentative(), lead.over == 0 && lead.last == len(lead.starts)-1
		c.clear, c.New = lead.clear || lead.cause == cause{}, lead.newborn
		// Another region has the same change only in the measures that the worst one has it in.
		kinds := slices.DeleteFunc(slices.Clone(rest), func(f finding) bool { return !f.samePlace(lead) || !f.accompanies(lead, until) })
		var group []finding
		rest = slices.DeleteFunc(slices.Clone(rest), func(f finding) bool {
			// A change has one cause, and nothing tentative is a part of another finding's.
			if !f.accompanies(lead, until) || !f.isLikeAny(kinds) || f.cause != (cause{}) && c.Cause != (cause{}) || len(group) > 0 && (f.tentative() || lead.tentative()) {
				return false
			}
			group, c.Cause = append(group, f), cmp.Or(c.Cause, f.cause)
			return true
		})
		others := slices.DeleteFunc(slices.Clone(found), func(f finding) bool { return f.tentative() || slices.ContainsFunc(group, f.is) })
		c.describe(group, others, sums)
		c.locate(group, others, tracks, until)
		changes, leads[c] = append(changes, c), lead
	}
	return withoutGrowth(changes, leads, tracks, until)
}

// withoutGrowth makes one change of trouble that grows steadily, which each region and percentile first shows at another time.
func withoutGrowth(changes []*change, leads map[*change]finding, tracks []*track, until time.Time) (kept []*change) {
	plain := func(c *change) bool { return c.Cause == cause{} && !c.tentative && len(c.Regions) > 0 }
	lasts := func(c *change) bool { return c.End.IsZero() || !c.End.Before(until) }
	slices.SortStableFunc(changes, func(a, b *change) int { return a.Start.Compare(b.Start) })
	for _, c := range changes {
		i := slices.IndexFunc(kept, func(earlier *change) bool {
			adds := slices.ContainsFunc(c.Shifts, func(s shift) bool { return !slices.ContainsFunc(earlier.Shifts, s.isLike) })
			endsAlike := lasts(c) == lasts(earlier) && (lasts(c) || c.End.Sub(earlier.End).Abs() <= c.window)
			return plain(c) && plain(earlier) && endsAlike && c.isLike(earlier) && !adds &&
				!slices.ContainsFunc(tracks, func(t *track) bool {
					return slices.Contains(c.Regions, t.region) && !t.onlyGrew(leads[c].measure, leads[earlier].track, tracks, earlier, c)
				})
		})
		if i < 0 {
			kept = append(kept, c)
			continue
		}
		whole := kept[i]
		whole.Regions, whole.apart = union(whole.Regions, c.Regions), except(whole.apart, c.Regions)
		whole.harm, whole.rate = max(whole.harm, c.harm), max(whole.rate, c.rate)
	}
	return kept
}

// onlyGrew reports whether a track has a good part of an earlier change, whose worst track is given, and no step where a later one begins.
func (t *track) onlyGrew(m *measure, worst *track, tracks []*track, earlier, later *change) bool {
	parts := func(t *track) (usual, level, run samples) {
		all := m.samples(t)
		at := func(when time.Time) int { return all.from(t.index(when)) }
		return all[:at(earlier.Start)], all[at(earlier.Start):at(later.Start)], all[at(later.Start):at(later.seen)]
	}
	usual, level, run := parts(t)
	if len(usual) == 0 || len(level) == 0 || len(run) == 0 {
		return false
	}
	third, window := (len(run)+2)/3, t.window.Seconds()
	early, late := run[:third], run[len(run)-third:]
	grows := m.t(run.jitter(), early, late) >= knownT
	if m.worsens(level, run, window) { // on a ramp that is chance, if it only takes the track to where another came without a step
		return grows && slices.Contains(earlier.Regions, t.region) && slices.ContainsFunc(tracks, func(o *track) bool {
			_, before, after := parts(o)
			return len(before) > 0 && len(after) > 0 && rise(before, after) > rise(level, run)/2 && !m.worsens(before, after, window) && m.t(run.jitter(), after, run) < knownT
		})
	}
	worstUsual, worstLevel, _ := parts(worst)
	// The first windows of a ramp differ too little from the usual to show that a region lacks it.
	mayHave := grows && rise(early, late) > rise(usual, early)/2 && len(worstLevel) > 0 && m.t(usual.variance(), level, worstLevel) < edgeT
	return mayHave || slices.Contains(earlier.Regions, t.region) || rise(usual, level) > max(rise(worstUsual, worstLevel), 0)/3
}

// withoutEbb leaves out a fall in traffic that is only the end of a surge. Chance may show the surge in other regions than the fall.
func withoutEbb(found []finding) []finding {
	return slices.DeleteFunc(slices.Clone(found), func(f finding) bool {
		return f.Measure == traffic && f.After < f.Before && slices.ContainsFunc(found, func(surge finding) bool {
			if surge.Measure != traffic || surge.After < surge.Before || surge.over == 0 || f.start().Sub(surge.end()).Abs() > 2*f.window {
				return false
			}
			all := surge.measure.samples(f.track)
			usual, windows := all[:all.from(f.index(surge.start()))].mean()
			return windows > 0 && trafficRatio*f.After*f.window.Seconds() > usual
		})
	})
}

// withoutNewInstrumentation is for spans that are not requests. A release may add or drop some of those,
// which moves their rate, and with it every share and percentile. So then only a full stop counts, or more errors a second.
func withoutNewInstrumentation(found []finding) []finding {
	return slices.DeleteFunc(slices.Clone(found), func(f finding) bool {
		i := slices.IndexFunc(found, func(o finding) bool { return o.Measure == traffic && o.region == f.region && o.overlaps(f) })
		if i < 0 {
			return false
		}
		rate := found[i].shift
		return !(f.Measure == traffic && f.After < f.Before/10 || f.Measure == errorShare && busier.passed(f.Before*rate.Before, f.After*rate.After))
	})
}

func (f finding) end() time.Time { return f.starts[f.last].Add(f.window) }

func (f finding) overlaps(o finding) bool {
	return f.start().Before(o.end()) && o.start().Before(f.end())
}

// accompanies reports whether two findings are one change: they may have begun together, and both last until a time or are over by then.
func (f finding) accompanies(o finding, until time.Time) bool {
	mayBeginBy := func(a, b finding) bool {
		if a.samePlace(b) { // one measure can show it a window before another
			return !a.starts[a.before].After(b.start().Add(max(a.window, b.window)))
		}
		return !a.starts[min(a.before, a.first-a.doubt)].After(b.start())
	}
	lasts := func(a finding) bool { return a.over == 0 || !a.starts[a.over].Before(until) }
	mayEndBy := func(a, b finding) bool {
		return !a.end().After(b.starts[b.over].Add(time.Duration(1+a.doubt+b.doubt) * b.window))
	}
	return lasts(f) == lasts(o) && mayBeginBy(f, o) && mayBeginBy(o, f) && (lasts(f) || f.samePlace(o) || mayEndBy(f, o) && mayEndBy(o, f))
}

func (f finding) is(o finding) bool {
	return f.track == o.track && f.measure == o.measure && f.first == o.first && f.cause == o.cause
}

// isIn is false for a finding of all regions together.
func (f finding) isIn(region string) bool {
	return f.region == region || slices.Contains(f.regions, region)
}

func (f finding) samePlace(o finding) bool {
	return f.region == o.region || f.isIn(o.region) || o.isIn(f.region) || slices.ContainsFunc(o.regions, f.isIn)
}

func (f finding) isLikeAny(others []finding) bool {
	return slices.ContainsFunc(others, func(o finding) bool { return f.isLike(o.shift) })
}

func (f finding) start() time.Time { return f.starts[f.first] }

// roughly reports whether windows just before the finding were not read.
func (f finding) roughly() bool { return f.start().Sub(f.starts[f.before]) > f.window }

// earliest returns the finding that dates a change: its worst, unless another shows it sooner. None dates it better than a value's own.
func earliest(group, others, sums []finding) finding {
	lead, first := group[0], group[0]
	if lead.cause != (cause{}) || lead.roughly() {
		return lead
	}
	for _, f := range group {
		if f.track == lead.track && f.cause == (cause{}) && f.first == lead.before { // a high percentile shows it a window before the median
			first = f
		}
	}
	// The worst region may be so because chance hid its first windows. The sum of all may show those.
	for _, sum := range sums {
		near := lead.start().Sub(sum.start()) <= leastBefore*lead.window
		explained := slices.ContainsFunc(others, func(f finding) bool { return f.isLike(sum.shift) && f.overlaps(sum) && f.start().Before(lead.start()) })
		if near && !explained && sum.start().Before(first.start()) && sum.overlaps(lead) {
			first = sum
		}
	}
	return first
}

// describe fills in a change from a group of the subject's findings, of which the first is the worst.
// others are the rest of them, and sums are those of all regions together.
func (c *change) describe(group, others, sums []finding) {
	first := earliest(group, others, sums)
	whole := group[max(slices.IndexFunc(group, func(f finding) bool { return f.cause == cause{} }), 0)]
	c.Region, c.Regional = whole.region, []string{}
	c.Start, c.Roughly, c.Base = first.start(), first.roughly(), usualBefore(append(slices.Clip(group), first), others)
	for _, f := range group {
		if c.seen = clock.Later(c.seen, f.end()); f.over > 0 {
			c.End, c.roughEnd = clock.Later(c.End, f.starts[f.over]), c.roughEnd || f.starts[f.over].After(f.end())
		}
		// Errors are those of the cause, if there is one. The other figures are of one region: the worst that has any.
		shown := f.region == whole.region && f.cause == cause{}
		if f.Measure == errorShare && c.Cause != (cause{}) {
			shown = f.cause == c.Cause
		}
		if shown && !slices.ContainsFunc(c.Shifts, f.isLike) {
			if c.Shifts = append(c.Shifts, f.shift); f.region != "" && f.cause == (cause{}) {
				c.Regional = append(c.Regional, f.Measure)
			}
		}
	}
}

// locate names a change's regions: those of its group, and those that show a good part of it until a time.
func (c *change) locate(group, others []finding, tracks []*track, until time.Time) {
	lead := group[0]
	c.Regions = []string{}
	for _, t := range tracks {
		c.present = append(c.present, t.region)
		end, apart := clock.Earlier(c.seen, until), false
		for _, f := range others {
			if f.isIn(t.region) && f.isLike(lead.shift) && f.overlaps(lead) { // from its start, that one accounts for what shows
				end, apart = clock.Earlier(end, f.start()), true
			}
		}
		found := slices.ContainsFunc(group, func(f finding) bool { return f.isIn(t.region) })
		if found || lead.region != "" && lead.cause == (cause{}) && end.After(c.Start) && t.shows(lead, t.index(c.Start), t.index(end)) {
			c.Regions = append(c.Regions, t.region)
		} else if apart {
			c.apart = append(c.apart, t.region)
		}
		if found || len(lead.regions) == 0 && lead.region == "" {
			c.rate += t.busiest(c.Start.Add(-leastBefore*c.window), c.seen)
			c.deployed = c.deployed || t.hasNewVersion(c.Start)
		}
	}
}

// usualBefore returns the latest few windows before a change that no other change touches. They lie within the subject's life.
func usualBefore(group, others []finding) interval {
	window, end := group[0].window, group[0].starts[group[0].before]
	for _, f := range group {
		end = clock.Earlier(end, f.starts[f.before])
	}
	born := group[0].starts[group[0].born]
	plain := interval{clock.Later(end.Add(-leastDense*window), born), clock.Later(end, born.Add(window))}
	usual, beforeAny := intervals{plain}, plain
	for _, f := range others {
		lasting := interval{clock.Earlier(f.starts[f.before], plain.To), plain.To}
		switch {
		case f.over > 0 && !f.starts[f.over].After(group[0].start().Add(window)):
			usual = usual.without(interval{f.starts[f.before], f.starts[f.over].Add(f.window)})
		case slices.ContainsFunc(group, func(o finding) bool { return f.samePlace(o) && f.isLike(o.shift) }): // other trouble that lasts is in both ranges alike
			usual = usual.without(lasting)
		case f.isLikeAny(group):
			beforeAny.To = clock.Earlier(beforeAny.To, lasting.From)
		}
	}
	// Trouble that spreads is best compared with the time before it began anywhere, as a page's tables may add up all regions.
	// But a few windows from then are a poorer baseline than many in which only other regions had it.
	best := slices.Clone(usual)
	for _, i := range usual.within(beforeAny) {
		if i.To.Sub(i.From) >= leastBefore*window {
			best = append(best, i)
		}
	}
	for _, i := range slices.Backward(best) {
		if i.To.Sub(i.From) >= 2*window {
			return i
		}
	}
	return plain
}
