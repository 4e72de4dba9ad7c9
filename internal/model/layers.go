package model

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
)

// Two layers of instrumentation can each make a server span for one request. Usually the inner span is a child of the
// outer one, and the center sees that it is nested. But if the inner layer takes its parent from the request too, as MCP's
// servers do, the two are in different branches. Only a shard has their times, so it gives the inner one the dimension span.DimNested.

// markLayers does that for the batch at hand. It leaves each trace's parents in the batch.
func (f *Fitter) markLayers() {
	b := f.batch
	b.Parents = reuse.Extend(b.Parents, len(b.Spans))
	for i := range b.Traces {
		t := &b.Traces[i]
		spans, parents := b.Spans[t.From:t.To], b.Parents[t.From:t.To]
		if !t.HasParents && len(spans) <= maxTrace {
			_, t.HasParents = f.linker.FindParents(spans, parents)
		}
		if t.HasParents && f.mayHaveLayers(spans, parents) {
			process := func(i int32) uint64 { return uint64(b.Variables[spans[i].First].Value()) }
			for _, inner := range (layers{spans, parents, process}).inner() {
				spans[inner].Flags |= span.SecondLayer
				b.AddDimension(&spans[inner], span.NestedPair)
			}
		}
	}
}

// SecondLayers returns the ids of the spans that a shard marks when it gets these spans of one trace together.
// processes has a number for each span, which is equal for those of one resource.
func SecondLayers(spans []span.Skeleton, processes []uint64) (ids []uint64) {
	if len(spans) > maxTrace {
		return nil
	}
	parents := make([]int32, len(spans))
	if _, distinct := new(tree.Linker).FindParents(spans, parents); !distinct {
		return nil
	}
	for _, inner := range (layers{spans, parents, func(i int32) uint64 { return processes[i] }}).inner() {
		ids = append(ids, spans[inner].ID)
	}
	return ids
}

// mayHaveLayers is a quick test: a span links into its trace, or a client has several children.
func (f *Fitter) mayHaveLayers(spans []span.Skeleton, parents []int32) bool {
	f.places = reuse.Zeroed(f.places, len(spans)+1)
	for _, p := range parents {
		f.places[p+1]++
	}
	for i, children := range f.places[1:] {
		if s := &spans[i]; s.Flags&span.LinksInTrace != 0 || children*int32(bit(s.Kind == span.KindClient)) > 1 {
			return true
		}
	}
	return false
}

// layers is one trace's spans, and the place of each one's parent or -1.
type layers struct {
	spans   []span.Skeleton
	parents []int32
	process func(place int32) uint64
}

// layerReach is how many spans are tried as the outer one, and how many lie between two clients of one call at most.
const layerReach = 8

// inner returns the places of the second layers.
func (l layers) inner() (places []int32) {
	var servers []int32
	for i := range l.spans {
		if l.spans[i].Kind == span.KindServer {
			servers = append(servers, int32(i))
		}
	}
	slices.SortFunc(servers, func(i, j int32) int {
		a, b := &l.spans[i], &l.spans[j]
		return cmp.Or(l.compareProcesses(i, j), cmp.Compare(a.Start, b.Start), cmp.Compare(b.End, a.End), cmp.Compare(a.ID, b.ID))
	})
	for n, inner := range servers {
		if slices.ContainsFunc(servers[max(n-layerReach, 0):n], func(outer int32) bool { return l.repeats(inner, outer) }) {
			places = append(places, inner)
		}
	}
	return places
}

func (l layers) compareProcesses(i, j int32) int {
	return cmp.Or(cmp.Compare(l.spans[i].Service, l.spans[j].Service), cmp.Compare(l.process(i), l.process(j)))
}

// repeats reports whether a server span is a second one for the request of another, which began no later.
// A retry or a mirrored request has the same operation as the first, or runs in another process, or after it.
func (l layers) repeats(inner, outer int32) bool {
	in, out, caller, outerCaller := &l.spans[inner], &l.spans[outer], l.parents[inner], l.parents[outer]
	switch {
	case l.compareProcesses(inner, outer) != 0 || in.Op == out.Op || in.Start > out.End || in.Parent == 0:
		return false
	case caller >= 0 && l.spans[caller].Service == in.Service: // the center judges that
		return false
	case in.Flags&span.LinksInTrace != 0: // its link is to the span that was current, and its callers may be in another region
		return true
	}
	return in.End <= out.End && (l.isAbove(caller, outerCaller) || l.isAbove(outerCaller, caller))
}

// isAbove reports whether one span is a client, and another is that span or a client under it in the same call.
func (l layers) isAbove(client, other int32) bool {
	if client < 0 || other < 0 || l.spans[client].Kind != span.KindClient || l.spans[other].Kind != span.KindClient {
		return false
	}
	for n := 0; n < layerReach && other >= 0 && other != client && l.spans[other].Service == l.spans[client].Service; n++ {
		other = l.parents[other]
	}
	return other == client
}
