package sums

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/model/call"
)

// Sums have an open call under its peer's name if the center had not yet heard of such a service. That depends on the
// order of deliveries, so every reader decides it again.

// Names is what a Known said at one moment, as far as it decides under which names calls are shown. It never changes.
type Names struct {
	version uint64
	places  map[string][]Dimensions // of every service, even if it has none
	shared  map[store]map[string]time.Time
}

// Names returns the present ones.
func (k *Known) Names() *Names {
	k.mu.RLock()
	defer k.mu.RUnlock()
	version := k.version + uint64(len(k.services))
	if n := k.names.Load(); n != nil && n.version == version {
		return n
	}
	n := &Names{version, make(map[string][]Dimensions, len(k.services)), k.stores.shared}
	for name := range k.services {
		n.places[name] = slices.Clone(k.places[name])
	}
	k.names.Store(n)
	return n
}

// Version differs between Names that may show some calls differently.
func (n *Names) Version() uint64 { return n.version }

// ServiceAt returns the service that a peer's name means, or else that name.
func (n *Names) ServiceAt(peer string) string {
	if name, _ := call.ServiceAt(peer); name != peer && n.host(peer).isService {
		return name
	}
	return peer
}

// host is what is known of a peer that some calls are filed under.
type host struct {
	service   string
	places    []Dimensions
	isService bool
}

func (n *Names) host(peer string) (h host) {
	h.service, _ = call.ServiceAt(peer)
	h.places, h.isService = n.places[h.service]
	return h
}

// Namer shows blocks of calls by some Names, and remembers what it took from them. It is for one goroutine.
type Namer struct {
	*Names
	// WithoutDimensions lets Named leave the callee's dimensions out of the exact tables, in which every call to a service is filed under a host.
	WithoutDimensions bool
	// Lends lets Named return blocks that are valid only until its next call.
	Lends bool

	hosts       map[string]host
	forgot      bool // some hosts
	row         Row
	kept, moved []byte // the memory that it lends
}

// Release lets go of the memory of the last blocks.
func (n *Namer) Release() { n.row, n.kept, n.moved = Row{}, nil, nil }

// maxHosts bounds those that a Namer remembers.
const maxHosts = 1 << 14

// Namer returns a new one.
func (n *Names) Namer() *Namer { return &Namer{Names: n, hosts: map[string]host{}} }

// WouldRepeat reports whether other Names would show all that n has shown in the same way, if its rows were of windows before a time.
func (n *Namer) WouldRepeat(other *Names, before time.Time) bool {
	if n.Names == other {
		return true
	}
	for peer, was := range n.hosts {
		if is := other.host(peer); is.isService != was.isService || !sameSet(is.places, was.places) {
			return false
		}
	}
	return !n.forgot && maps.EqualFunc(n.shared, other.shared, func(was, is map[string]time.Time) bool {
		return maps.EqualFunc(was, is, func(a, b time.Time) bool {
			return a.Equal(b) || !before.After(a.Add(sharedFor)) && !before.After(b.Add(sharedFor))
		})
	})
}

func sameSet(a, b []Dimensions) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(d Dimensions) bool { return !slices.Contains(b, d) })
}

// Named returns a block of Calls or Callers in which the calls to each host that is a service count for the service. Some may move to that one's block.
func (n *Namer) Named(x *Index, t Table, b Block) ([]Block, error) {
	if len(n.hosts) > maxHosts {
		n.hosts, n.forgot = map[string]host{}, true
	}
	hosts, anyService := n.hosts, false
	ends := func(r *Row) (caller, peer string) {
		if t == Calls {
			return b.Service, string(r.Name)
		}
		return string(r.Name), b.Service
	}
	n.row.err = nil
	err := x.Scan(b.Rows, &n.row, everyWindow, func(r *Row) {
		if r.Kind != ToHost || x.old {
			return
		}
		h, ok := hosts[b.Service]
		if t == Calls {
			h, ok = hosts[string(r.Name)]
		}
		if !ok {
			_, peer := ends(r)
			peer = strings.Clone(peer) // or it would keep a whole index
			h = n.host(peer)
			hosts[peer] = h
		}
		anyService = anyService || h.isService
	})
	if !anyService || err != nil {
		return []Block{b}, err
	}
	kept, moved := Block{Service: b.Service, Rows: slices.Grow(n.kept[:0], len(b.Rows))}, Block{Service: b.Service, Rows: n.moved[:0]}
	var last, renamed Key // rows in a row mostly differ only in their status and marks
	var to node
	var own bool
	err = x.Scan(b.Rows, &n.row, everyWindow, func(r *Row) {
		if r.Kind != ToHost || t == Calls && !hosts[string(r.Name)].isService {
			kept.Rows = append(kept.Rows, r.Stored()...)
			return
		}
		if n.WithoutDimensions && r.Status != 0 {
			key := Key{hosts[string(r.Name)].service, Dimensions(r.block[r.dimensions:r.keyEnd]), ToService, r.Status, r.Marks}
			if t != Calls {
				key.Name, moved.Service = string(r.Name), hosts[b.Service].service
			}
			moved.Rows = x.appendRow(moved.Rows, r, key)
			return
		}
		if last.Kind != ToHost || last.Name != string(r.Name) || last.Dimensions != Dimensions(r.block[r.dimensions:r.keyEnd]) || last.Marks != r.Marks&Unknown {
			last = r.Key()
			last.Marks &= Unknown
			name, peer := ends(r)
			caller := node{name: name, where: last.Dimensions.under(AtCaller), unknown: last.Marks}
			service, namespace := call.ServiceAt(peer)
			to = nearest(service, namespace, slices.Clone(hosts[peer].places), caller)
			own, renamed = unlessOwn(to, caller).name == "", last
			for dimension, value := range to.where.All() {
				renamed.Dimensions = renamed.Dimensions.With(AtCallee+dimension, value)
			}
			if t == Calls {
				renamed.Name = to.name
			}
		}
		if r.Status == 0 && own { // the exact tables keep what a service sends to itself
			return
		}
		if t != Calls {
			moved.Service = to.name
		}
		moved.Rows = x.appendOpen(moved.Rows, r, Key{renamed.Name, renamed.Dimensions, ToService, r.Status, r.Marks | to.unknown})
	})
	if n.Lends {
		n.kept, n.moved = kept.Rows, moved.Rows
	}
	if len(kept.Rows) == 0 {
		kept.Rows = nil
	}
	if len(moved.Rows) == 0 {
		moved.Rows = nil
	}
	return []Block{kept, moved}, err
}

// appendOpen appends a row of calls to a host as the two rows that calls.addOpen makes for a service. A row of the exact tables stays one.
func (x *Index) appendOpen(dst []byte, r *Row, key Key) []byte {
	if key.Status != 0 {
		return x.appendRow(dst, r, key)
	}
	marks := key.Marks
	key.Marks = marks | CallerSide
	dst = x.appendRow(dst, r, key)
	key.Marks = marks | Open
	return appendRow(dst, r.Window.Sub(x.base), key, r.Value(false))
}
