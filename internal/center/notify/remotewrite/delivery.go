package remotewrite

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

const (
	// detailed is how much of a backlog is sent window by window. Receivers refuse older samples by default, and
	// rules are blind until the backlog has gone. So before that, one sample stands for up to foldedWindows.
	detailed      = 2 * time.Hour
	foldedWindows = 30
)

// delivery is what the models of one window, or of a few old ones, have added to a region's counts.
type delivery struct {
	from   time.Time
	window ledger.Window // the last
	series []*query.Series

	withdrawn []*query.Series // what the counters have, or get with series, and should not
	leftOut   ledger.LeftOut  // of all that the counters have after it
	folded    bool            // some services found no room in the totals

	keys          []string // of the dimension that each of the schema's labels shows, if any
	unknownLabels []string
}

// isGap reports whether the window says nothing of the region's traffic. A region that was down delivers empty
// windows that are incomplete, and more empty ones while its senders wait to try again.
func (d *delivery) isGap(afterGap bool) bool {
	empty := !slices.ContainsFunc(d.series, hasSpans)
	return d.window.State != ledger.Applied || empty && (afterGap || len(d.window.Incomplete) > 0)
}

// read returns the delivery that follows a place, whose totals leave something out.
func (s *schema) read(ctx context.Context, snapshot *query.Snapshot, p *place, leftOut ledger.LeftOut) (*delivery, error) {
	from := p.Until
	i := slices.IndexFunc(snapshot.Regions, func(r *ledger.Region) bool { return r.Name == p.region && from.Before(r.Next) })
	if i < 0 {
		return nil, fmt.Errorf("the window at %s is no longer decided", from.Format(time.RFC3339))
	}
	regions, r := snapshot.Regions[i:i+1], snapshot.Regions[i]
	to := stepEnd(r, from)
	start, _ := r.Align(to.Add(-1), to)
	d := &delivery{from: from, window: ledger.Window{Region: p.region, Start: start, End: to, State: ledger.Expired}, leftOut: r.LeftOut(p.Since, to)}
	if windows := r.Windows(start, to, to); len(windows) > 0 {
		d.window = windows[0]
	}
	if from.Before(r.Horizon.Deleted) {
		d.window.Incomplete = append(d.window.Incomplete, "its late spans for earlier windows can no longer be told apart")
	}
	q, err := s.query(ctx, snapshot, d)
	if err != nil {
		return nil, err
	}
	q.To, q.ModelsTo = to, to
	sum := func(lists ...[]ledger.Piece) (all []*query.Series, _ error) {
		for _, pieces := range lists {
			q.Brought = func(*ledger.Region, time.Time, time.Time, time.Time, time.Time) []ledger.Piece { return pieces }
			series, err := snapshot.Sums(ctx, regions, q)
			if all = append(all, series...); err != nil {
				return nil, err
			}
		}
		return all, nil
	}
	var ever time.Time
	brought := func(first, end, from, to time.Time) []ledger.Piece {
		return withoutTurnedUp(r.Brought(first, end, from, to))
	}
	// These models' own and late spans, and then the early spans that earlier models had for these windows.
	own, rest, later := brought(from, to, ever, to), brought(ever, from, from, to), []ledger.Piece(nil)
	if from.Before(r.Horizon.Folded) {
		// These models may have no sums of their own left. Blocks have all spans of their windows, also those that later
		// models will bring. If the last sample lies within a long step, the rest of that cannot be told apart.
		first := r.End(from)
		own, rest, later = brought(from, to, ever, from), r.JoinedPieces(first, to, 0), brought(to, r.Next.Add(1), first, to)
	}
	ceased, begun := r.Rejudged(leftOut, p.Since, from)
	if d.series, err = sum(own, rest, withoutTurnedUp(begun)); err != nil {
		return nil, err
	}
	d.withdrawn, err = sum(later, ceased)
	return d, err
}

// withoutTurnedUp leaves out the models that were found in stored files. They had come before, when the center still had their records.
func withoutTurnedUp(pieces []ledger.Piece) []ledger.Piece {
	return slices.DeleteFunc(pieces, func(p ledger.Piece) bool { return !p.Record.Counted.IsZero() })
}

// stepEnd returns the end of the windows that make the next sample.
func stepEnd(r *ledger.Region, from time.Time) time.Time {
	far := from.Add(foldedWindows * r.Length)
	if gaps := r.Gaps(from, r.Next, false); len(gaps) > 0 && !gaps[0].Start.After(from) { // there is little to read
		far = clock.Later(far, gaps[0].End)
	}
	return r.End(clock.Later(from.Add(1), clock.Earlier(far, r.Next.Add(-detailed))))
}
