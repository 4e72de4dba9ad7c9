package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const (
	pollWait  = 250 * time.Millisecond // for the nodes' answers; later ones count in the next Poll
	silentFor = 2 * time.Second        // a node that has not answered for this long is away
	// maxPollGap is below silentFor, or one slow read of etcd would have every writer fenced.
	maxPollGap = 1500 * time.Millisecond
)

// Repairer watches over a region's segments. Only the leader runs one. It keeps
// nothing that a successor needs, and its writes are fenced, so an old Repairer
// that still runs does no harm. Its methods are safe for concurrent use, but
// Poll must not overlap itself.
type Repairer struct {
	*env
	fence coord.Cond

	mu sync.Mutex
	// clock counts the time spent polling. It nearly stands still while etcd
	// is down or this process is paused, when others' silence means nothing.
	clock    time.Duration
	polled   time.Time // when the last Poll that read etcd began
	round    uint64    // counts Polls
	nodes    map[string]*watched
	segments map[ID]*tracked
	repairs  int // under way
	// inherited has the segments with doubted copies that this Repairer has seen listed, each with the length up to which a copy has nothing new.
	inherited   map[ID]int64
	spent       map[ID]record // see givenup.go
	unread      func(ID) (from, since int64)
	horizon     int64
	provisional bool
	former      Register
	heardAll    bool
	registering bool
}

// watched is a member, or was one.
type watched struct {
	coord.Member
	known  time.Duration // when it was last a member
	heard  time.Duration // when it last answered, or was first asked
	asking bool

	status
	round   uint64    // of the question that status answers; 0 before the first
	asked   time.Time // when that round began
	arrived uint64    // the round in which the answer came
}

// tracked is a registered segment.
type tracked struct {
	record
	id       ID
	round    uint64 // in which it was first listed
	length   int64
	covers   time.Time
	tended   time.Duration // when it last had a writer
	readable time.Duration // when it last could be read
	busy     bool          // being closed or repaired
	retry    time.Duration // when that may be tried again
	warned   bool
}

// Repairer returns a Repairer whose writes to etcd are conditioned on fence. It
// works only while it is polled and n runs, so it needs no stopping.
func (n *Node) Repairer(fence coord.Cond) *Repairer {
	return &Repairer{env: n.env, fence: fence, nodes: map[string]*watched{}, segments: map[ID]*tracked{}, inherited: map[ID]int64{},
		unread: func(ID) (_, _ int64) { return 0, 0 }}
}

// Poll returns every registered segment that may hold data, by writer and then
// Seq. Call it about once a second. It takes one read of etcd and at most 250 ms
// more, whoever is down. It also starts what closing, repair and deletion are
// due, and a later Poll shows their results.
func (k *Repairer) Poll(ctx context.Context) ([]State, error) {
	began := time.Now()
	list, cancel := context.WithTimeout(ctx, replyTimeout/2)
	defer cancel()
	k.mu.Lock()
	k.round++
	k.mu.Unlock()
	entries, err := k.cluster.List(list, keyPrefix)
	if err == nil {
		err = k.track(began, entries)
	}
	if err != nil {
		return nil, fmt.Errorf("list segments: %w", err)
	}
	if !sleep(ctx, pollWait, k.askAll(began)) {
		return nil, ctx.Err()
	}

	k.mu.Lock()
	defer k.mu.Unlock()
	states := k.recover()
	for _, t := range k.segments {
		s := k.assess(t, began)
		if s.Length > 0 || s.Lost || s.Closing || !s.Current {
			states = append(states, s)
		}
		k.tend(t)
	}
	slices.SortFunc(states, func(a, b State) int {
		return cmp.Or(strings.Compare(a.Writer, b.Writer), cmp.Compare(a.Seq, b.Seq))
	})
	return states, nil
}

// track brings the Repairer's segments in line with etcd's.
func (k *Repairer) track(began time.Time, entries []coord.Entry) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	segments, spent := make(map[ID]*tracked, len(entries)), map[ID]record{}
	for _, e := range entries {
		id := ID(strings.TrimPrefix(e.Key, keyPrefix))
		if r, ok := k.spent[id]; ok && r.rev == e.Rev {
			spent[id] = r
			continue
		}
		t := k.segments[id]
		if t == nil {
			// It was not registered, so held nothing, when the last Poll began.
			t = &tracked{id: id, round: k.round, tended: k.clock, readable: k.clock, covers: k.polled}
		}
		if t.rev != e.Rev {
			r, err := parseRecord(e)
			if err != nil {
				return err
			}
			t.record = r
		}
		if t.Spent {
			spent[id], k.inherited[id] = t.record, t.Length
		} else if segments[id] = t; !k.OfThisEpoch(id) {
			k.inherit(t)
		}
	}
	if !k.polled.IsZero() {
		k.clock += min(began.Sub(k.polled), maxPollGap)
	}
	k.segments, k.spent, k.polled = segments, spent, began
	return nil
}

// askAll asks every member for its status, unless it still owes one. The result
// is closed when those that were not silent have answered or failed.
func (k *Repairer) askAll(began time.Time) <-chan struct{} {
	members := append(slices.Clone(k.cluster.Known()), k.cluster.Live()...)
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, m := range members {
		n := k.node(m.ID)
		n.Member, n.known = m, k.clock
	}
	done, owed := make(chan struct{}), 0
	for _, n := range k.nodes {
		if n.asking || n.known != k.clock || n.Addr == "" {
			continue
		}
		req, addr, round := k.question(n), n.Addr, k.round
		n.asking = true
		awaited := !k.silent(n)
		if awaited {
			owed++
		}
		k.spawn(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, silentFor)
			defer cancel()
			s, err := peer.CallJSON[statusRequest, status](ctx, k.peers, addr, statusPath, req)
			k.mu.Lock()
			defer k.mu.Unlock()
			n.asking = false
			if err == nil {
				n.status, n.round, n.asked, n.arrived, n.heard = s, round, began, k.round, k.clock
			}
			if awaited {
				if owed--; owed == 0 {
					close(done)
				}
			}
		})
	}
	if owed == 0 {
		close(done)
	}
	return done
}

// node returns what is known of a member, or of an identity in a record.
func (k *Repairer) node(id string) *watched {
	n := k.nodes[id]
	if n == nil {
		n = &watched{Member: coord.Member{ID: id}, known: k.clock, heard: k.clock}
		k.nodes[id] = n
	}
	return n
}

// question names the copies that n had before etcd was last read, and that
// etcd does not list. A copy is made only after its segment is registered.
// Some are judged by their lengths, so n must have given those lately, and they must be final.
func (k *Repairer) question(n *watched) statusRequest {
	req := statusRequest{Holder: n.ID}
	for id, c := range n.Copies {
		switch _, doubted := n.Doubted[id]; {
		case k.silent(n) || k.spent[id].Spent && !c.Final:
		case n.arrived >= k.round || k.segments[id] != nil || k.recoverable(n, id) || k.unjudged(n, id):
		case !doubted || k.hasRead(n, id) && (n.Resumed[id] == 0 || k.inherited[id] > 0):
			req.Dropped = append(req.Dropped, id)
		case !k.provisional: // etcd may have lost its record, so its spans may be in no model
			req.Unlisted = append(req.Unlisted, id)
		}
	}
	return req
}

func (k *Repairer) silent(n *watched) bool { return k.clock-n.heard >= silentFor }

// reachable reports whether n has answered lately, and since t was listed.
func (k *Repairer) reachable(n *watched, t *tracked) bool { return n.round >= t.round && !k.silent(n) }

// gone reports whether a holder of t has been removed or replaced, or given up
// by the operator.
func (k *Repairer) gone(n *watched, t *tracked) bool {
	return k.clock-n.known >= k.opts.Patience || t.Abandoned && k.silent(n)
}

// assess updates t from the latest answers.
func (k *Repairer) assess(t *tracked, began time.Time) State {
	writer := k.node(t.Node)
	acked, writing := writer.Writing[t.id]
	if writing = writing && k.reachable(writer, t); writing {
		t.length, t.covers = max(t.length, acked), clock.Later(t.covers, writer.asked)
	}
	synced, bound := t.Length, t.Length
	if !t.Closed {
		synced, bound = k.bounds(t)
	}
	if t.Lost { // what is left counts, under this Repairer as under the next
		t.length = t.Length
	}
	if t.length = max(t.length, synced); t.length >= bound {
		t.covers = began
	}
	s := State{
		ID: t.id, Writer: t.Writer, Seq: t.Seq, Length: t.length, Closed: t.Closed,
		Current: t.covers.Equal(began), Covers: t.covers, Lost: t.Lost, Since: t.Since, Counted: t.Counted, Dropped: t.Dropped,
	}
	_, s.Inherited = k.inherited[t.id]
	s.Holders, s.Readable = k.rank(t)
	s.Holed = t.Lost && slices.ContainsFunc(t.Holders, func(id string) bool { return k.node(id).Copies[t.id].Holed })
	if writing && !t.Fenced && !t.Closed {
		// The holders may have answered just before they synced what the writer reports.
		t.tended, s.Readable = k.clock, s.Length
	}
	if s.Readable == s.Length {
		t.readable = k.clock
	}
	s.Closing = !t.Closed && k.orphaned(t)
	s.Stuck = !t.Closed && k.clock-t.tended >= k.opts.Patience
	s.Away = t.Ruined || k.clock-t.readable >= k.opts.Patience
	return s
}

// bounds returns how much of an open segment is known to be synced on a quorum,
// and the most that can have been acknowledged before this round.
func (k *Repairer) bounds(t *tracked) (synced, bound int64) {
	if k.waits(t) {
		return 0, unbounded
	}
	var intact []int64
	answers := map[string]copyState{}
	for _, id := range t.Holders {
		n := k.node(id)
		intact = append(intact, n.Copies[t.id].Intact)
		if n.round == k.round {
			answers[id] = n.Copies[t.id]
		}
	}
	if t.Since != 0 { // its holders may not be all that it had
		return largest(intact, t.quorum()), unbounded
	}
	return largest(intact, t.quorum()), t.ackedAtMost(answers)
}

// rank orders t's holders for a reader, and returns how much the best one has.
func (k *Repairer) rank(t *tracked) (holders []string, readable int64) {
	has := func(id string) int64 {
		if n := k.node(id); k.reachable(n, t) {
			return min(n.Copies[t.id].Intact, t.length)
		}
		return -1
	}
	holders = slices.Clone(t.Holders)
	slices.SortStableFunc(holders, func(a, b string) int {
		return cmp.Or(cmp.Compare(has(b), has(a)), cmp.Compare(k.node(b).round, k.node(a).round))
	})
	return holders, max(0, has(holders[0]))
}

// Drop forgets closed segments, all of whose data is committed elsewhere or
// lost. Holders delete their copies within two Polls. Dropping again is harmless.
func (k *Repairer) Drop(ctx context.Context, ids ...ID) error {
	var pieces [][]coord.Op
	k.mu.Lock()
	for _, id := range ids {
		t := k.segments[id]
		if t != nil && !t.Closed {
			k.mu.Unlock()
			return fmt.Errorf("drop segment %s: it is not closed", id)
		}
		if t != nil {
			pieces = append(pieces, k.dropping(t))
		}
	}
	k.mu.Unlock()
	if ok, err := coord.Split(ctx, k.cluster, []coord.Cond{k.fence}, pieces); !ok {
		return fmt.Errorf("drop segments: %w", cmp.Or(err, errChanged))
	}
	return nil
}

// Abandon stops waiting for the holders of a segment that is Stuck or Away.
// Within a few Polls it is closed with what the others have, and is Lost unless
// that is provably all.
func (k *Repairer) Abandon(ctx context.Context, id ID) error {
	var err error
	for range maxAttempts {
		var r record
		if r, err = getRecord(ctx, k.cluster, id); err == nil {
			r.Abandoned = true
			err = r.put(ctx, k.cluster, k.fence)
		}
		if !errors.Is(err, errChanged) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("abandon segment %s: %w", id, err)
	}
	return nil
}
