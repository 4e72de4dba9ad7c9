package link

import (
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/model/stitch"
)

// A new span index is searched for every ask in its reach. A node that has just begun to ship has none of the old asks, and those of
// twelve busy regions take two minutes to fetch. Nearly all parents are in the same window as their children, or in the next.
// So such a node first answers the recent asks, in a Reply that moves no cursor, and fetches the old ones between its polls.

const (
	// firstFetch is how long a round fetches old asks before it answers the recent ones, and laterFetch how long between two polls.
	firstFetch, laterFetch = 2 * time.Second, 10 * time.Second
	oldAsksAtOnce          = 4
)

// backlog is what a session has done of rounds that it has yet to answer whole.
type backlog struct {
	asks     map[askName]stitch.Ask // at hand, since the cache may be too small for a round's
	answered Cursor                 // the To of the last round whose recent asks were answered
}

// isOld reports whether a region's ask is older than the last that the cursor has passed.
func (r *Round) isOld(region string, window time.Time, length time.Duration) bool {
	return window.Add(length).Before(r.From[region])
}

// fetchOld reports whether a round's old asks are all at hand. If not, it has fetched some, and the recent ones are answered.
func (a *answerer) fetchOld(lane *Lane, r *Round, b *backlog) (bool, error) {
	length, lacking := a.spool.Window(), map[askName]bool{}
	for _, index := range r.SpanIndexes {
		for region, w := range r.Asked(index, length) {
			name := askName{region, w.UnixMilli(), true}
			if _, atHand := b.asks[name]; !atHand && r.isOld(region, w, length) {
				lacking[name] = true
			}
		}
	}
	answered, limit := maps.EqualFunc(b.answered, r.To, time.Time.Equal), firstFetch
	if answered {
		limit = laterFetch
	}
	left := slices.Collect(maps.Keys(lacking))
	for began := time.Now(); len(left) > 0 && time.Since(began) < limit; {
		n := min(oldAsksAtOnce, len(left))
		if _, err := a.fetch(lane, left[:n], b.asks); err != nil {
			return false, err
		}
		left = left[n:]
	}
	if len(left) == 0 || answered {
		return len(left) == 0, nil
	}
	recent := *r
	recent.From, recent.Asks = Cursor{}, map[string][]time.Time{}
	for region, windows := range r.Asks {
		recent.From[region] = clock.Later(r.From[region], b.answered[region]) // so each reply has only what the last one lacked
		recent.Asks[region] = slices.DeleteFunc(slices.Clone(windows), func(w time.Time) bool { return recent.isOld(region, w, length) })
	}
	if err := a.reply(lane, &recent, b.asks, false); err != nil {
		return false, err
	}
	b.answered = r.To
	return false, nil
}
