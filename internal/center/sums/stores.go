package sums

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// A store is a database or a topic. Its calls are filed under its name, with its system as a dimension. If two systems
// have a store of one name, readers add the system to it. No other name changes, and the order of deliveries does not matter.

// bySystem is the dimension of a store's span.Family.
const bySystem = "system"

// sharedFor is how long after the hour of one system's last use of a name the others' are still told apart from it.
const sharedFor = 25 * time.Hour

// usesStore has the kinds of the rows of Deployments that say which system a store has, by the kind of its node. They are stored.
var usesStore = map[span.Kind]span.Kind{ToDatabase: 8, ToTopic: 9}

func storeNode(name string, kind span.Kind, system string) node {
	return node{name: name, kind: kind, where: Dimensions("").With(bySystem, system)}
}

// store is a name of a database or a topic, with the kind of its rows in Deployments.
type store struct {
	name string
	kind span.Kind
}

type systemOf struct {
	store
	system string
}

// stores is the part of a Known that is about them.
type stores struct {
	heard  map[systemOf]time.Time         // when a file last told of each
	used   map[systemOf]time.Time         // the hour of its last call
	shared map[store]map[string]time.Time // used, for those with several systems. It is replaced, and never changed
}

func (s *stores) note(key Key, heard, used time.Time) {
	if s.heard == nil {
		s.heard, s.used = map[systemOf]time.Time{}, map[systemOf]time.Time{}
	}
	of := systemOf{store{key.Name, key.Kind}, key.Dimensions.Value(bySystem)}
	see(s.heard, of, heard)
	see(s.used, of, used.Truncate(time.Hour))
}

// forget drops what was last heard of before a time, and finds the shared names. It returns a hash of those.
func (s *stores) forget(before time.Time) (hash uint64) {
	forget(s.heard, before)
	maps.DeleteFunc(s.used, func(of systemOf, _ time.Time) bool { return s.heard[of].IsZero() })
	systems := map[store]int{}
	for of := range s.used {
		systems[of.store]++
	}
	s.shared = map[store]map[string]time.Time{}
	for of, used := range s.used {
		if systems[of.store] == 1 {
			continue
		}
		if s.shared[of.store] == nil {
			s.shared[of.store] = map[string]time.Time{}
		}
		s.shared[of.store][of.system] = used
		hash += xxh3.HashStringSeed(withSystem(of.name, of.system), uint64(used.Unix())+uint64(of.kind))
	}
	return hash
}

func (k *Known) sharedStores() map[store]map[string]time.Time {
	if k == nil {
		return nil
	}
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.stores.shared
}

// storeRows returns the rows of Deployments for the stores in the calls of the service at hand.
// They repeat the other systems of a shared name, so that its history stays apart for as long as any uses it.
func (g *graph) storeRows() []Key {
	rows, shared := map[Key]bool{}, g.known.sharedStores()
	for _, c := range g.calls {
		for _, n := range [...]node{c.from, c.to} {
			kind, isStore := usesStore[n.kind]
			if !isStore || n.where.Value(bySystem) == "" {
				continue
			}
			own := n.where.Value(bySystem)
			rows[Key{Name: n.name, Kind: kind, Dimensions: Dimensions("").With(bySystem, own)}] = true
			for system, used := range shared[store{n.name, kind}] {
				if system != own {
					g.recall(Key{Name: n.name, Kind: kind, Dimensions: Dimensions("").With(bySystem, system)}, used)
				}
			}
		}
	}
	return slices.SortedFunc(maps.Keys(rows), compareKeys)
}

func withSystem(name, system string) string { return name + " (" + system + ")" }

// WithoutSystem returns the name under which the calls of a node that Apart has named are filed. It returns any other as it is.
func WithoutSystem(name string) string {
	if at := strings.LastIndex(name, " ("); at >= 0 && strings.HasSuffix(name, ")") && span.Family(name[at+2:len(name)-1]) != "" {
		return name[:at]
	}
	return name
}

// MayShowAs reports whether Apart may give some calls of a block a name that passes a test.
func (n *Names) MayShowAs(name string, takes func(string) bool) bool {
	for _, kind := range usesStore {
		for system := range n.shared[store{name, kind}] {
			if takes(withSystem(name, system)) {
				return true
			}
		}
	}
	return false
}

// Apart returns a block of Calls or Callers in which each store whose name another system shares has its system in its name. Some rows may move to a block of that name.
func (n *Names) Apart(x *Index, t Table, b Block) ([]Block, error) {
	if len(n.shared) == 0 || x.old {
		return []Block{b}, nil
	}
	blocks, shared := []Block{{Service: b.Service}}, n.shared
	err := x.Scan(b.Rows, new(Row), everyWindow, func(r *Row) {
		key, service := r.Key(), b.Service
		name, kind, end := &key.Name, key.Kind, AtCallee
		if kind == FromTopic {
			kind, end = ToTopic, AtCaller
		}
		if (key.Kind == FromTopic) == (t == Calls) {
			name = &service
		}
		own := key.Dimensions.Value(end + bySystem)
		for system, used := range shared[store{*name, usesStore[kind]}] {
			if own != "" && system != own && r.Window.Before(used.Add(sharedFor)) {
				*name = withSystem(*name, own)
				break
			}
		}
		at := slices.IndexFunc(blocks, func(b Block) bool { return b.Service == service })
		if at < 0 {
			at, blocks = len(blocks), append(blocks, Block{Service: service})
		}
		blocks[at].Rows = x.appendRow(blocks[at].Rows, r, key)
	})
	return blocks, err
}
