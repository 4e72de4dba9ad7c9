package sums

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/span"
)

// maxKnown bounds each kind of thing that a Known holds.
const maxKnown = 1 << 18

// Known is what other models have shown of whom a call means: which names are services, who calls whom, who answered each peer or operation, and who has consumer spans for a topic.
// A callee that is down, or in another region, is not in its callers' model. The zero value and nil know nothing. It is safe for concurrent use.
type Known struct {
	mu        sync.RWMutex
	services  map[string]time.Time    // when each was last seen
	pairs     map[[2]string]time.Time // of a caller and its callee
	consumers map[consumer]time.Time
	receivers map[consumer]time.Time // whose receive spans have counted
	peers     map[way]map[node]answered
}

// consumer is a deployment of a service that has consumer spans for a topic.
type consumer struct {
	region, service, topic string
	where                  Dimensions
}

// anyVersion stands for all versions of a deployment.
func (c consumer) anyVersion() consumer {
	c.where = Dimensions("").With(span.DimNamespace, c.where.Value(span.DimNamespace)).With(span.DimEnvironment, c.where.Value(span.DimEnvironment)) + "*"
	return c
}

// answered is when a service first and last answered at a peer, and the most calls that one file had of it.
type answered struct {
	first, at time.Time
	calls     uint64
}

func (a answered) and(other answered) answered {
	if a.calls == 0 {
		return other
	}
	return answered{clock.Earlier(a.first, other.first), clock.Later(a.at, other.at), max(a.calls, other.calls)}
}

// Learn takes in a region's sums file, given its index and the bytes of its table Answerers.
func (k *Known) Learn(region string, x *Index, table []byte) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.services == nil {
		k.services, k.pairs, k.peers = map[string]time.Time{}, map[[2]string]time.Time{}, map[way]map[node]answered{}
		k.consumers, k.receivers = map[consumer]time.Time{}, map[consumer]time.Time{}
	}
	row, first, at := new(Row), x.Offset(Answerers, 0), x.base
	for i := range x.Len() {
		service := strings.Clone(x.Service(i))
		if x.Offset(Brief, i) < x.Offset(Brief, i+1) {
			see(k.services, service, at)
		}
		calls, withdrawn := map[Key]uint64{}, map[Key]uint64{}
		rows, err := Unpack(table[x.Offset(Answerers, i)-first : x.Offset(Answerers, i+1)-first])
		if err == nil {
			err = x.Scan(rows, row, func(time.Time) bool { return true }, func(r *Row) {
				key, n := r.Key(), r.Value(false).Count
				if key.Marks&Withdrawn != 0 {
					key.Marks ^= Withdrawn
					withdrawn[key], n = withdrawn[key]+n, 0
				}
				calls[key] += n
			})
		}
		if err != nil {
			return err
		}
		for key, n := range calls {
			switch c := (consumer{region, service, key.Name, key.Dimensions.under(AtCaller)}); key.Kind {
			case ToTopic:
				see(k.consumers, c, at)
				see(k.consumers, c.anyVersion(), at)
			case FromTopic:
				see(k.receivers, c, at)
			default:
				k.note(service, key, n, withdrawn[key], at)
			}
		}
	}
	return nil
}

// note takes in the calls of a row of the table Answerers. Those that were withdrawn were joins that a likelier parent undid.
func (k *Known) note(service string, key Key, calls, withdrawn uint64, at time.Time) {
	w := way{node{name: service, where: key.Dimensions.under(AtCaller)}, key.Dimensions.Value(byOperation), key.Dimensions.Value(span.DimPeer)}
	callee := node{name: key.Name, where: key.Dimensions.under(AtCallee), unknown: key.Marks & Unknown}
	before := k.peers[w][callee]
	if calls <= withdrawn {
		if before.calls <= withdrawn {
			delete(k.peers[w], callee)
		}
		return
	}
	see(k.pairs, [2]string{service, callee.name}, at)
	if k.peers[w] == nil && (w.peer != "" && len(k.peers) < maxKnown || w.operation != "" && len(k.peers) < maxKnown/2) {
		k.peers[w] = map[node]answered{}
	}
	if callees := k.peers[w]; callees != nil && (before.calls > 0 || len(callees) < maxKnown) {
		callees[callee] = before.and(answered{at, at, calls - withdrawn})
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
	forget(k.services, before)
	forget(k.pairs, before)
	forget(k.consumers, before)
	forget(k.receivers, before)
	maps.DeleteFunc(k.peers, func(_ way, callees map[node]answered) bool {
		maps.DeleteFunc(callees, func(_ node, a answered) bool { return a.at.Before(before) })
		return len(callees) == 0
	})
}

func forget[K comparable](seen map[K]time.Time, before time.Time) {
	maps.DeleteFunc(seen, func(_ K, at time.Time) bool { return at.Before(before) })
}

// has returns what fn says under k's lock, or false if k is nil.
func (k *Known) has(fn func() bool) bool {
	if k == nil {
		return false
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	return fn()
}

func (k *Known) isService(name string) bool {
	return k.has(func() bool { return !k.services[name].IsZero() })
}

func (k *Known) calls(caller, callee string) bool {
	return k.has(func() bool { return !k.pairs[[2]string{caller, callee}].IsZero() })
}

// consumes takes a new version to be like those before it.
func (k *Known) consumes(c consumer) bool {
	return k.has(func() bool {
		return !k.consumers[c].IsZero() || !k.consumers[c.anyVersion()].IsZero() && k.receivers[c].IsZero()
	})
}

// answers returns who has answered a way; see lasting.
func (k *Known) answers(w way) answers {
	if k == nil {
		return nil
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	w.caller.unknown = 0
	return maps.Clone(k.peers[w])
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

// answerers is rows of the table Answerers in the making. Withdrawn calls count negatively.
type answerers map[edge]int64

// byOperation is the dimension of an Answerers row whose caller names no peer.
const byOperation = "operation"

func (as answerers) add(w way, to node, calls int64) {
	as[edge{from: w.caller, to: to, more: Dimensions("").With(span.DimPeer, w.peer).With(byOperation, w.operation)}] += calls
}

// each calls fn with each row and its caller, in order.
func (as answerers) each(s *scratch, fn func(caller string, k Key, v *Value)) {
	for _, e := range slices.SortedFunc(maps.Keys(as), edge.compare) {
		k, calls := Key{Name: e.to.name, Kind: e.to.kind, Dimensions: s.callDimensions(e), Marks: e.to.unknown}, as[e]
		if calls < 0 {
			k.Marks, calls = k.Marks|Withdrawn, -calls
		}
		if calls > 0 {
			fn(e.from.name, k, &Value{Count: uint64(calls)})
		}
	}
}
