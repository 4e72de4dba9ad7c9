package shard

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/node/coord"
)

const (
	// patience is how long a holder that has its lease may be silent before a worker carries on
	// without it. The window then goes out as incomplete, and the range is cut again.
	patience = 25 * time.Second
	// firstTimeout is that of one request. It grows with the holder's silence.
	firstTimeout = 2 * time.Second
	// A holder that is past patience is asked again only after probeEvery.
	probeEvery = 10 * time.Second
	// forgetSilence after this long without asking.
	forgetSilence = 3 * probeEvery
)

// silence is a run of requests that one node has left unanswered.
type silence struct{ since, latest time.Time }

// silences is what a worker knows of the nodes that do not answer, by session.
// It decides whom to ask for a range, and when to skip it. It does no I/O, and reads no clock.
type silences map[string]silence

// note records how a request to a session ended. An error that it reported is an answer.
func (s silences) note(session string, answered bool, began, now time.Time) {
	if answered {
		delete(s, session)
		return
	}
	s[session] = silence{cmp.Or(s.of(session, began).since, began), now}
}

func (s silences) of(session string, now time.Time) silence {
	if now.Sub(s[session].latest) > forgetSilence {
		delete(s, session)
	}
	return s[session]
}

// request is one question to one holder.
type request struct {
	coord.Member
	timeout time.Duration
}

// round returns the requests to make in turn, of holders that are listed best first and have not said that
// they lack the range. If there are none, the range is skipped: nobody waits for a node that has no lease.
func (s silences) round(holders []string, live []coord.Member, now time.Time) []request {
	var answering, silent []request
	for _, id := range holders {
		i := slices.IndexFunc(live, func(m coord.Member) bool { return m.ID == id })
		if i < 0 {
			continue
		}
		switch quiet := s.of(live[i].Session, now); {
		case quiet.since.IsZero():
			answering = append(answering, request{live[i], firstTimeout})
		case quiet.latest.Sub(quiet.since) < patience:
			silent = append(silent, request{live[i], max(min(now.Sub(quiet.since), patience-now.Sub(quiet.since)), firstTimeout)})
		case now.Sub(quiet.latest) >= probeEvery:
			silent = append(silent, request{live[i], firstTimeout})
		}
	}
	// Every shard waits for its slowest holder, and the voters of a large region are often too busy to answer soon.
	slices.SortStableFunc(answering, func(a, b request) int { return coord.CompareDedicated(a.Member, b.Member) })
	return append(answering, silent...)
}

// reportWaitsAfter is how long a shard that is behind may wait for holders in all, before it says so.
const reportWaitsAfter = 10 * time.Second

// holderWaits adds up how long a shard has waited for holders while it is behind, so that the log shows what holds up a replay.
type holderWaits struct {
	began    time.Time
	all      time.Duration
	byHolder map[string]time.Duration
}

// add notes a wait for the holder of that name, which has just ended.
func (w *holderWaits) add(tenure uint64, holder string, waited time.Duration) {
	if w.byHolder == nil {
		w.began, w.byHolder = time.Now().Add(-waited), map[string]time.Duration{}
	}
	w.byHolder[holder] += waited
	if w.all += waited; w.all < reportWaitsAfter {
		return
	}
	for name, d := range w.byHolder {
		if d > w.byHolder[holder] {
			holder = name
		}
	}
	slog.Info("A shard that is behind waits for the log's holders", "tenure", tenure, "waited", w.all.Round(time.Millisecond),
		"of", time.Since(w.began).Round(time.Millisecond), "longest_for", holder, "which_took", w.byHolder[holder].Round(time.Millisecond))
	*w = holderWaits{}
}
