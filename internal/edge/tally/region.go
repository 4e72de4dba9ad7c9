package tally

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link/live"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const (
	reportPath = "/live/report"
	// answerWithin is how long the others' counts wait for a writer's.
	answerWithin = 1500 * time.Millisecond
	// clockSlack is how long after a tick's end it is asked for. Nodes differ by less on the region's time.
	clockSlack = 200 * time.Millisecond
)

// Config is what a node knows of its region.
type Config struct {
	Region  string
	Cluster *coord.Cluster
	Peer    *peer.Node
	// Outlives is how long a node may go on acknowledging spans after it has lost its lease.
	Outlives time.Duration
	// TurnsAway reports whether the node can take no spans, or has refused some since the last call. Only Run calls it.
	TurnsAway func() bool
	// BitsPerSecond is the link's rate.
	BitsPerSecond int64
}

// Region adds up the counts of a region's writers, for one of its nodes.
type Region struct {
	*Writer
	cfg     Config
	started time.Time

	mu   sync.Mutex
	seen map[string]time.Time // when each member last had a lease, by name

	sums   spareTable
	totals totals
}

// NewRegion returns one that answers its peers from w.
func NewRegion(w *Writer, cfg Config) *Region {
	peer.HandleBytes(cfg.Peer, reportPath, w.report)
	return &Region{Writer: w, cfg: cfg, started: time.Now(), seen: map[string]time.Time{}}
}

// Run follows the members and tidies the writer, until ctx ends.
func (r *Region) Run(ctx context.Context) {
	for ok := true; ok; ok = clock.Sleep(ctx, time.Second) {
		if r.cfg.TurnsAway() {
			r.noteRefusal()
		}
		r.tidy()
		r.mu.Lock()
		for _, m := range r.cfg.Cluster.Live() {
			r.seen[m.Name] = time.Now()
		}
		maps.DeleteFunc(r.seen, func(_ string, at time.Time) bool { return time.Since(at) > writerKeeps+2*r.cfg.Outlives })
		r.mu.Unlock()
	}
}

// writers returns the members that can be asked, and the names of the others that may have taken spans in a tick.
// A node that has been away for longer has taken none, so it leaves nothing unknown.
func (r *Region) writers(tick int64) (present []coord.Member, away []string) {
	since := time.Now().Add(-time.Duration(r.now()-live.StartOf(tick).UnixNano()) - r.cfg.Outlives)
	r.mu.Lock()
	lately := maps.Clone(r.seen)
	r.mu.Unlock()
	for _, m := range r.cfg.Cluster.Known() {
		lately[m.Name] = clock.Later(lately[m.Name], r.started)
	}
	present = r.cfg.Cluster.Live()
	for _, m := range present {
		delete(lately, m.Name)
	}
	for name, at := range lately {
		if at.After(since) {
			away = append(away, name)
		}
	}
	return present, away
}

// sum asks every writer for a tick that has ended.
func (r *Region) sum(ctx context.Context, tick int64) (*live.Table, live.Heading) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	type answer struct {
		name   string
		report []byte
	}
	present, away := r.writers(tick)
	answers := make(chan answer, len(present))
	for _, m := range present {
		go func() {
			b, _ := peer.CallBytes(ctx, r.cfg.Peer, m.Addr, reportPath, tick) // after any error the writer is silent
			answers <- answer{m.Name, b}
		}()
	}
	table, heading := r.sums.get(), live.Heading{Tick: tick, Silent: away}
	for range present {
		a := <-answers
		report, err := live.Decode(a.report)
		if err == nil {
			table.Merge(report)
			heading.Refused = heading.Refused || report.Refused
		}
		if err != nil || len(report.Silent) > 0 {
			heading.Silent = append(heading.Silent, a.name)
		}
	}
	slices.Sort(heading.Silent)
	return table, heading
}

// lastEnded returns the latest tick that may be asked for, or 0, and how long it is until the next.
func (r *Region) lastEnded() (tick int64, next time.Duration) {
	now := r.now()
	if now == 0 {
		return 0, time.Second
	}
	now -= int64(clockSlack)
	return live.TickOf(now) - 1, live.Tick - time.Duration(now%int64(live.Tick))
}
