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
	kinds  exact.Kinds
	doubts []string
}

// seam is how far one bundle may start after the last one ended, with nothing missing.
const seam = int64(5 * time.Second)

// overdue is how old a region's last bundle may be while its sample counts as up to date.
const overdue = time.Minute

// setNotes gives t the doubts of all its ways, unless one has none.
func (t *Trace) setNotes(ways []way, cut exact.Kinds, unread int) {
	if t.Partial {
		t.Notes = append(t.Notes, "the parent of a span is missing")
	}
	whole := func(w way) bool { return w.kinds&cut == 0 }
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
	open bool // it sent a message for which it has no consumer, so it may go on at any time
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
	return n
}

func always(why string) exact.Lapse {
	return exact.Lapse{From: math.MinInt64 / 2, To: math.MaxInt64, Why: why}
}

// doubts appends the lapses of a region that concern a trace of some kinds.
func (n need) doubts(list []string, region string, lapses []exact.Lapse, kinds exact.Kinds) []string {
	for _, l := range lapses {
		if (l.Kinds == 0 || l.Kinds&kinds != 0) && l.Touches(n.start, n.end) {
			if note := region + ": " + l.Why; !slices.Contains(list, note) {
				list = append(list, note)
			}
		}
	}
	return list
}

// recallDoubts returns what a recall did not cover.
func (n need) recallDoubts(c *recall, regions []string) (doubts []string) {
	for _, region := range regions {
		lapses, asked := c.Lapses[region]
		if !asked {
			lapses = []exact.Lapse{always("it was not asked when this trace was recalled")}
		}
		doubts = n.doubts(doubts, region, lapses, exact.Recalled)
	}
	if c.Asked < n.end+int64(exact.Lag) {
		doubts = append(doubts, "it was recalled just after its end, when more spans may have been on their way")
	}
	return doubts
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
			ways = append(ways, way{exact.Recalled, append(when.recallDoubts(s.Recall, regions), later...)})
		case s.Bundle == nil:
			ways = append(ways, way{exact.Recalled, slices.Concat(s.Notes, when.recallDoubts(&recall{Asked: s.At}, nil), later)})
		case s.kinds&exact.Sample != 0:
			sampled = true
		}
		if s.chosen {
			chosen = s.entry
		}
	}
	sample, exemplar := way{kinds: exact.Sample}, way{exact.Exemplar, later}
	for _, region := range regions {
		if sampled {
			sample.doubts = when.doubts(sample.doubts, region, sampleLapses(v.bundles[region], t, when), exact.Sample)
		}
		if chosen != nil {
			exemplar.doubts = when.doubts(exemplar.doubts, region, exemplarLapses(v.bundles[region], chosen, when), exact.Exemplar)
		}
	}
	if sampled {
		ways = append(ways, sample)
	}
	if chosen != nil {
		ways = append(ways, exemplar)
	} else if t.Kinds&exact.Exemplar != 0 {
		ways = append(ways, way{exact.Exemplar, []string{"the part from the region that chose it is no longer kept"}})
	}
	return ways
}

// sampleLapses returns the times for which a region's bundles may lack t's spans.
func sampleLapses(bundles []*entry, t *Trace, when need) (lapses []exact.Lapse) {
	var covered int64
	for _, e := range bundles {
		b := e.Bundle
		if b.From > covered+seam {
			lapses = append(lapses, exact.Lapse{From: covered, To: b.From, Why: "the center has no sample of it for this time"})
		}
		if !b.Keeps(t.TraceID) {
			if l := (exact.Lapse{From: b.From, To: b.To, Why: "its sample left this trace out for a time"}); l.Touches(when.start, when.end) {
				lapses = append(lapses, l)
			}
		}
		lapses = append(lapses, b.Lapses...)
		covered = max(covered, b.To)
	}
	rest := exact.Lapse{From: covered, To: math.MaxInt64, Why: "its sample for this time has not all come yet"}
	if when.open && time.Since(time.Unix(0, covered)) > overdue {
		rest = always(rest.Why)
	}
	return append(lapses, rest)
}

// exemplarLapses returns the times for which a region may have left out its spans of the exemplars of chosen.
func exemplarLapses(bundles []*entry, chosen *entry, when need) []exact.Lapse {
	i := slices.IndexFunc(bundles, func(e *entry) bool {
		return e == chosen || e.Region != chosen.Region && e.Bundle.Completed >= chosen.rev
	})
	switch {
	case i < 0:
		return []exact.Lapse{always("it has not yet been searched for this exemplar")}
	case bundles[i].At-chosen.At > int64(recent):
		return []exact.Lapse{always("it was out of reach when this exemplar was chosen")}
	}
	return slices.Concat(bundles[i].Bundle.Lapses, followLapses(bundles[i].Bundle.To, bundles[i+1:], when.end+int64(exact.Lag)))
}

// followLapses returns the times between a search and until for which the bundles that followed it may lack an exemplar's spans.
func followLapses(searched int64, later []*entry, until int64) (lapses []exact.Lapse) {
	covered := searched
	for _, e := range later {
		b := e.Bundle
		if covered >= until || !b.Following || b.From > covered+seam {
			break
		}
		covered = max(covered, b.To)
		for _, l := range b.Lapses {
			if l.Kinds == 0 { // the others are of that round's search
				lapses = append(lapses, l)
			}
		}
	}
	if min(covered, searched+int64(exact.FollowFor)) < until {
		lapses = append(lapses, always("it was searched before the trace's last spans were sure to have come"))
	}
	return lapses
}
