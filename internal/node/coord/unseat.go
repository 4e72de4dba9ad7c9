package coord

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/peer"
)

// Raft keeps a leader for as long as its heartbeats arrive, however slow its commits are. So followers time
// commits, and elect another leader if they are a majority that finds those slow, while their own disks and
// their paths to each other are quick. If all voters are slow, the lead stays.

const (
	trialPath = "/coord/trial"

	trialEvery = 500 * time.Millisecond
	trialBytes = 2 << 10 // more than a packet
	// quickTrial is the limit of a round trip with two syncs. Voters that keep it commit well within slowCommit.
	quickTrial, slowCommit = 200 * time.Millisecond, 750 * time.Millisecond
	// A leader may make firstPatience slow commits in a row. That doubles with each one that is replaced, as another may do no better.
	firstPatience, mostPatience = 4, 256
	// forgiveAfter is the time without a slow commit after which patience is as at first.
	forgiveAfter = time.Minute
)

// trial asks a voter for its verdict on the leader.
type trial struct {
	Sync bool // the asker suspects the leader, and wants proof that this voter's disk is quick
	Load []byte
}

// verdict is a voter's answer to a trial.
type verdict struct {
	Name            string
	Term, Committed uint64
	Slow            bool // the latest commit that it timed
	Suspects        bool // one of its node's own transactions has been slow
	Load            []byte
}

func (n *node) serveTrial(_ context.Context, t trial) (verdict, error) {
	s := n.running()
	if s == nil || t.Sync && n.disk.slow() {
		return verdict{}, errors.New("this voter could not lead")
	}
	if t.Sync {
		if err := n.disk.update(func(*state) {}); err != nil {
			return verdict{}, err
		}
	}
	etcd := s.etcd.Server
	return verdict{n.Name, etcd.Term(), etcd.CommittedIndex(), s.slowIn.Load() == etcd.Term(), n.suspects(), t.Load}, nil
}

// suspectLeader has commits timed for a while.
func (n *node) suspectLeader() { n.suspected.Store(new(time.Now())) }

func (n *node) suspects() bool {
	at := n.suspected.Load()
	return at != nil && time.Since(*at) < callTimeout
}

// tryVoters returns the verdicts that come in time, and whether the leader's is late.
func (n *node) tryVoters(ctx context.Context, s *server, withSync bool) (verdicts []verdict, leaderLate bool) {
	ctx, cancel := context.WithTimeout(ctx, quickTrial)
	defer cancel()
	leader := s.etcd.Server.Cluster().Member(s.etcd.Server.Leader())
	var mu sync.Mutex
	var trials sync.WaitGroup
	for _, v := range n.list().Voters {
		trials.Go(func() {
			leads := leader != nil && v.is(leader)
			answer, err := peer.CallJSON[trial, verdict](ctx, n.Peer, n.addrOf(v), trialPath, trial{withSync && !leads, make([]byte, trialBytes)})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				verdicts = append(verdicts, answer)
			} else if leads {
				leaderLate = ctx.Err() != nil // raft itself sees to one that is dead
			}
		})
	}
	trials.Wait()
	return verdicts, leaderLate
}

// commitsSlowly times an entry of the log that changes nothing. A member that is behind in applying its log cannot tell.
func (s *server) commitsSlowly(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, slowCommit)
	defer cancel()
	etcd := s.etcd.Server
	committed := etcd.CommittedIndex()
	_, err := etcd.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(trialPath)})
	return err != nil && ctx.Err() != nil && etcd.AppliedIndex() >= committed
}

// grievance is what one follower holds against the leader.
type grievance struct {
	term           uint64
	slow, patience int // commits in a row
	last           time.Time
}

// note counts one commit of a term, and reports whether patience is out.
func (g *grievance) note(term uint64, slow bool, now time.Time) bool {
	if term != g.term {
		if g.slow >= g.patience-1 { // the follower that called the election may have been one ahead
			g.patience = min(2*g.patience, mostPatience)
		}
		g.term, g.slow = term, 0
	}
	if now.Sub(g.last) > forgiveAfter {
		g.patience = firstPatience
	}
	if !slow {
		g.slow = 0
		return false
	}
	g.slow, g.last = g.slow+1, now
	return g.slow >= g.patience
}

// challenger returns the voter that should call an election, or "" unless a majority finds the leader of that term slow.
// It is the one with the longest log, as the others would not vote for another.
func challenger(verdicts []verdict, term uint64, majority int) string {
	verdicts = slices.DeleteFunc(verdicts, func(v verdict) bool { return !v.Slow || v.Term != term })
	if len(verdicts) < majority {
		return ""
	}
	return slices.MaxFunc(verdicts, func(a, b verdict) int {
		return cmp.Or(cmp.Compare(a.Committed, b.Committed), cmp.Compare(a.Name, b.Name))
	}).Name
}

// unseatIfSlow watches the leader while this member follows, until ctx ends. It writes to the log only on suspicion.
func (n *node) unseatIfSlow(ctx context.Context, s *server) {
	etcd := s.etcd.Server
	var g grievance
	for began := time.Now(); clock.Sleep(ctx, trialEvery-time.Since(began)); {
		began = time.Now()
		if r := n.report(); !r.Serving || r.Leading || n.disk.slow() { // a slow disk gets no more work
			s.slowIn.Store(0)
			continue
		}
		term, suspect := etcd.Term(), g.slow > 0
		if !suspect {
			verdicts, late := n.tryVoters(ctx, s, false)
			suspect = late || slices.ContainsFunc(verdicts, func(v verdict) bool { return v.Suspects || v.Slow })
		}
		slow := suspect && s.commitsSlowly(ctx)
		if slow {
			s.slowIn.Store(term)
		} else {
			s.slowIn.Store(0)
		}
		if !g.note(term, slow, time.Now()) {
			continue
		}
		verdicts, _ := n.tryVoters(ctx, s, true)
		// One more commit is timed, as a stall of all disks may just have ended.
		if challenger(verdicts, term, n.list().majority()) == n.Name && s.commitsSlowly(ctx) && etcd.Term() == term {
			slog.Warn("etcd's leader is slow to commit while most voters are quick, so this one calls an election")
			// It is what a leader sends to hand over the lead. If it fails, the next round tries again.
			_ = etcd.Process(ctx, &raftpb.Message{Type: new(raftpb.MsgTimeoutNow), From: new(etcd.Lead()), To: new(uint64(etcd.MemberID())), Term: &term})
		}
	}
}
