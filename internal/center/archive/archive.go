// Package archive is the center's end of real traces. It keeps what the regions
// send in the replicated store, searches it, and recalls traces by id.
//
// Every read of a real span goes through this package, which first checks the user's role. A trace comes with notes on
// what it may lack, which are worked out at each read. Its files are in the store and their entries in etcd, so they
// survive a node's crash. Recalls and searches in progress do not.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tracefold/internal/base/codec"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

const (
	prefix   = "real/"
	entryKey = prefix + "entry/"
	// tickKey changes with every entry, so that a node can tell whether it has seen all.
	tickKey = prefix + "tick"

	syncLimit     = 3 * time.Second
	cachedIndexes = 128
)

var entryFormat = codec.Format{Name: "entry of real traces", Magic: "TFXE", Version: 2, Oldest: 1}

// Config sets up an Archive.
type Config struct {
	// Limits is asked before each expiry, for the most bytes, counting each file once, and for the time
	// before which traces are too old. Nothing expires while it fails.
	Limits  func(context.Context) (bytes int64, oldest time.Time, err error)
	Regions func() []string // all that the center knows of
	// DropKeys, if set, returns the keys that each region drops now. Its stored traces are shown without them.
	DropKeys func(context.Context) (map[string][]string, error)
	// Known, if set, returns what the sums have shown of the services.
	Known func(context.Context) (*sums.Known, error)
	// Allow, if set, is asked before each search, look-up and recall, with its context and a few words on what it is.
	Allow func(ctx context.Context, action string) error
}

// allow must be the first call of each method that gives anything of real traces.
func (a *Archive) allow(ctx context.Context, action string) error {
	if a.cfg.Allow == nil {
		return nil
	}
	return a.cfg.Allow(ctx, action)
}

// Lanes is a link.Server.
type Lanes interface {
	HandleLane(name string, h link.LaneHandler)
}

// Archive is one center node's view of the real traces. It is safe for concurrent use.
type Archive struct {
	cfg     Config
	cluster *coord.Cluster
	files   *store.Store
	peer    *peer.Node

	view      atomic.Pointer[view]
	indexes   *lru.Cache[string, *index]
	searching chan struct{}
	longPolls longPolls
}

// entry names one file: a region's bundle, or a recalled trace.
type entry struct {
	At     int64 // when it was stored
	Region string
	Bundle *exact.Bundle // nil for a recall, which has no Region either
	Recall *recall       `json:",omitempty"` // nil for a late answer, and in version 1
	Notes  []string      // of a recall without Recall
	layout
	Epoch    int64 `json:",omitempty"` // the center's, when it was stored
	Salvaged bool  `json:",omitempty"` // from its file's label

	name string
	rev  int64
	dir  atomic.Pointer[directory] // once it is read
}

// view is all entries at one moment.
type view struct {
	entries  []*entry            // oldest first
	bundles  map[string][]*entry // by region, oldest first
	rev      int64
	replaced chan struct{}
}

// New returns an archive that answers its peers and the regions, once it is Run.
func New(cfg Config, cluster *coord.Cluster, files *store.Store, p *peer.Node, lanes Lanes) *Archive {
	a := &Archive{cfg: cfg, cluster: cluster, files: files, peer: p, searching: make(chan struct{}, searches)}
	a.indexes, _ = lru.New[string, *index](cachedIndexes)
	a.view.Store(&view{bundles: map[string][]*entry{}, replaced: make(chan struct{})})
	lanes.HandleLane(exact.RoutePlan, a.servePlan)
	lanes.HandleLane(exact.RouteBundle, a.serveBundle)
	lanes.HandleLane(exact.RouteAsks, a.longPolls.serveAsks)
	lanes.HandleLane(exact.RouteAnswer, a.serveAnswer)
	lanes.HandleLane(search.RouteReport, a.longPolls.serveReport)
	peer.HandleBytes(p, askPath, a.longPolls.ask)
	return a
}

// Run follows the entries, and takes its turns at deleting old ones, until ctx ends.
func (a *Archive) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { a.cluster.Lead(ctx, "real-traces", a.retain) })
	wg.Go(func() { a.readAhead(ctx) })
	wg.Go(func() { a.tendOrphans(ctx) })
	byName := map[string]*entry{}
	a.cluster.Watch(ctx, prefix, func(all bool, changed []coord.Entry) {
		old := a.view.Load()
		v := &view{rev: old.rev, entries: old.entries, bundles: maps.Clone(old.bundles), replaced: make(chan struct{})}
		if all {
			v.entries, v.bundles = nil, map[string][]*entry{}
			clear(byName)
			changed = slices.SortedStableFunc(slices.Values(changed), func(x, y coord.Entry) int { return cmp.Compare(x.Rev, y.Rev) })
		}
		gone := map[*entry]bool{}
		var salvaged []*entry
		for _, c := range changed {
			if old := byName[strings.TrimPrefix(c.Key, entryKey)]; old != nil {
				gone[old] = true
			}
			if e := v.read(c, byName); e != nil && e.Salvaged {
				salvaged = append(salvaged, e)
			} else if e != nil {
				v.add(e)
			}
		}
		v.insert(salvaged)
		v.remove(gone)
		a.view.Store(v)
		close(old.replaced)
	})
}

// remove takes some entries out of copies of the lists.
func (v *view) remove(gone map[*entry]bool) {
	if len(gone) == 0 {
		return
	}
	without := func(list []*entry) []*entry {
		return slices.DeleteFunc(slices.Clone(list), func(e *entry) bool { return gone[e] })
	}
	v.entries = without(v.entries)
	for region, list := range v.bundles {
		if v.bundles[region] = without(list); len(v.bundles[region]) == 0 {
			delete(v.bundles, region)
		}
	}
}

// add appends to lists that earlier views share, past the ends of theirs.
func (v *view) add(e *entry) {
	if v.entries = append(v.entries, e); e.Bundle != nil {
		v.bundles[e.Region] = append(v.bundles[e.Region], e)
	}
}

// read takes in a change, and returns the entry that it adds, if any.
func (v *view) read(c coord.Entry, byName map[string]*entry) *entry {
	name, ok := strings.CutPrefix(c.Key, entryKey)
	switch e := (&entry{name: name, rev: c.Rev}); {
	case !ok:
		v.rev = max(v.rev, c.Rev)
	case c.Value == nil:
		delete(byName, name)
	default:
		if err := entryFormat.UnwrapJSON(c.Value, e); err != nil {
			slog.Error("An entry of real traces cannot be read", "key", c.Key, "error", err)
			if errors.Is(err, codec.ErrVersion) {
				return nil // it is left for a later build
			}
			*e = entry{name: name, rev: c.Rev} // and is so old that it is deleted
		}
		byName[name] = e
		return e
	}
	return nil
}

// current returns a view with all that was stored before the call, on any node.
func (a *Archive) current(ctx context.Context) (*view, error) {
	ctx, cancel := context.WithTimeout(ctx, syncLimit)
	defer cancel()
	tick, err := a.cluster.Get(ctx, tickKey)
	for err == nil {
		v := a.view.Load()
		if v.rev >= tick.Rev {
			return v, nil
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return nil, fmt.Errorf("%w: it is behind or cut off from its peers: %w", ledger.ErrUnavailable, err)
}

// regions returns the names of all regions, in order.
func (a *Archive) regions() []string {
	names := slices.AppendSeq(slices.Clone(a.cfg.Regions()), maps.Keys(a.view.Load().bundles))
	slices.Sort(names)
	return slices.Compact(names)
}

func (e *entry) file() string { return prefix + e.name }

// put stores the pieces of some regions under a new entry.
func (a *Archive) put(ctx context.Context, e *entry, parts []regionPieces) error {
	e.At, e.Epoch = time.Now().UnixNano(), a.cluster.Epoch()
	e.name = fmt.Sprintf("%016x-%08x", e.At, rand.Uint32())
	var data []byte
	data, e.layout = encodeFile(parts)
	ops := []coord.Op{coord.Put(entryKey+e.name, entryFormat.WrapJSON(e)), coord.Put(tickKey, []byte{1})}
	if len(data) > 0 {
		ref, err := a.files.StageLabelled(ctx, e.file(), data, entryFormat.WrapJSON(e))
		if err != nil {
			return err
		}
		ops = append(ops, ref.Op())
	}
	ok, err := a.cluster.Txn(ctx, nil, ops...)
	if err == nil && !ok {
		err = fmt.Errorf("the file %s was staged too long ago", e.file())
	}
	return err
}
