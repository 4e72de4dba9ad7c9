package leader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/pace"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const (
	reportPath    = "/leader/report"
	reportTimeout = 400 * time.Millisecond
	// A node that holds its lease loses its partitions if for this long it has not answered, or has not heard of the last mostUnheard log positions.
	unreachableAfter, mostUnheard = 8 * time.Second, 5
	// A node that keeps a seal failing gets no partitions for this long.
	excludeFor = 5 * time.Minute
	// So does one whose shard has been at one step for this long, which is more than a shard waits for any other node.
	stalledAfter = 40 * time.Second
	// noLimit is more than any disk has, and can still be multiplied.
	noLimit = 1 << 50
)

// Report is what each node tells the leader for every cut.
type Report struct {
	shard.Progress
	Testimony
	Heard       uint64        `json:"heard"` // the last cut that it knows of
	Cores       int           `json:"cores"`
	CPU         float64       `json:"cpu,omitempty"`   // the part of its cores that it used over the last window
	Refused     int64         `json:"refused"`         // requests pushed back since it started
	Unpublished int64         `json:"uncut"`           // the latest of those, which may be in no cut
	Cause       string        `json:"cause,omitempty"` // of the last, unless that was its memory or its disk
	Load        position.Load `json:"load,omitzero"`
	Tail        time.Duration `json:"tail,omitempty"` // see position.Position
	Room        int64         `json:"room"`           // the bytes that its disk takes before it pushes back
	Disk        int64         `json:"disk"`           // those, and the bytes that it holds
	Taken       int64         `json:"taken"`          // spans and profiles since it started, but for known resends
	Surcharge   int64         `json:"surcharge"`      // since it started; see position.Position
	// Center is the center's clock, if the node has just heard it.
	Center int64 `json:"center,omitempty"`
	// CenterSilent is how long ago that was.
	CenterSilent time.Duration `json:"center_silent,omitempty"`
	// BadPaths are the sessions that it cannot exchange data with.
	BadPaths []string `json:"bad_paths,omitempty"`
}

// Poll is what the leader says as it asks for a report.
type Poll struct {
	// Patience is the least that the last reports had. See Testimony.
	Patience time.Duration `json:"patience,omitempty"`
}

// ServeReports answers the leader, wherever it runs, with report.
func ServeReports(n *peer.Node, report func(Poll) Report) {
	peer.HandleJSON(n, reportPath, func(_ context.Context, p Poll) (Report, error) { return report(p), nil })
}

// roster is the leader's knowledge of the live nodes.
type roster struct {
	cluster *coord.Cluster
	peer    *peer.Node

	mu      sync.Mutex
	nodes   map[string]*node       // by session
	starts  map[string][]time.Time // by name: when its latest sessions were first seen
	refused int64                  // requests, in this term
	cause   string                 // of the last of those
	taken   intake                 // likewise
	// patience is for the next Poll. Only poll uses it.
	patience time.Duration
	// sure is when any node last had an append that senders would have waited for, or else when the first poll was.
	sure time.Time
}

type node struct {
	coord.Member
	report   Report
	asked    time.Time // for that report
	since    time.Time // when it last answered, or was first seen
	inTouch  time.Time // when it last knew of the latest log positions, or was first seen
	answered bool      // ever
	stalls   int       // reports in a row that were past stalledAfter
	excluded time.Time
	blamed   time.Time // since when it is to be set apart, if it is
}

// census sums up the nodes' reports. Clocks and ages are as of one moment.
type census struct {
	voted       []Testimony       // of the voters that answered
	center      int64             // its clock, or 0
	centerHeard time.Time         // it has answered since then, if its clock is known
	stored      []Uptime          // of all nodes
	kept        []position.Period // likewise
	unanswered  time.Duration     // for how long senders have been giving up, with no node quick enough for them
	paces       []pace.Report     // of the nodes that have partitions
	lag         time.Duration     // the longest
	tail        time.Duration     // likewise
	load        position.Load     // the highest
	room        int64             // the least
	lack        int64             // the most room that a node lacks, of a third of its disk
	disk        int64             // the median
	refused     int64             // in this term
	taken       intake            // likewise
	cause       string            // of the last refusal
	usable      []string          // the sessions that may keep their partitions
	silent      int               // how many live nodes have long not answered
	quarantined bool              // the leader itself is set apart
	workers     []worker
	failed      []shard.Failure

	spared map[string]time.Duration // by session: the lag of each spared node that is not among the workers
}

// poll asks every live node for its report, and sums them up as of a moment just past, at which last was the latest cut.
func (r *roster) poll(ctx context.Context, at time.Time, last uint64) census {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	c := census{spared: map[string]time.Duration{}, room: noLimit}
	question := Poll{Patience: r.patience}
	r.patience = 0
	var wg sync.WaitGroup
	nodes := r.refresh()
	for _, n := range nodes {
		wg.Go(func() {
			asked := time.Now()
			report, err := peer.CallJSON[Poll, Report](ctx, r.peer, n.Addr, reportPath, question)
			if err != nil {
				return
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			if n.Voter {
				c.voted = append(c.voted, Testimony{Clock: report.Clock - int64(time.Since(at)), Steady: report.Steady})
			}
			if report.Center != 0 {
				c.center, c.centerHeard = report.Center-int64(time.Since(at)), asked.Add(-report.CenterSilent)
			}
			r.patience = shorter(r.patience, report.Patience)
			before := r.refused
			if n.answered {
				r.refused += max(report.Refused-n.report.Refused, 0)
				r.taken.items += max(report.Taken-n.report.Taken, 0)
				r.taken.surcharge += max(report.Surcharge-n.report.Surcharge, 0)
			} else { // another leader has counted the rest
				r.refused += report.Unpublished
			}
			if r.refused > before {
				r.cause = report.Cause
			}
			if n.stalls++; report.Stalled < stalledAfter {
				n.stalls = 0
			}
			n.report, n.asked, n.since, n.answered = report, asked, time.Now(), true
			if report.Heard+mostUnheard >= last { // its shards would else wait for a cut, and report no lag
				n.inTouch = n.since
			}
		})
	}
	wg.Wait()
	if question.Patience == 0 && r.patience > 0 { // slow disks also put off the next poll, and until then slow probes would count
		for _, n := range nodes {
			wg.Go(func() {
				_, _ = peer.CallJSON[Poll, Report](ctx, r.peer, n.Addr, reportPath, Poll{Patience: r.patience})
			})
		}
		wg.Wait()
	}
	r.excludeStalled()
	c.quarantined = r.quarantine()
	if c.workers = r.workers(); len(c.workers) == 0 {
		r.endExclusions()
		c.workers = r.workers()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var disks []int64
	c.unanswered = r.unanswered(at)
	for session, n := range r.nodes { // an overloaded node may miss a round, so its last report counts
		// It was made between question and answer, which a stall can put far apart. Only what holds either way is evidence.
		for _, s := range n.report.Stored {
			c.stored = append(c.stored, Uptime{s.First + at.Sub(n.since), s.Last + at.Sub(n.asked)})
		}
		c.kept, c.tail = append(c.kept, n.report.Kept...), max(c.tail, n.report.Tail)
		if time.Since(n.since) >= unreachableAfter {
			c.silent++
		}
		if n.usable() {
			if n.report.Load.Percent > c.load.Percent || c.load.Node == "" {
				c.load = n.report.Load
			}
			if n.answered {
				c.room = min(c.room, n.report.Room)
				disks = append(disks, n.report.Disk)
			}
			if n.report.Disk > 0 { // or else other programs have filled it, and nothing that is freed would help
				c.lack = max(c.lack, n.report.Disk/3-n.report.Room)
			}
			c.failed = append(c.failed, n.report.Failed...)
			if n.Spared == "" || slices.ContainsFunc(c.workers, func(w worker) bool { return w.session == session }) {
				c.lag, c.usable = max(c.lag, n.report.Lag), append(c.usable, session)
				if n.report.Pace != (pace.Report{}) {
					c.paces = append(c.paces, n.report.Pace.Of(n.Name))
				}
			} else {
				c.spared[session] = n.report.Lag
			}
		}
	}
	if slices.Sort(disks); len(disks) > 0 {
		c.disk = disks[len(disks)/2]
	}
	c.refused, c.taken, c.cause = r.refused, r.taken, r.cause
	return c
}

// refresh brings the roster in line with the leases.
func (r *roster) refresh() (list []*node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.nodes
	r.nodes = map[string]*node{}
	for _, m := range r.cluster.Live() {
		n := old[m.Session]
		if n == nil {
			n = &node{since: time.Now(), inTouch: time.Now()}
			r.starts[m.Name] = append(r.starts[m.Name], n.since)
		}
		for starts := r.starts; len(starts[m.Name]) > 1 && time.Since(starts[m.Name][1]) > excludeFor; {
			starts[m.Name] = starts[m.Name][1:]
		}
		n.Member, r.nodes[m.Session] = m, n
		list = append(list, n)
	}
	return list
}

// owner returns the member whose session it is, if that may keep its partitions.
func (r *roster) owner(session string) (coord.Member, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.nodes[session]
	if n == nil || !n.usable() {
		return coord.Member{}, false
	}
	return n.Member, true
}

func (n *node) usable() bool {
	return time.Since(n.inTouch) < unreachableAfter && time.Since(n.excluded) > excludeFor && !n.quarantined()
}

func (n *node) quarantined() bool {
	return !n.blamed.IsZero() && time.Since(n.blamed) >= quarantineAfter
}

// quarantine takes their work from the nodes that the bad paths have in common, and reports whether the leader is one.
func (r *roster) quarantine() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	self, bad := r.cluster.Self().Session, map[string][]string{}
	for session, n := range r.nodes {
		if n.answered {
			bad[session] = n.report.BadPaths
		}
	}
	blamed := toQuarantine(slices.Collect(maps.Keys(r.nodes)), bad, self)
	for session, n := range r.nodes {
		if !slices.Contains(blamed, session) {
			n.blamed = time.Time{}
		} else if n.blamed.IsZero() {
			n.blamed = time.Now()
			slog.Warn("A node has bad paths to others, and will get no work while that lasts", "node", n.Name)
		}
	}
	return r.nodes[self] != nil && r.nodes[self].quarantined()
}

// workers returns the nodes that can take new work, by name. Nodes that are spared or have other duties
// are among them only if all others are draining, and draining ones only if there are no others.
func (r *roster) workers() []worker {
	r.mu.Lock()
	defer r.mu.Unlock()
	var ready, spared, draining []worker
	for _, m := range r.cluster.Live() {
		n := r.nodes[m.Session]
		if n == nil || !n.answered || !n.usable() {
			continue
		}
		if w := (worker{m.Name, m.Session, m.Addr, n.report.Cores, max(n.report.Threads, 1), n.report.Busy, max(len(r.starts[m.Name])-1, 0), n.report.Pace.Lag, n.report.Stopping}); m.Draining {
			draining = append(draining, w)
		} else if m.Spared != "" || r.hasOtherDuties(m) {
			spared = append(spared, w)
		} else {
			ready = append(ready, w)
		}
	}
	switch {
	case len(ready) > 0:
		return ready
	case len(spared) > 0:
		return spared
	}
	return draining
}

// hasOtherDuties reports whether a node is a voter or the leader of a large region. Either can take all of a small machine.
// Its shard or its slot would then be the last to finish, and the whole region would wait for it.
func (r *roster) hasOtherDuties(m coord.Member) bool {
	return m.Dedicated || m.Name == r.cluster.Self().Name && r.cluster.Size() > coord.LargeGroup
}

// excludeStalled excludes the nodes that answer, but whose work is stuck, as on a hung disk.
func (r *roster) excludeStalled() {
	var stalled []coord.Member
	r.mu.Lock()
	for _, n := range r.nodes {
		if n.usable() && n.stalls > 3 { // one that was only paused gets further at once
			stalled = append(stalled, n.Member)
		}
	}
	r.mu.Unlock()
	for _, m := range stalled {
		r.exclude(m, errors.New("its shard is stuck"))
	}
}

// exclude takes a session's partitions away, for as long as others can have them.
func (r *roster) exclude(m coord.Member, why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := r.nodes[m.Session]; n != nil {
		slog.Warn("Taking a node's partitions away, if others can have them", "node", m.Name, "for", excludeFor, "error", why)
		n.excluded = time.Now()
	}
}

// endExclusions ends all exclusions.
func (r *roster) endExclusions() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range r.nodes {
		n.excluded, n.blamed = time.Time{}, time.Time{}
	}
}

// unanswered returns the census's figure of that name. The caller holds r.mu.
func (r *roster) unanswered(at time.Time) (longest time.Duration) {
	r.sure = cmp.Or(r.sure, at)
	for _, n := range r.nodes {
		if n.report.Sure > 0 {
			r.sure = clock.Later(r.sure, n.since.Add(-n.report.Sure))
		}
		if len(n.report.Kept) > 0 { // it has restarted, and cannot say whom it answered before
			r.sure = at
		}
		if n.report.Unanswered > 0 && at.Sub(n.since) < unreachableAfter {
			longest = max(longest, at.Sub(n.since)+n.report.Unanswered)
		}
	}
	return max(min(longest, at.Sub(r.sure)), 0)
}

// intake adds up the nodes' Taken and Surcharge.
type intake struct{ items, surcharge int64 }
