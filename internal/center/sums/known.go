package sums

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/span"
)

// maxKnown bounds the services, and the ways of calling, that a Known holds.
const maxKnown = 1 << 18

// Known is what other models have shown of whom a call means: which names are services, who answered at each peer, and who has consumer spans for a topic.
// A callee that is down, or in another region, is not in its callers' model. The zero value and nil know nothing. It is safe for concurrent use.
type Known struct {
	mu       sync.RWMutex
	services map[string]time.Time // when each was last seen
	answers  map[way]map[node]time.Time
}

// Learn takes in a sums file, given its index and the bytes of its table Answerers.
func (k *Known) Learn(x *Index, table []byte) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.services == nil {
		k.services, k.answers = map[string]time.Time{}, map[way]map[node]time.Time{}
	}
	row, first, at := new(Row), x.Offset(Answerers, 0), x.base
	for i := range x.Len() {
		service := strings.Clone(x.Service(i))
		if x.Offset(Brief, i) < x.Offset(Brief, i+1) {
			see(k.services, service, at)
		}
		calls := map[Key]int64{}
		rows, err := Unpack(table[x.Offset(Answerers, i)-first : x.Offset(Answerers, i+1)-first])
		if err == nil {
			err = x.Scan(rows, row, func(time.Time) bool { return true }, func(r *Row) {
				key, n := r.Key(), int64(r.Value(false).Count)
				if key.Marks&Withdrawn != 0 {
					key.Marks, n = key.Marks^Withdrawn, -n
				}
				calls[key] += n
			})
		}
		if err != nil {
			return err
		}
		for key, n := range calls {
			k.note(service, key, n > 0, at)
		}
	}
	return nil
}

// note takes in a row of the table Answerers. One that does not stand was a join that a likelier parent undid.
func (k *Known) note(service string, key Key, stands bool, at time.Time) {
	w := way{caller: node{name: service, where: key.Dimensions.under(AtCaller)}, peer: key.Dimensions.Value(span.DimPeer)}
	if key.Kind == ToTopic {
		w = consuming(service, key.Name)
	}
	callee := node{name: key.Name, where: key.Dimensions.under(AtCallee), unknown: key.Marks & Unknown}
	switch {
	case !stands:
		delete(k.answers[w], callee)
	case k.answers[w] != nil:
		see(k.answers[w], callee, at)
	case len(k.answers) < maxKnown:
		k.answers[w] = map[node]time.Time{callee: at}
	}
}

func see[K comparable](seen map[K]time.Time, key K, at time.Time) {
	if last, ok := seen[key]; at.After(last) && (ok || len(seen) < maxKnown) {
		seen[key] = at
	}
}

// Forget drops what was last seen before a time.
func (k *Known) Forget(before time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(k.services, func(_ string, at time.Time) bool { return at.Before(before) })
	maps.DeleteFunc(k.answers, func(_ way, callees map[node]time.Time) bool {
		maps.DeleteFunc(callees, func(_ node, at time.Time) bool { return at.Before(before) })
		return len(callees) == 0
	})
}

func (k *Known) isService(name string) bool {
	if k == nil {
		return false
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	return !k.services[name].IsZero()
}

// consuming is the way under which a service's consumer spans for a topic are noted.
func consuming(service, topic string) way {
	return way{caller: node{name: service, kind: FromTopic}, peer: topic}
}

// consumes reports whether a service has had consumer spans for a topic.
func (k *Known) consumes(service, topic string) bool {
	if k == nil {
		return false
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.answers[consuming(service, topic)] != nil
}

// meant returns the one service that has answered a caller at a peer, or the zero node.
func (k *Known) meant(caller node, peer string) (one node) {
	if k == nil {
		return one
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	caller.unknown = 0
	for i, to := range slices.SortedFunc(maps.Keys(k.answers[way{caller: caller, peer: peer}]), node.compare) {
		if i == 0 {
			one = to
		}
		one = one.or(to)
	}
	return one
}

// under returns the dimensions that have a prefix, without it.
func (d Dimensions) under(prefix string) (found Dimensions) {
	for key, value := range d.All() {
		if key, ok := strings.CutPrefix(key, prefix); ok {
			found = found.With(key, value)
		}
	}
	return found
}

// answerers is rows of the table Answerers in the making.
type answerers map[edge]uint64

func (as answerers) add(from, to node, peer string, marks Marks) {
	if peer != "" {
		as[edge{from: from, to: to, more: Dimensions("").With(span.DimPeer, peer), marks: marks}]++
	}
}

// each calls fn with each row and its caller, in order.
func (as answerers) each(s *scratch, fn func(caller string, k Key, v *Value)) {
	for _, e := range slices.SortedFunc(maps.Keys(as), edge.compare) {
		fn(e.from.name, Key{Name: e.to.name, Kind: e.to.kind, Dimensions: s.callDimensions(e), Marks: e.marks | e.to.unknown}, &Value{Count: as[e]})
	}
}
