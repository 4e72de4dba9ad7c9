package shard

import (
	"maps"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/pace"
	"tracefold/internal/edge/position"
)

// A node that neither reads nor merges for longer than any wait for a silent node stops intake.
const mostStuck = patience + 10*time.Second

// Progress is how a node's workers are doing.
type Progress struct {
	Lag     time.Duration `json:"lag,omitempty"` // how far the slowest worker is behind the cuts
	Pace    pace.Report   `json:"pace,omitzero"`
	Busy    float64       `json:"busy,omitempty"` // the part of their time that they need
	Threads int           `json:"lanes"`          // how many workers the node's load calls for
	// Stalled is how long some worker has been at one step that should take moments.
	Stalled time.Duration `json:"stalled,omitempty"`
	Failed  []Failure     `json:"failed,omitempty"`
	// Stopping means that the node will stop within seconds.
	Stopping bool `json:"stopping,omitempty"`
}

// note tells the meter of one step of a worker's.
func (n *Node) note(did pace.Step) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.meter.Add(did)
}

// Behind reports whether some worker has more than a few log positions to read.
func (n *Node) Behind() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	last := n.view.Current().Seq()
	return slices.ContainsFunc(slices.Collect(maps.Values(n.workers)), func(w *worker) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.next+pace.FewPositions <= last
	})
}

// Progress returns the workers' state.
func (n *Node) Progress() Progress {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := Progress{Stopping: n.stopping.Load()}
	var cores float64
	var limit int64
	snap := n.view.Current()
	is := pace.Node{
		Snap: snap, Workers: len(n.workers), Cores: background.Cores(), Used: background.Used(),
		Window: n.cfg.Schedule.Window, Rate: n.cfg.Rate, Stuck: mostStuck,
	}
	if n.cfg.Lateness != nil {
		is.Lateness = n.cfg.Lateness()
	}
	for _, w := range n.workers {
		w.mu.Lock()
		is.Next, is.Share, is.Awaits = position.Tighter(is.Next, w.next), is.Share+w.assignment.Share(), is.Awaits || w.awaited.Load() > 0
		is.Fits, limit = position.Tighter(is.Fits, float64(w.ceiling.room)/w.assignment.Share()/is.Window.Seconds()), position.Tighter(limit, w.memoryLimit())
		if w.failure != nil {
			p.Failed = append(p.Failed, *w.failure)
		}
		w.mu.Unlock()
		p.Stalled = max(p.Stalled, w.working.stalled(), w.staging.stalled())
		cores += float64(w.load.Load()) / float64(n.cfg.Schedule.Window)
	}
	if first := snap.Position(is.Next); first != nil {
		p.Lag = time.Duration(snap.Last().Time - first.Since)
	}
	p.Pace, p.Busy = n.meter.Report(is, time.Now())
	p.Pace.Limit = position.Tighter(p.Pace.Limit, limit)
	background.Hurry(p.Pace.Strained || snap.Last() != nil && snap.Last().Limit > 0)
	measured := !slices.ContainsFunc(slices.Collect(maps.Values(n.workers)), func(w *worker) bool { return w.load.Load() == 0 })
	// A change of lanes costs a replay, so the band in which they stay is wide.
	if each := cores / float64(n.threads); measured && (each > 0.7 || each < 0.2) {
		n.threads = min(max(int(math.Ceil(cores/0.5)), 1), n.cfg.MostThreads)
	}
	p.Threads = n.threads
	return p
}
