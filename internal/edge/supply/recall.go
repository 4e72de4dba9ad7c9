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
	answers   = 2
	maxLapses = 32
)

// Caller is a link.Lane.
type Caller interface {
	Call(name string, body []byte) ([]byte, error)
	Bulk(name string, body []byte) ([]byte, error)
}

// Ship sends the region's real traces, and answers recalls, until ctx ends. It is
// for link.Config.Lane. Calls of it must not overlap.
func (n *Node) Ship(ctx context.Context, lane Caller) {
	var wg sync.WaitGroup
	wg.Go(func() { n.courier.run(ctx, lane) })
	var answering errgroup.Group
	answering.SetLimit(answers)
	for ctx.Err() == nil {
		var asks exact.Asks
		wanted, err := call(lane, exact.RouteAsks, nil, &asks)
		if err != nil {
			clock.Sleep(ctx, time.Second)
		} else if len(wanted) > 0 {
			answering.Go(func() error {
				found := n.find(ctx, wanted, search{TraceBytes: recallBytes})
				_, err := lane.Call(exact.RouteAnswer, exact.Pack(exact.Answer{Numbers: asks.Numbers, Lapses: found.lapses}, found.pieces))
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
// slack. request is given the node, and its share of regionBytes.
func gather[H any](ctx context.Context, n *Node, path string, request func(m coord.Member, bytes int) any) []reply[H] {
	ctx, cancel := context.WithTimeout(ctx, searchTime+slack)
	defer cancel()
	members, live := n.cluster.Known(), n.cluster.Live()
	replies, done := make([]reply[H], len(members)), make(chan func(), len(members))
	calls := 0
	for i, m := range members {
		replies[i] = reply[H]{member: m, err: context.DeadlineExceeded}
		if !slices.ContainsFunc(live, func(l coord.Member) bool { return l.ID == m.ID }) {
			continue
		}
		calls++
		req := request(m, regionBytes/len(live))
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
	lapses []exact.Lapse // the first is the time before the rings' reach
	walked int
}

// find searches every ring. The pieces that it finds get the kinds and marks of the wanted ones.
func (n *Node) find(ctx context.Context, wanted []exact.Piece, s search) (h haul) {
	tags := byTrace(wanted)
	for _, id := range slices.SortedFunc(maps.Keys(tags), func(a, b span.TraceID) int { return bytes.Compare(a[:], b[:]) }) {
		s.IDs = append(s.IDs, id[:]...)
		if kinds := tags[id].Kinds & exact.Exemplar; kinds != 0 {
			s.Follow = append(s.Follow, byte(kinds))
		}
	}
	s.Within = searchTime
	h.lapses = []exact.Lapse{{}}
	taken := map[span.TraceID]int{}
	for _, r := range gather[finding](ctx, n, findPath, func(_ coord.Member, bytes int) any { s.Bytes = bytes; return s }) {
		if r.err != nil {
			h.lapses = append(h.lapses, n.roll.silent(r.member))
			if now := time.Now().UnixNano(); len(s.Follow) > 0 {
				h.lapses = append(h.lapses, exact.Lapse{From: now, To: now + int64(exact.FollowFor), Why: "node " + r.member.Name + " was not told to pass on later spans"})
			}
			continue
		}
		h.walked += r.header.Walked
		if reach := &h.lapses[0]; r.header.Since > reach.To {
			reach.To = r.header.Since
			reach.Why = fmt.Sprintf("recall reaches back to %s", exact.Clock(reach.To))
		}
		for _, l := range r.header.Lapses {
			l.Why = fmt.Sprintf("node %s %s (until %s)", r.member.Name, l.Why, exact.Clock(l.To))
			h.lapses = append(h.lapses, l)
		}
		for _, p := range n.withoutDropped(r.pieces) {
			if taken[p.Trace] += len(p.OTLP); taken[p.Trace] > s.TraceBytes {
				p.OTLP, p.Marks = nil, exact.Cut
			}
			p.Kinds, p.Marks = tags[p.Trace].Kinds, p.Marks|tags[p.Trace].Marks
			h.pieces = append(h.pieces, p)
		}
	}
	h.lapses = fewer(append(h.lapses, n.roll.departed(h.lapses[0].To)...))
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

// fewer folds the lapses past maxLapses into one.
func fewer(lapses []exact.Lapse) []exact.Lapse {
	if len(lapses) <= maxLapses {
		return lapses
	}
	rest := exact.Lapse{From: lapses[maxLapses-1].From, Why: "more nodes may lack requests"}
	for _, l := range lapses[maxLapses-1:] {
		rest.From = min(rest.From, l.From)
		rest.To = max(rest.To, l.To)
	}
	return append(lapses[:maxLapses-1], rest)
}
