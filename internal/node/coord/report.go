package coord

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/peer"
)

const (
	reportPath = "/coord/report"

	beatEvery     = 2 * time.Second
	surveyTimeout = time.Second
)

// hello asks a voter for its report, and tells it the asker's beat.
type hello struct {
	Name string
	Beat int64 // 0 while the asker is starting
}

// report is a voter's account of itself. It comes from outside etcd, so it is
// available without a quorum.
type report struct {
	Name      string
	ID        string
	Run       string // new at each start
	FirstBeat int64  // on its disk when this run began
	Beat      int64
	Seen      map[string]int64 // only if the asker is starting

	Epoch   int64
	Trust   trust
	Copied  bool     // its directory is a copy
	Checked bool     // it has compared its disk with every voter's memory
	Log     position // the end of its log when this run began
	Running bool     // its etcd has been started
	Leading bool     // proven, if the asker is starting
	Serving bool     // it has a leader, and a majority of the voters are members
	Digest  digest
	Gone    bool `json:"-"`
}

// survey is the reports of the voters that answered.
type survey []report

func (n *node) serveReport(ctx context.Context, h hello) (report, error) {
	s := n.disk.get()
	n.mu.Lock()
	n.self.Seen[h.Name] = max(n.self.Seen[h.Name], h.Beat)
	r, server := n.self, n.server
	r.Seen = nil
	if h.Beat == 0 {
		r.Seen = maps.Clone(n.self.Seen)
	}
	n.mu.Unlock()
	if r.Gone {
		return r, errors.New("the node is stopping")
	}
	r.ID = s.ID
	r.Beat = s.Beat
	r.Epoch = s.Epoch
	r.Trust = min(r.Trust, s.Trust)
	if server != nil {
		server.describe(&r, n.majority())
		r.Leading = r.Leading && (h.Beat != 0 || server.hasQuorum(ctx))
	}
	return r, nil
}

// ask gets one voter's report. Once this node has joined, a report that contradicts
// what it has relied on ends its membership.
func (n *node) ask(ctx context.Context, v Voter) (report, error) {
	h := hello{Name: n.Name}
	n.mu.Lock()
	epoch, last := n.epoch, n.watched[v.Name]
	n.mu.Unlock()
	if epoch != 0 {
		h.Beat = n.disk.get().Beat
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	r, err := peer.CallJSON[hello, report](ctx, n.Peer, n.addrOf(v), reportPath, h)
	if err == nil && r.Name != v.Name {
		err = fmt.Errorf("%s is node %q, not %q", v.Addr, r.Name, v.Name)
	}
	if err != nil || epoch == 0 || !r.Running {
		return r, err
	}
	switch {
	case r.Serving && r.Epoch != epoch:
		err = fmt.Errorf("%w: the group was founded anew", ErrRejoin)
	case r.Run != last.Run && r.ID == last.ID && r.FirstBeat < last.Beat:
		err = fmt.Errorf("%w: voter %s went back to an old disk, unnoticed by the others", ErrRejoin, v.Name)
	}
	if err != nil {
		n.cluster.end(err)
		return r, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.watched[v.Name] = r
	return r, nil
}

// addrOf makes a voter's calls to itself skip the network, whatever address it binds.
func (n *node) addrOf(v Voter) string {
	if own := n.Peer.Addr(); v.Name == n.Name && own != "" {
		return own
	}
	return v.Addr
}

func (n *node) survey(ctx context.Context) survey {
	s := make(survey, len(n.Voters))
	var asks sync.WaitGroup
	for i, v := range n.Voters {
		asks.Go(func() {
			if r, err := n.ask(ctx, v); err == nil {
				s[i] = r
			}
		})
	}
	asks.Wait()
	return slices.DeleteFunc(s, func(r report) bool { return r.Name == "" })
}

// checkDisk takes a new identity if a voter has seen this node further on than its
// disk is. It also learns what they have seen of the others.
func (n *node) checkDisk(s survey) error {
	var seen int64
	n.mu.Lock()
	for _, r := range s {
		seen = max(seen, r.Seen[n.Name])
		if n.index >= 0 {
			for name, beat := range r.Seen {
				n.self.Seen[name] = max(n.self.Seen[name], beat)
			}
		}
	}
	n.mu.Unlock()
	old := n.disk.get()
	if seen <= old.Beat {
		return nil
	}
	slog.Warn("the disk is empty or an old copy, so the node takes a new identity", "node", n.Name, "disk_beat", old.Beat, "group_beat", seen)
	return n.disk.update(func(s *state) {
		s.renew()
		s.Beat = seen + 1
		s.Trust = min(s.Trust, salvage)
	})
}

// beat proves to the voters that the disk moves on, and keeps an eye on them.
func (n *node) beat(ctx context.Context) {
	for failing := false; ctx.Err() == nil; clock.Sleep(ctx, beatEvery) {
		n.mu.Lock()
		seen, server := maps.Clone(n.self.Seen), n.server
		n.mu.Unlock()
		if server != nil {
			n.disk.reserve(server)
		}
		// Starting from the time keeps the beats rising even if everybody forgets them.
		err := n.disk.update(func(s *state) {
			s.Seen = seen
			if s.Beat == 0 {
				s.Beat = time.Now().Unix()
			}
			s.Beat++
		})
		if err != nil && !failing {
			slog.Error("the disk is failing or full", "err", err)
		}
		failing = err != nil
		if s := n.survey(ctx); n.index >= 0 {
			n.supervise(s)
		}
	}
}
