package sums

import (
	"time"

	"tracefold/internal/model/call"
)

// Sums have an open call under its peer's name if the center had not yet heard of such a service. That depends on the
// order of deliveries, so every reader decides it again.

// ServiceAt returns the service that a peer's name means, or else that name.
func (k *Known) ServiceAt(peer string) string {
	if name, _ := call.ServiceAt(peer); name != peer {
		if _, seen := k.service(name); !seen.IsZero() {
			return name
		}
	}
	return peer
}

// Named returns a block of Calls or Callers in which the calls to each host that is a service count for the service. Some may move to that one's block.
func (k *Known) Named(x *Index, t Table, b Block) ([]Block, error) {
	type host struct {
		places    []Dimensions
		isService bool
	}
	hosts, anyService, all := map[string]host{}, false, func(time.Time) bool { return true }
	ends := func(r *Row) (caller, peer string) {
		if t == Calls {
			return b.Service, string(r.Name)
		}
		return string(r.Name), b.Service
	}
	err := x.Scan(b.Rows, new(Row), all, func(r *Row) {
		if r.Kind != ToHost || x.old {
			return
		}
		_, peer := ends(r)
		if _, ok := hosts[peer]; !ok {
			name, _ := call.ServiceAt(peer)
			places, seen := k.service(name)
			hosts[peer], anyService = host{places, !seen.IsZero()}, anyService || !seen.IsZero()
		}
	})
	if !anyService || err != nil {
		return []Block{b}, err
	}
	kept, moved := Block{Service: b.Service}, Block{Service: b.Service}
	err = x.Scan(b.Rows, new(Row), all, func(r *Row) {
		key := r.Key()
		name, peer := ends(r)
		if r.Kind != ToHost || !hosts[peer].isService {
			kept.Rows = x.appendRow(kept.Rows, r, key)
			return
		}
		caller := node{name: name, where: key.Dimensions.under(AtCaller), unknown: key.Marks & Unknown}
		service, namespace := call.ServiceAt(peer)
		to := nearest(service, namespace, append([]Dimensions(nil), hosts[peer].places...), caller)
		if key.Status == 0 && unlessOwn(to, caller).name == "" { // the exact tables keep what a service sends to itself
			return
		}
		if t == Calls {
			key.Name = to.name
		} else {
			moved.Service = to.name
		}
		moved.Rows = x.appendOpen(moved.Rows, r, key, to)
	})
	return []Block{kept, moved}, err
}

// appendOpen appends a row of calls to a host as the two rows that calls.addOpen makes for a service. A row of the exact tables stays one.
func (x *Index) appendOpen(dst []byte, r *Row, key Key, to node) []byte {
	for dimension, value := range to.where.All() {
		key.Dimensions = key.Dimensions.With(AtCallee+dimension, value)
	}
	marks := key.Marks | to.unknown
	if key.Kind, key.Marks = ToService, marks; key.Status != 0 {
		return x.appendRow(dst, r, key)
	}
	key.Marks = marks | CallerSide
	dst = x.appendRow(dst, r, key)
	key.Marks = marks | Open
	return appendRow(dst, r.Window.Sub(x.base), key, r.Value(false))
}
