package tree

import (
	"cmp"
	"slices"
	"sort"

	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// LinkShared sets the parents that ids leave open, in a trace in which spans share ids.
//
// A server with the id and the parent of a client goes under that client, and takes its children but for the client's own, as in Zipkin.
// Programs that seed their random numbers repeat ids too. Of the spans with its parent's id, a span then goes under the nearest in time.
func LinkShared(parents []int32, spans []span.Skeleton) {
	s := sharers{spans, map[uint64][]int32{}}
	for i := range parents {
		if id := spans[i].ID; id != 0 {
			s.byID[id] = append(s.byID[id], int32(i))
		}
	}
	for _, holders := range s.byID {
		slices.SortFunc(holders, func(i, j int32) int { return byStart(&spans[i], &spans[j]) })
	}
	twins, served := map[int]int32{}, map[int32]int32{}
	for i := range parents {
		if server := &spans[i]; server.Kind == span.KindServer && len(s.byID[server.ID]) > 1 {
			lost := server.Parent == server.ID || s.byID[server.Parent] == nil
			client := s.nearest(i, server.ID, func(c *span.Skeleton) bool { return c.Kind == span.KindClient && (lost || c.Parent == server.Parent) })
			if client >= 0 {
				twins[i], served[client] = client, int32(i)
			}
		}
	}
	for i := range parents {
		if client, ok := twins[i]; ok {
			parents[i] = client
		} else if id := spans[i].Parent; len(s.byID[id]) > 1 {
			parents[i] = s.nearest(i, id, func(*span.Skeleton) bool { return true })
			if server, ok := served[parents[i]]; ok && rank(&spans[server], &spans[i]) <= rank(&spans[parents[i]], &spans[i]) {
				parents[i] = server
			}
		}
	}
}

// Detach makes some of the spans that were just linked the tops of pieces.
func (l *Linker) Detach(spans []span.Skeleton, tops []int32) {
	for _, i := range tops {
		l.Parent[i] = -1
	}
	l.spans = spans
	l.walk()
	l.spans = nil
}

func rank(holder, child *span.Skeleton) int {
	return call.Rank(holder.Kind, child.Kind, holder.Service != child.Service)
}

// sharers is a trace's spans by id, in order of start.
type sharers struct {
	spans []span.Skeleton
	byID  map[uint64][]int32
}

// nearest returns the span with an id that most likely called span i, or -1. That is the one that ran nearest to
// its start, of those that pass a test. But only servers and consumers are called from other services, as a rule.
func (s sharers) nearest(i int, id uint64, test func(*span.Skeleton) bool) int32 {
	const reach = 8 // spans on either side, so that the work is not quadratic
	child, holders := &s.spans[i], s.byID[id]
	after := sort.Search(len(holders), func(k int) bool { return s.spans[holders[k]].Start > child.Start })
	best, least := int32(-1), [3]int64{}
	for _, j := range holders[max(after-reach, 0):min(after+reach, len(holders))] {
		h := &s.spans[j]
		if int(j) == i || !test(h) {
			continue
		}
		foreign := h.Service != child.Service && !child.Kind.Serves()
		cost := [3]int64{int64(bit(foreign, 1)), max(h.Start-child.Start, child.Start-h.End, 0), int64(bit(h.Kind.Calls() != child.Kind.Serves(), 1))}
		if best < 0 || slices.Compare(cost[:], least[:]) < 0 {
			best, least = j, cost
		}
	}
	return best
}

func byStart(a, b *span.Skeleton) int {
	if a.Start != b.Start {
		return cmp.Compare(a.Start, b.Start)
	}
	return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Op, b.Op))
}
