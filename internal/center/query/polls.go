package query

import (
	"context"
	"maps"
	"slices"
	"time"
	"unique"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
)

const day = 24 * time.Hour

// polls is the receive spans that one version of a service had for a topic in one day. See sums.Polled.
type polls struct {
	region string
	sums.Consumer
	day   int64 // its start, in Unix seconds
	after int64 // if set, only consumer spans of later models make them void; see sums.DateOf
	// uncounted, if set, means that the rows never count, and is the note that they give. See sums.Uncounted.
	uncounted mark.Code
	balance   sums.Balance
}

// pollsOf returns what decides whether a service's row counts, which is marked sums.Polled or sums.Uncounted.
func pollsOf(region string, t sums.Table, service string, k sums.Key, window time.Time) unique.Handle[polls] {
	switch {
	case k.Marks&sums.Polled != 0:
		return unique.Make(polls{
			region: region, Consumer: sums.PolledBy(t, service, k), day: ledger.Floor(window, day).Unix(), after: sums.DateOf(k), balance: sums.BalanceOf(k),
		})
	case k.Kind == sums.FromTopic:
		return unique.Make(polls{region: region, uncounted: mark.PollsUncounted})
	}
	return unique.Make(polls{region: region, uncounted: mark.QueriesMerged})
}

// pollCounter judges the polls of one answer.
type pollCounter struct {
	*selection
	adder      *adder
	consumed   map[polls]int64 // see isVoid
	cessations map[polls]*cessation
	notes      map[mark.Code]map[stepOf]bool
}

// countPolls takes sorted series. It drops those of polls that consumer spans have made void, and adds the rest to the others of their labels, with a note.
func (s *selection) countPolls(ctx context.Context, q SumsQuery, all []*Series) (_ []*Series, err error) {
	var none unique.Handle[polls]
	c, kept := &pollCounter{s, &adder{SumsQuery: q}, map[polls]int64{}, map[polls]*cessation{}, map[mark.Code]map[stepOf]bool{}}, all[:0]
	for _, found := range all {
		if found.polls != none {
			if found.Points, err = c.counted(ctx, found.polls.Value(), found.Points); err != nil {
				return nil, err
			} else if len(found.Points) == 0 {
				continue
			}
		}
		if found.polls = none; len(kept) == 0 || kept[len(kept)-1].Labels != found.Labels {
			kept = append(kept, found)
			continue
		}
		for i, p := range found.Points {
			kept[len(kept)-1].add(p.Start, &found.Points[i].Value, 1)
		}
	}
	for _, code := range slices.Sorted(maps.Keys(c.notes)) {
		kept = append(kept, c.adder.lacking(c.notes[code], code)...)
	}
	return kept, nil
}

func (c *pollCounter) note(p polls, code mark.Code, points ...Point) {
	for _, point := range points {
		if c.notes[code] == nil {
			c.notes[code] = map[stepOf]bool{}
		}
		c.notes[code][stepOf{p.region, "", c.adder.startOf(point.Start)}] = true
	}
}

// counted returns as much of some polls' points as are calls, and gives them their notes.
func (c *pollCounter) counted(ctx context.Context, p polls, points []Point) ([]Point, error) {
	switch {
	case p.balance == sums.Consumed:
		return nil, nil
	case p.balance != "":
		return c.missed(ctx, p, points)
	case p.uncounted != "":
		c.note(p, p.uncounted, points...)
		return nil, nil
	}
	void, err := c.isVoid(ctx, p, c.consumed)
	if !void {
		c.note(p, mark.Polls, points...)
		return points, err
	}
	if p.after != 0 { // the consumer spans that came may be those of other messages
		c.note(p, mark.PollsUncounted, points...)
	}
	return nil, err
}

// missed is counted for polls that have consumer spans beside them. Only some in the last window with such spans can be calls.
func (c *pollCounter) missed(ctx context.Context, p polls, points []Point) (calls []Point, _ error) {
	surplus := p.balance == sums.SurplusPolls
	if p.balance = ""; c.cessations[p] == nil {
		found, err := c.cessationOf(ctx, p, c.consumed)
		if err != nil {
			return nil, err
		}
		if c.cessations[p] = new(cessation); c.covers(p.region, found.last) {
			c.cessations[p] = &found
		}
	}
	for _, point := range points {
		end := c.cessations[p]
		last := c.adder.startOf(point.Start) == c.adder.startOf(end.last)
		if n := min(end.missed, int64(point.Count)); last && n > 0 {
			calls, end.missed = []Point{{Start: point.Start}}, end.missed-n
			calls[0].AddTimes(&point.Value, float64(n)/float64(point.Count))
			c.note(p, mark.Polls, point)
		} else if surplus {
			c.note(p, mark.PollsUncounted, point)
		}
		if last && end.unsure {
			c.note(p, mark.PollsUncounted, point)
		}
	}
	return calls, nil
}

// covers reports whether the answer has what a window's own model brought.
func (c *pollCounter) covers(region string, window time.Time) bool {
	within := func(from, to time.Time) bool { return !window.Before(from) && window.Before(to) }
	return (c.adder.ModelsTo.IsZero() || within(c.adder.ModelsFrom, c.adder.ModelsTo)) &&
		slices.ContainsFunc(c.scopes, func(sc scope) bool { return sc.Name == region && within(sc.from, sc.to) })
}

// isVoid reports whether consumer spans count in place of some polls. consumed keeps what lastConsumed has said, as a day's polls may have many dates.
func (s *selection) isVoid(ctx context.Context, p polls, consumed map[polls]int64) (_ bool, err error) {
	after := p.after
	p.after = 0
	if _, known := consumed[p]; !known {
		consumed[p], err = s.lastConsumed(ctx, p)
	}
	return consumed[p] > after || after == 0 && consumed[p] == 0, err
}

// lastConsumed returns -1 if the version that polled had no consumer span on that day or the next, and else the latest sums.DateOf them.
// It goes by whole days, so that the verdict depends on neither a query's range nor the step of stored sums.
func (s *selection) lastConsumed(ctx context.Context, p polls) (last int64, err error) {
	last = -1
	r, start := s.view.Region(p.region), time.Unix(p.day, 0).UTC()
	from, to := r.Align(start, start.Add(2*day))
	pieces, scanner := r.Pieces(from, to, 0), &scanner{Engine: s.engine, region: p.region, table: sums.Deployments, service: p.Service}
	for i := 0; i < len(pieces) && err == nil; i++ {
		err = scanner.blocks(ctx, &pieces[i], func(x *sums.Index, _ string, rows []byte) error {
			return x.Scan(rows, new(sums.Row), func(w time.Time) bool { return pieces[i].Record != nil || pieces[i].Keep(w) }, func(row *sums.Row) {
				if c, consumes := sums.ConsumerOf(p.Service, row.Key()); consumes && c == p.Consumer {
					last = max(last, sums.DateOf(row.Key()))
				}
			})
		})
	}
	return last, err
}
