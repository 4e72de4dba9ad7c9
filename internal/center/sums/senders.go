package sums

import (
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// count adds the callers' spans, once all sums and edges are in. It adds to open a deck for each sender with open calls.
func (g *graph) count(a *model.Adder, open pools) {
	for i := range g.senders {
		if d := g.countSender(a, &g.senders[i]); d != nil {
			open[poolOf(endOf(&g.senders[i].Sum))] = d
		}
	}
}

// countSender adds a row's calls as it saw them.
func (g *graph) countSender(a *model.Adder, s *sender) (open *pool) {
	own := g.node(s.Row)
	c := edge{window: s.Window.UnixMilli(), from: own.node, more: own.sampling}
	value := func(durations hist.Histogram, dealt bool) *Value {
		v := valueOf(own.sampling, durations.Count(), s.Status == span.StatusError)
		v.Durations, v.Error, v.Coarsened = durations, s.Error, dealt
		return g.flag(&v, s.Row)
	}
	var counted bool
	if c.to, counted = g.joined.target(endOf(&s.Sum)); !counted {
		c.to = g.target(s.Row, c.from, s.Status == span.StatusError)
	}
	switch does := own.span.Target; {
	case does == call.Handles:
		return nil
	case does == call.Receives && !counted && g.hasConsumers(s.Row):
		g.noteLeftOut(endOf(&s.Sum), s.unanswered())
		return nil
	case does == call.Receives:
		c.to, s.callees = g.source(s.Row), slices.DeleteFunc(s.callees, func(to callee) bool { return to.name != "" })
		if c.to.kind = FromTopic; len(s.callees) > 0 {
			g.noteCounted(s.Row)
		}
	case c.to.kind != ToDatabase && c.to.kind != ToTopic:
	case g.oldPeers != nil: // its rows did not show which calls are part of others
		g.calls.add(c, value(s.Durations, false))
		return nil
	case c.to.kind == ToTopic: // other services' spans under these are calls of their own
		s.callees = slices.DeleteFunc(s.callees, func(to callee) bool { return to.name != "" })
	}
	for _, to := range s.share(g, a, c.to) {
		v := value(to.durations, to.assigned)
		if to.name != "" || c.to.name != "" {
			g.addCounted(s, v.Count)
		}
		switch {
		case v.Count == 0:
		case to.name != "":
			g.calls.add(edge{c.window, c.from, *to.node, c.more, CallerSide}, v)
		default:
			open = &pool{target: c.to, durations: slices.Clone(to.durations), mixed: to.assigned}
			if c.to.name != "" {
				g.calls.addOpen(c, *value(to.durations, false), true, to.assigned)
			}
		}
	}
	return open
}

func (s *sender) unanswered() (n uint64) {
	for _, to := range s.callees {
		if to.name == "" {
			n += to.count
		}
	}
	return n
}

// share returns a sender's callees, the open calls first, each with its durations. target is whom the open calls count for.
func (s *sender) share(g *graph, a *model.Adder, target node) []callee {
	callees := s.callees[:0]
	slices.SortFunc(s.callees, func(a, b callee) int { return a.compare(*b.node) })
	for _, to := range s.callees {
		if n := len(callees); n > 0 && *callees[n-1].node == *to.node {
			callees[n-1].count += to.count
		} else {
			callees = append(callees, to)
		}
	}
	if len(callees) == 0 {
		return nil
	}
	g.rest = append(g.rest[:0], s.Durations...)
	rest := g.rest
	for _, p := range a.Parts(&s.Sum) {
		var answerer node
		if rest = without(rest, p.Durations); p.Callee != nil {
			answerer = g.node(p.Callee).node
		} else if !p.Open {
			continue
		}
		if i := slices.IndexFunc(callees, func(to callee) bool { return to.name == answerer.name && to.where == answerer.where }); i >= 0 {
			callees[i].durations, callees[i].count = p.Durations, callees[i].count-min(callees[i].count, p.Durations.Count())
		}
	}
	assign(callees, rest, target)
	return callees
}

// assign shares the durations that the model does not tie to a callee, in proportion to the calls that still lack theirs.
func assign(callees []callee, rest hist.Histogram, target node) {
	var open, answers uint64 // the latter is more than the spans if one has several children
	var one *node
	left, alike := rest.Count(), true
	for _, to := range callees {
		if to.name == "" {
			open, to.node = min(to.count, left), &target
		} else {
			answers += to.count
		}
		// The open calls to an address are like the answered ones, whichever service is behind it.
		if to.count > 0 && (to.kind == ToService || to.namesNobody()) {
			alike, one = alike && (one == nil || one.name == to.name), to.node
		}
	}
	dealt, answered := len(rest) > 1 && !alike, left-open
	for i := range callees {
		to := &callees[i]
		n := min(to.count, left)
		if to.name != "" && answers > answered {
			n = min((to.count*answered+answers-1)/answers, left)
		}
		if n > 0 {
			share := evenShare(rest, n, left)
			rest, left, to.assigned = without(rest, share), left-n, dealt
			to.durations = share.Merge(to.durations)
		}
	}
}

// evenShare returns n of the durations in h, which has so many in all, at even ranks.
func evenShare(h hist.Histogram, n, all uint64) (share hist.Histogram) {
	var seen, taken uint64
	for _, b := range h {
		seen += b.Count
		if upTo := (seen*n + all/2) / max(all, 1); upTo > taken {
			share, taken = append(share, hist.Bucket{Index: b.Index, Count: upTo - taken}), upTo
		}
	}
	return share
}
