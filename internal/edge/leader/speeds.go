package leader

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/peer"
)

const (
	speedPath    = "/leader/speed"
	speedTimeout = 5 * time.Second
)

// ServeSpeed answers the leader, wherever it runs, with what measure returns: a rate that compares between nodes, or 0 if it is not known.
func ServeSpeed(n *peer.Node, measure func() float64) {
	peer.HandleJSON(n, speedPath, func(context.Context, struct{}) (float64, error) { return measure(), nil })
}

// spareSlowNodes marks the nodes that are to be spared, and takes them back, until ctx ends.
func (l *leader) spareSlowNodes(ctx context.Context) {
	s := sparing{nodes: map[string]*history{}}
	for clock.Sleep(ctx, position.Every/2) {
		// Nodes whose checkpoints stand in have no shards, so all others would seem to be behind them.
		if st := l.View.Current().State; st != nil && st.StandIns() > 0 {
			continue
		}
		v := survey{at: time.Now(), size: l.Cluster.Size(), nodes: l.roster.candidates(), marks: l.Cluster.SlowMarks()}
		t := s.next(v)
		changes := s.decide(v, t, l.measure(ctx, t.all()))
		if len(changes) == 0 || !l.Cluster.SetSlowMarks(ctx, l.fence, changes) {
			continue
		}
		for name, mark := range changes {
			if mark.Why != "" {
				slog.Warn("Sparing a slow node its partitions, roles and senders", "node", name, "why", mark.Why, "until_well_for", mark.Wait)
			} else if v.marks[name].Why != "" {
				slog.Info("A node is no longer spared", "node", name)
			}
		}
	}
}

// measure returns the speeds of those nodes that can tell theirs. A node of release 0ab53f81 cannot.
func (l *leader) measure(ctx context.Context, nodes []candidate) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, speedTimeout)
	defer cancel()
	speeds := map[string]float64{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, n := range nodes {
		calls.Go(func() {
			if speed, err := peer.CallJSON[struct{}, float64](ctx, l.Peer, n.Addr, speedPath, struct{}{}); err == nil && speed > 0 {
				mu.Lock()
				defer mu.Unlock()
				speeds[n.Name] = speed
			}
		})
	}
	calls.Wait()
	return speeds
}

// candidates returns them by name.
func (r *roster) candidates() (list []candidate) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.cluster.Live() {
		if n := r.nodes[m.Session]; n != nil && n.answered && n.usable() && !m.Draining {
			list = append(list, candidate{m, n.report.Lag, n.report.CPU})
		}
	}
	return list
}
