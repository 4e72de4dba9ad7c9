package supply

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

const (
	// searchTime is how long a node may search its ring, and slack how much longer it may take to say so.
	searchTime, slack = 2 * time.Second, 500 * time.Millisecond
	// recallBytes is the most that one region gives of a recalled trace, before compression.
	recallBytes = 16 << 20
	// regionBytes bounds what all of a region's nodes give the shipper at once.
	regionBytes = 48 << 20
	// answers is how many recalls are under way at once. The lane has two more calls, for the rest.
	answers = 2
	maxGaps = 32
)

// Caller is a link.Lane.
type Caller interface {
	Call(name string, body []byte) ([]byte, error)
	Bulk(name string, body []byte) ([]byte, error)
}

// Ship sends the region's real traces, and answers recalls and searches, until ctx ends. It is
// for link.Config.Lane. Calls of it must not overlap.
func (n *Node) Ship(ctx context.Context, lane Caller) {
	var wg sync.WaitGroup
	wg.Go(func() { n.uploader.run(ctx, lane) })
	var answering errgroup.Group
	answering.SetLimit(answers)
	tasks := newTasks(n, lane)
	for ctx.Err() == nil {
		var asks exact.Asks
		wanted, err := call(lane, exact.RouteAsks, nil, &asks)
		for _, job := range asks.Jobs {
			wg.Go(func() { tasks.do(ctx, job) })
		}
		if err != nil {
			clock.Sleep(ctx, time.Second)
		} else if len(wanted) > 0 {
			answering.Go(func() error {
				found := n.find(ctx, wanted, lookup{TraceBytes: recallBytes})
				_, err := lane.Call(exact.RouteAnswer, exact.Pack(exact.Answer{Numbers: asks.Numbers, Gaps: found.gaps}, found.pieces))
				return err
			})
		}
	}
	_ = answering.Wait() // the center says so when an answer does not come
	wg.Wait()
}

func call(lane Caller, route string, body []byte, header any) ([]exact.Piece, error) {
	reply, err := lane.Call(route, body)
	if err != nil {
		return nil, err
	}
	return exact.Unpack(reply, header)
}

// reply is what one node said.
type reply[H any] struct {
	member coord.Member
	header H
	pieces []exact.Piece
	err    error
}

// gather calls every node of the region, and waits for at most searchTime and
// slack. request is given the node, and its share of regionBytes. If it returns nil, the node is not called, and counts as silent.
func gather[H any](ctx context.Context, n *Node, path string, request func(m coord.Member, bytes int) any) []reply[H] {
	return gatherWithin[H](ctx, searchTime+slack, n, path, request)
}

func gatherWithin[H any](ctx context.Context, limit time.Duration, n *Node, path string, request func(m coord.Member, bytes int) any) []reply[H] {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	members, live := n.cluster.Known(), n.cluster.Live()
	replies, done := make([]reply[H], len(members)), make(chan func(), len(members))
	calls := 0
	for i, m := range members {
		replies[i] = reply[H]{member: m, err: context.DeadlineExceeded}
		if !slices.ContainsFunc(live, func(l coord.Member) bool { return l.ID == m.ID }) {
			continue
		}
		req := request(m, regionBytes/len(live))
		if req == nil {
			continue
		}
		calls++
		go func() { // not waited for, since a call to this node itself may hang on its disk
			r := reply[H]{member: m}
			var body []byte
			if body, r.err = peer.CallBytes(ctx, n.peer, m.Addr, path, req); r.err == nil {
				r.pieces, r.err = exact.Unpack(body, &r.header)
			}
			done <- func() { replies[i] = r }
		}()
	}
	for ; calls > 0 && ctx.Err() == nil; calls-- {
		select {
		case set := <-done:
			set()
		case <-ctx.Done():
		}
	}
	return replies
}

// haul is what the region's rings have of some traces.
type haul struct {
	pieces []exact.Piece
	gaps   []exact.Gap // the first is the time before the rings' reach
	walked int
	late   bool // a node ran out of time
	silent []coord.Member
}

// note takes in how far back a node's ring reaches, and its gaps.
func (h *haul) note(node coord.Member, since int64, gaps []exact.Gap) {
	if reach := &h.gaps[0]; since > reach.To {
		reach.To, reach.Why = since, "recall reaches back to "+exact.Clock(since)
	}
	for _, l := range gaps {
		if l.Why = fmt.Sprintf("node %s %s (until %s)", node.Name, l.Why, exact.Clock(l.To)); !slices.Contains(h.gaps, l) {
			h.gaps = append(h.gaps, l)
		}
	}
}

// find searches every ring. The pieces that it finds get the kinds and marks of the wanted ones.
func (n *Node) find(ctx context.Context, wanted []exact.Piece, s lookup) (h haul) {
	tags := byTrace(wanted)
	for _, id := range slices.SortedFunc(maps.Keys(tags), func(a, b span.TraceID) int { return bytes.Compare(a[:], b[:]) }) {
		s.IDs = append(s.IDs, id[:]...)
		if kinds := tags[id].Kinds & exact.Exemplar; kinds != 0 {
			s.Follow = append(s.Follow, byte(kinds))
		}
	}
	s.Within = searchTime
	h.gaps = []exact.Gap{{}}
	taken := map[span.TraceID]int{}
	request := func(m coord.Member, bytes int) any {
		if s.Bytes = bytes; s.skip != nil && s.skip(m) {
			return nil
		}
		return s
	}
	for _, r := range gather[finding](ctx, n, findPath, request) {
		if r.err != nil {
			h.gaps, h.silent = append(h.gaps, n.roll.silent(r.member)), append(h.silent, r.member)
			if now := time.Now().UnixNano(); len(s.Follow) > 0 {
				h.gaps = append(h.gaps, exact.Gap{From: now, To: now + int64(exact.FollowFor), Why: "node " + r.member.Name + " was not told to pass on later spans"})
			}
			continue
		}
		h.walked += r.header.Walked
		h.late = h.late || r.header.Late
		h.note(r.member, r.header.Since, r.header.Gaps)
		for _, p := range n.withoutDropped(r.pieces) {
			if taken[p.Trace] += len(p.OTLP); taken[p.Trace] > s.TraceBytes {
				p.OTLP, p.Marks = nil, exact.Truncated
			}
			p.Kinds, p.Marks = tags[p.Trace].Kinds, p.Marks|tags[p.Trace].Marks
			h.pieces = append(h.pieces, p)
		}
	}
	h.gaps = fewer(append(h.gaps, n.roll.departed(h.gaps[0].To)...))
	return h
}

// byTrace returns every reason for which each trace is wanted. One that a region picks may also be another's.
func byTrace(wanted []exact.Piece) map[span.TraceID]exact.Piece {
	tags := map[span.TraceID]exact.Piece{}
	for _, w := range wanted {
		w.Kinds, w.Marks = w.Kinds|tags[w.Trace].Kinds, w.Marks|tags[w.Trace].Marks
		tags[w.Trace] = w
	}
	return tags
}

// fewer folds the gaps past maxGaps into one.
func fewer(gaps []exact.Gap) []exact.Gap {
	if len(gaps) <= maxGaps {
		return gaps
	}
	rest := exact.Gap{From: gaps[maxGaps-1].From, Why: "more nodes may lack requests"}
	for _, l := range gaps[maxGaps-1:] {
		rest.From = min(rest.From, l.From)
		rest.To = max(rest.To, l.To)
	}
	return append(gaps[:maxGaps-1], rest)
}
