package recent

import (
	"context"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/link/live"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// A region reports to one center node, which passes each report on to the others. One that was away, or missed some, asks for those that it lacks.

const (
	passPath, lackPath = "/live/pass", "/live/lack"
	// passWithin is how long the region's shipper waits for the other nodes to have its report.
	passWithin = time.Second
	// lackBytes bounds the answer to a node that lacks reports. It asks again for the rest.
	lackBytes = 4 << 20
)

// group is the center's nodes.
type group struct {
	cluster *coord.Cluster
	peer    *peer.Node
}

// Share has the store answer the other center nodes, and pass reports on to them. Call it before Receive and Run.
func (s *Store) Share(cluster *coord.Cluster, node *peer.Node) {
	s.group = &group{cluster, node}
	peer.HandleData(node, passPath, func(_ context.Context, region string, message []byte) ([]byte, error) {
		return nil, s.take(region, message)
	})
	peer.HandleBytes(node, lackPath, func(_ context.Context, theirs map[string]live.Held) ([]byte, error) { return s.lacking(theirs), nil })
}

func (g *group) others() []coord.Member {
	return slices.DeleteFunc(slices.Clone(g.cluster.Live()), func(m coord.Member) bool { return m.Name == g.cluster.Self().Name })
}

func (g *group) pass(ctx context.Context, region string, message []byte) {
	if g == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, passWithin)
	defer cancel()
	var calls sync.WaitGroup
	for _, m := range g.others() {
		calls.Go(func() { _, _ = peer.CallData(ctx, g.peer, m.Addr, passPath, region, message) }) // or it asks later
	}
	calls.Wait()
}

// Run asks the other nodes in turn for what this one lacks, and drops what is old, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	for turn, pause := 0, time.Duration(0); clock.Sleep(ctx, pause); turn++ {
		s.sweep()
		others := s.group.others()
		if pause = live.Tick; len(others) > 0 && s.catchUp(ctx, others[turn%len(others)]) {
			pause = live.Tick / 50
		}
	}
}

// catchUp reports whether the other node may have more.
func (s *Store) catchUp(ctx context.Context, from coord.Member) (more bool) {
	ctx, cancel := context.WithTimeout(ctx, live.Tick)
	defer cancel()
	ours := map[string]live.Held{}
	for _, name := range s.Regions() {
		held, v := s.held(name, live.Kept+2*live.Tick), s.View(name)
		// What was dropped for lack of memory must not come again.
		for tick := v.dropped; tick > 0 && tick >= live.TickOf(v.now-int64(live.Kept))-2; tick-- {
			held[tick] = 0
		}
		ours[name] = held
	}
	answer, _ := peer.CallBytes(ctx, s.group.peer, from.Addr, lackPath, ours) // after an error it is empty, and the next node is asked
	for in := codec.NewReader(answer); in.Len() > 0; {
		if name, message := in.Text(), in.Bytes(); s.take(name, message) != nil {
			return false
		}
	}
	return len(answer) >= lackBytes
}

// lacking returns the reports that another node lacks, each after its region's name. The newest come first, since rules need those.
func (s *Store) lacking(theirs map[string]live.Held) (answer []byte) {
	type lacked struct {
		region string
		now    int64
		*live.Report
	}
	var all []lacked
	for _, name := range s.Regions() {
		v := s.View(name)
		for _, report := range v.reports {
			if silent, has := theirs[name][report.Tick]; !has || silent > len(report.Silent) {
				all = append(all, lacked{name, v.now, report.Report})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b lacked) int { return int(live.TickOf(a.now) - a.Tick - (live.TickOf(b.now) - b.Tick)) })
	for i := 0; i < len(all) && len(answer) < lackBytes; i++ {
		answer = codec.AppendBytes(codec.AppendBytes(answer, all[i].region), live.Message(all[i].now, all[i].Encode()))
	}
	return answer
}
