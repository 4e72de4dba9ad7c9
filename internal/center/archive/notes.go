package archive

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span/exact"
)

// A trace can have come in several ways: sampled, as an exemplar, or recalled.
// Each way covers some times of arrival in each region, and has a doubt for each
// time that the trace needs and it does not cover. Doubts are worked out at each
// read, since what a trace needs grows with the spans that are known.

// way is how some of a trace came.
type way struct {
	kinds   exact.Kinds
	doubts  []string
	through int64 // it has all of the trace's spans that arrived before this
}

func newWay(kinds exact.Kinds, doubts ...string) way {
	return way{kinds, slices.Clip(doubts), math.MaxInt64}
}

// seam is how far one bundle may start after the last one ended, with nothing missing.
const seam = int64(5 * time.Second)

// overdue is how old a region's last bundle may be while its sample counts as up to date.
const overdue = time.Minute

// setNotes gives t the doubts of all its ways, unless one has none, and the latest time through which one is complete.
func (t *Trace) setNotes(when need, ways []way, cut exact.Kinds, unread int) {
	if t.Partial {
		t.Notes = append(t.Notes, "the parent of a span is missing")
	}
	whole := func(w way) bool { return w.kinds&cut == 0 }
	for _, w := range ways {
		if through := time.Unix(0, w.through).UTC(); whole(w) && unread == 0 && w.through > when.start && through.After(t.CompleteThrough) {
			t.CompleteThrough = through
		}
	}
	if !slices.ContainsFunc(ways, func(w way) bool { return whole(w) && len(w.doubts) == 0 }) {
		if cut != 0 {
			t.Notes = append(t.Notes, "it is too large, and some of its spans were left out")
			t.Partial = t.Partial || cut&exact.Recalled != 0 || !slices.ContainsFunc(ways, whole)
		}
		for _, w := range ways {
			for _, doubt := range w.doubts {
				if !slices.Contains(t.Notes, doubt) {
					t.Notes = append(t.Notes, doubt)
				}
			}
		}
	}
	t.Notes = append(t.Notes, unreadNotes(unread)...)
}

func unreadNotes(files int) []string {
	if files == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d of the center's files of real traces cannot be read now", files)}
}

// interval is a time in Unix nanoseconds, by the nodes' clocks.
type interval struct{ start, end int64 }

// need is the time in which a trace ran. Its spans arrive in that time, or up to exact.Lag later.
type need struct {
	interval
	open     bool // it sent a message for which it has no consumer, so it may go on at any time
	headless bool // a span's parent is missing, so it may have begun at any time
}

// need takes a span's own end only if that fits its arrival. Otherwise the span
// was late or its sender's clock is wrong, and it allows for both.
func (b *builder) need() need {
	n := need{interval: interval{math.MaxInt64, math.MinInt64}}
	parents := map[pcommon.SpanID]bool{}
	for key, s := range b.seen {
		start, end := int64(key.start), int64(key.end)
		if end > s.arrived || end < s.arrived-int64(exact.Lag) {
			start, end = min(start, s.arrived-max(end-start, 0)), s.arrived
		}
		n.start, n.end = min(n.start, start, end), max(n.end, end)
		parents[s.parent] = true
	}
	for key := range b.seen {
		n.open = n.open || key.kind == ptrace.SpanKindProducer && !parents[key.id]
	}
	for key := range b.seen {
		delete(parents, key.id)
	}
	delete(parents, pcommon.SpanID{})
	n.headless = len(parents) > 0
	return n
}

func always(why string) exact.Gap {
	return exact.Gap{From: math.MinInt64 / 2, To: math.MaxInt64, Why: why}
}

// lacks takes in a region's gaps. The first since the trace began ends the time through which
// the way is complete, and those in the time that the trace needs are doubts.
func (w *way) lacks(n need, region string, gaps []exact.Gap) {
	for _, l := range gaps {
		if l.Kinds != 0 && l.Kinds&w.kinds == 0 || l.To < n.start && !n.headless {
			continue
		}
		if w.through = min(w.through, l.From); !l.Touches(n.start, n.end) {
			continue
		}
		if note := region + ": " + l.Why; !slices.Contains(w.doubts, note) {
			w.doubts = append(w.doubts, note)
		}
	}
}

// recalled returns what a recall covered.
func (n need) recalled(c *recall, regions []string) way {
	w := way{kinds: exact.Recalled, through: c.Asked}
	for _, region := range regions {
		gaps, asked := c.Gaps[region]
		if !asked {
			gaps = []exact.Gap{always("it was not asked when this trace was recalled")}
		}
		w.lacks(n, region, gaps)
	}
	if c.Asked < n.end+int64(exact.Lag) {
		w.doubts = append(w.doubts, "it was recalled just after its end, when more spans may have been on their way")
	}
	return w
}

// storedWays returns the ways in which a trace came into some entries.
func (a *Archive) storedWays(v *view, when need, t *Trace, sources []source) (ways []way) {
	var sampled bool
	var chosen *entry
	var later []string // the doubts of every way that looked only once
	if when.open {
		later = []string{"a message that it sent may have been consumed since its spans were fetched"}
	}
	regions := a.regions()
	for _, s := range sources {
		switch {
		case s.Recall != nil:
			w := when.recalled(s.Recall, regions)
			ways = append(ways, way{w.kinds, append(w.doubts, later...), w.through})
		case s.Bundle == nil: // it does not say when the regions were asked
			ways = append(ways, way{kinds: exact.Recalled, doubts: slices.Concat(s.Notes, when.recalled(&recall{Asked: s.At}, nil).doubts, later)})
		case s.kinds&exact.Sample != 0:
			sampled = true
		}
		if s.chosen {
			chosen = s.entry
		}
	}
	sample, exemplar := newWay(exact.Sample), newWay(exact.Exemplar, later...)
	for _, region := range regions {
		if sampled {
			sample.lacks(when, region, sampleGaps(v.bundles[region], t, when))
		}
		if chosen != nil {
			exemplar.lacks(when, region, exemplarGaps(v.bundles[region], chosen))
		}
	}
	if sampled {
		ways = append(ways, sample)
	}
	if chosen != nil {
		ways = append(ways, exemplar)
	} else if t.Kinds&exact.Exemplar != 0 {
		ways = append(ways, way{kinds: exact.Exemplar, doubts: []string{"the part from the region that chose it is no longer kept"}})
	}
	return ways
}

// sampleGaps returns the times for which a region's bundles may lack t's spans.
func sampleGaps(bundles []*entry, t *Trace, when need) (gaps []exact.Gap) {
	var covered int64
	for _, e := range bundles {
		b := e.Bundle
		if b.From > covered+seam {
			gaps = append(gaps, exact.Gap{From: covered, To: b.From, Why: "the center has no sample of it for this time"})
		}
		if b.To >= when.start && !b.Keeps(t.TraceID) {
			gaps = append(gaps, exact.Gap{From: b.From, To: b.To, Why: "its sample left this trace out for a time"})
		}
		gaps = append(gaps, b.Gaps...)
		covered = max(covered, b.To)
	}
	rest := exact.Gap{From: covered, To: math.MaxInt64, Why: "its sample for this time has not all come yet"}
	if when.open && time.Since(time.Unix(0, covered)) > overdue {
		rest = always(rest.Why)
	}
	return append(gaps, rest)
}

// exemplarGaps returns the times for which a region may have left out its spans of the exemplars of chosen.
func exemplarGaps(bundles []*entry, chosen *entry) []exact.Gap {
	i := slices.IndexFunc(bundles, func(e *entry) bool {
		return e == chosen || e.Region != chosen.Region && !chosen.Salvaged && e.Bundle.Completed >= chosen.rev
	})
	switch {
	case i < 0:
		return []exact.Gap{always("it has not yet been searched for this exemplar")}
	case bundles[i].At-chosen.At > int64(recent):
		return []exact.Gap{always("it was out of reach when this exemplar was chosen")}
	}
	return slices.Concat(bundles[i].Bundle.Gaps, followGaps(bundles[i].Bundle.To, bundles[i+1:]))
}

// followGaps returns the times after a search for which the bundles that followed it may lack an exemplar's spans.
func followGaps(searched int64, later []*entry) (gaps []exact.Gap) {
	covered, until := searched, searched+int64(exact.FollowFor)
	for _, e := range later {
		b := e.Bundle
		if covered >= until || !b.Following || b.From > covered+seam {
			break
		}
		covered = max(covered, b.To)
		for _, l := range b.Gaps {
			if l.Kinds == 0 { // the others are of that round's search
				gaps = append(gaps, l)
			}
		}
	}
	return append(gaps, exact.Gap{From: min(covered, until), To: math.MaxInt64, Why: "it was searched before the trace's last spans were sure to have come"})
}
