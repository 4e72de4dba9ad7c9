package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tracefold/internal/center/mark"
)

// maxUnjoined is the share of cut calls that may be missing.
const maxUnjoined = 0.01

type edge struct {
	Caller     string `json:"caller"`
	CallerType string `json:"caller_type,omitempty"`
	Callee     string `json:"callee"`
	Count      int64  `json:"count"`
	Errors     int64  `json:"errors"`
	Coarsened  bool   `json:"coarsened"`
}

func (e edge) tally() tally { return tally{e.Count - e.Errors, e.Errors} }

// edgeBounds is what one edge may have, and must have from callers in its own region and in others.
type edgeBounds struct{ most, home, abroad tally }

// shortfall is how many of some cut calls are missing.
type shortfall struct {
	missing, cut int64
	worst        int64
	where        string
}

func (s *shortfall) add(missing int64, place string, k key) {
	s.missing += missing
	if missing > s.worst {
		s.worst, s.where = missing, fmt.Sprintf("%s, where %s -> %s lacks %d", place, k.service, k.operation, missing)
	}
}

// checkEdges compares the calls between services in some windows. No edge may have a call too many.
// Of the calls that a border cut, and of those that a seal cut, 1% may be missing.
func (c *checker) checkEdges(ctx context.Context, starts []int64) error {
	c.Progress("checking the edges of " + c.region)
	sending, err := c.awaitCallers(ctx)
	if err != nil {
		return err
	}
	var home, abroad shortfall
	for _, start := range starts {
		want := c.edgeBounds(start, sending, &home, &abroad)
		got, marks, err := c.edges(ctx, start, want)
		if err != nil {
			return err
		}
		c.compareEdges(start, want, got, marks, &home, &abroad)
	}
	for i, s := range []shortfall{home, abroad} {
		c.CutCalls += s.cut
		c.MissingCalls += s.missing
		if s.missing > 0 || s.cut > 0 {
			c.judge(Edges, float64(s.missing) <= maxUnjoined*float64(s.cut), "%d calls from %s are missing, and about %d were cut; the most in %s",
				s.missing, []string{"within " + c.region, "other regions"}[i], s.cut, s.where)
		}
	}
	return nil
}

// awaitCallers waits for the models that may hold the callers of the last window's spans. It returns
// the windows of each region that are whole and have spans.
func (c *checker) awaitCallers(ctx context.Context) (map[senderAt]bool, error) {
	first, last := c.want.startOf(c.want.firstSent), c.want.startOf(c.want.lastAnswered)
	for {
		var answer struct{ Windows []window }
		query := between(first-c.want.length, last+2*c.want.length)
		query.Set("region", "")
		if err := c.getJSON(ctx, "windows", query, &answer); err != nil {
			return nil, err
		}
		sending, waiting := map[senderAt]bool{}, false
		c.countedOnly = map[senderAt]int64{}
		for _, w := range answer.Windows {
			c.noteCountedOnly(w)
			sending[senderAt{caller{region: w.Region}, w.Start.Unix()}] = w.State == applied && w.Spans > 0 && len(w.Incomplete) == 0
			waiting = waiting || w.State == pending && w.Start.Unix() <= last && (w.Region == c.region || c.want.alongside[w.Region])
		}
		if !waiting || time.Now().After(c.deadline) {
			return sending, nil
		}
		if err := pause(ctx); err != nil {
			return nil, err
		}
	}
}

// edges asks again while calls are missing and the center says that it has yet to join some.
func (c *checker) edges(ctx context.Context, start int64, want map[key]edgeBounds) (map[key]edge, []mark.Mark, error) {
	for w, flagged := c.find(start), c.coarsened(start); ; {
		var answer struct {
			Edges      []edge
			Incomplete []mark.Mark
		}
		if err := c.getJSON(ctx, "edges", between(start, start+c.want.length), &answer); err != nil {
			return nil, nil, err
		}
		got, short := map[key]edge{}, false
		for _, e := range answer.Edges {
			if e.CallerType == "" { // a call whose caller was not seen is missing from its true edge, and is judged there
				got[whole(e.Caller, e.Callee)] = e
			}
		}
		for k, b := range want {
			short = short || !hasFlaggedEnd(k, flagged) && b.home.plus(b.abroad).lacking(got[k].tally()) > 0
		}
		joining := slices.ContainsFunc(answer.Incomplete, func(m mark.Mark) bool {
			lasting := []mark.Code{mark.Guessed, mark.MayBeProxied, mark.CountedOnly, mark.OtherCounted, mark.KeysGivenUp}
			return !slices.Contains(lasting, m.Reason.Code) && (w == nil || !slices.Contains(w.Incomplete, m.Reason.String()))
		})
		if !short || !joining || time.Now().After(c.deadline) {
			return got, answer.Incomplete, nil
		}
		if err := pause(ctx); err != nil {
			return nil, nil, err
		}
	}
}

// edgeBounds adds up a window's calls by caller and callee. A caller in another region is
// required if the same process sent it, or if that region had spans before, during and after the window.
func (c *checker) edgeBounds(start int64, sending map[senderAt]bool, home, abroad *shortfall) map[key]edgeBounds {
	want, unsure := map[key]edgeBounds{}, map[string]bool{}
	for callee, cells := range c.want.windows[start].services {
		for from, cell := range cells.calls {
			sent := func(windows int64) bool {
				return sending[senderAt{caller{region: from.region}, start + windows*c.want.length}]
			}
			k := whole(from.service, callee)
			b := want[k]
			b.most = b.most.plus(cell.most)
			switch {
			case c.want.inDoubt(from, cell):
			case from.region == "":
				b.home, home.cut = b.home.plus(cell.must), home.cut+cell.cut
			case c.want.alongside[from.region] || sent(-1) && sent(0) && sent(1):
				b.abroad, abroad.cut = b.abroad.plus(cell.must), abroad.cut+cell.must.total()
			default:
				unsure[from.region] = true
			}
			want[k] = b
		}
	}
	if len(unsure) > 0 {
		c.note("%s: calls from %v were not required, as those regions may not have been sending throughout", c.place(start), slices.Sorted(maps.Keys(unsure)))
	}
	return want
}

// hasFlaggedEnd reports whether an edge's caller or callee is coarsened, so that it is not judged.
func hasFlaggedEnd(k key, flagged map[string]float64) bool {
	_, caller := flagged[k.service]
	_, callee := flagged[k.operation]
	return caller || callee
}

func (c *checker) compareEdges(start int64, want map[key]edgeBounds, got map[key]edge, marks []mark.Mark, home, abroad *shortfall) {
	place, flagged := c.place(start), c.coarsened(start)
	for k := range got {
		if _, ok := want[k]; !ok && (c.want.services[k.operation] || !c.OtherSenders) {
			want[k] = edgeBounds{}
		}
	}
	for _, k := range slices.SortedFunc(maps.Keys(want), key.compare) {
		if hasFlaggedEnd(k, flagged) || got[k].Coarsened && !c.DenyCoarsened {
			continue
		}
		b, have := want[k], got[k].tally()
		c.judge(Edges, have.lacking(b.most) == 0, "%s: %s -> %s has %d calls with %d errors, but at most %d with %d were sent",
			place, k.service, k.operation, have.total(), have[1], b.most.total(), b.most[1])
		all := b.home.plus(b.abroad).lacking(have)
		excused := c.excuse(start, k, all, marks)
		missing := max(b.home.lacking(have)-excused, 0)
		home.add(missing, place, k)
		abroad.add(all-excused-missing, place, k)
	}
}
