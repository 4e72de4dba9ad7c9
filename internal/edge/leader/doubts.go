package leader

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
)

const (
	// mostDoubts bounds the list in a status, which every heartbeat carries, and mostLoggedDoubts that in the log.
	mostDoubts, mostLoggedDoubts = 10, 200
	// repeatDoubts is how often the leader logs them.
	repeatDoubts = time.Minute
)

// Doubts names the first few segments and files that keep windows incomplete, each with what it waits for.
func Doubts(snap *position.Snapshot, schedule position.Schedule) (list []string) {
	awaited := snap.Awaited()
	for _, id := range awaited[:min(len(awaited), mostDoubts)] {
		list = append(list, fmt.Sprintf("segment %s %s", id, waitsFor(snap, schedule, id)))
	}
	if snap.State != nil {
		for _, f := range snap.State.Deferred[:min(len(snap.State.Deferred), mostDoubts-len(list))] {
			list = append(list, fmt.Sprintf("file %s has spans that wait for a holder of the file, or of the fingerprints to check them against", f.Name))
		}
	}
	return list
}

// waitsFor says what must happen before all of an awaited segment counts.
func waitsFor(snap *position.Snapshot, schedule position.Schedule, id segment.ID) string {
	if _, skipped := snap.State.Skipped[id]; !skipped {
		return "has no final length, and waits for two of its holders to answer"
	}
	if c, _ := publishedAgain(snap, id, math.MaxUint64); c != nil {
		window := max(schedule.Of(c.Since-int64(schedule.Grace)), snap.State.Next)
		return "is being read again, and waits for the commit of the window of " + time.Unix(0, window).UTC().Format(time.RFC3339)
	}
	return "was skipped by a shard, and waits for a holder that has all of it, or for its turn to be read again"
}

// logDoubts names the awaited segments in the log, with the holders that have no lease.
func (l *leader) logDoubts(obs observation) {
	if obs.snap == nil || obs.err != nil || time.Since(l.doubtsLogged) < repeatDoubts {
		return
	}
	awaited, live := obs.snap.Awaited(), l.Cluster.Live()
	for _, id := range awaited[:min(len(awaited), mostLoggedDoubts)] {
		i := slices.IndexFunc(obs.segments, func(s segment.State) bool { return s.ID == id })
		if i < 0 {
			continue
		}
		s := obs.segments[i]
		away := slices.DeleteFunc(slices.Clone(s.Holders), func(id string) bool {
			return slices.ContainsFunc(live, func(m coord.Member) bool { return m.ID == id })
		})
		slog.Warn("A segment keeps windows incomplete", "segment", id, "why", "it "+waitsFor(obs.snap, l.Schedule, id),
			"holders", s.Holders, "away", away, "length", s.Length, "readable", s.Readable)
		l.doubtsLogged = time.Now()
	}
}
