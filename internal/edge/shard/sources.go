package shard

import (
	"cmp"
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
	return append(answering, silent...)
}
