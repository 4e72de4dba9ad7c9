// Package store keeps immutable, checksummed files on three nodes of a group, with
// their names in etcd. It replaces copies that are lost or damaged, moves copies off
// draining nodes, and deletes those that have no name, unless they are orphans.
//
// A file is staged first, and then named by the caller's own transaction. Give new
// content a new name: readers cache names, so one that is reused can give the old
// content for a moment.
//
// Staging returns once two nodes have synced the file, so a named file survives the loss of any one node. If the caller
// crashes before it names a file, the store deletes it later.
package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// MaxSize is the most bytes of one file.
const MaxSize = 1<<30 - 4096

// MaxLabelled is the most data that leaves ample room for a label.
const MaxLabelled = MaxSize - 32<<20

const (
	wantedCopies = 3
	syncedCopies = 2               // before Stage returns
	ticketEvery  = 5 * time.Minute // so a ticket lasts 10 to 15 minutes
)

// The errors of reads.
var (
	ErrNotFound = errors.New("no stored file has this name")
	ErrAway     = errors.New("the nodes that hold the file cannot be reached")
	ErrLost     = errors.New("every copy of the file is lost")
)

var (
	damagedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tracefold_store_damaged_total", Help: "Local copies found damaged or missing."})
	fetchedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tracefold_store_repaired_total", Help: "Copies fetched from other nodes to restore a file's three."})
)

// Store is one node's part of the group's store. It is safe for concurrent use.
type Store struct {
	lacking, short atomic.Int64 // see Filled and Short
	share          atomic.Int64 // see SetShare
	inOrder        atomic.Bool  // see KeepOrder
	doubting       atomic.Bool  // see DoubtOrphans

	cluster  *coord.Cluster
	node     *peer.Node
	copies   *copies
	failing  failingReads
	owner    string // see SetOwner
	ours     func(owner string) bool
	announce func(context.Context, []string) error // see SetAnnounce
	// discarded has the objects that this node has discarded lately.
	discarded *lru.Cache[uint64, struct{}]
	// abandoned has the orphans that it has abandoned lately, so that no other node hands them back.
	abandoned *lru.Cache[uint64, struct{}]

	life     context.Context // ends with Run
	stop     context.CancelFunc
	ready    chan struct{} // closed once the copies and the names are loaded
	searched chan struct{} // closed once the orphans' labels are read
	started  time.Time

	mu      sync.RWMutex
	records map[string]record    // by name
	named   map[uint64]bool      // by object
	fresh   map[uint64]time.Time // by object: when it was named, if that was lately
	tickets tickets
	dirty   map[string]time.Time  // names to review, and since when
	deleted []uint64              // objects whose names went
	orphans map[uint64]Orphan     // by object
	vouched map[vouched]time.Time // see Vouch
	// keepers has the Member.IDs that each orphan was handed over to, and labelErrors why an orphan's label could not be read.
	keepers     map[uint64][]string
	labelErrors map[uint64]error
	// unreadable counts records that did not decode. Any copy might be theirs.
	unreadable map[string]bool
}

// New returns a store that keeps its copies in the directory "store" of disk. Its
// calls wait until Run has started.
func New(disk vfs.FS, cluster *coord.Cluster, node *peer.Node) *Store {
	s := &Store{cluster: cluster, node: node, copies: newCopies(disk), ready: make(chan struct{}),
		searched: make(chan struct{}), started: time.Now(), orphans: map[uint64]Orphan{},
		records: map[string]record{}, named: map[uint64]bool{}, dirty: map[string]time.Time{}, unreadable: map[string]bool{}}
	s.fresh, s.vouched = map[uint64]time.Time{}, map[vouched]time.Time{}
	s.discarded, _ = lru.New[uint64, struct{}](4096) // which fails only for a size below 1
	s.abandoned, _ = lru.New[uint64, struct{}](1 << 16)
	s.keepers, s.labelErrors = map[uint64][]string{}, map[uint64]error{}
	s.lacking.Store(-1)
	s.life, s.stop = context.WithCancel(context.Background())
	peer.HandleUpload(node, putPath, s.servePut)
	peer.HandleJSON(node, dropPath, s.serveDrop)
	peer.HandleBytes(node, readPath, s.serveRead)
	peer.HandleBytes(node, vouchPath, s.serveVouch)
	peer.HandleJSON(node, hasPath, s.serveHas)
	peer.HandleJSON(node, keepPath, s.serveKeep)
	peer.HandleJSON(node, orphansPath, func(ctx context.Context, prefixes []string) ([]Orphan, error) { return s.OwnOrphans(ctx, prefixes...) })
	return s
}

// Run serves and repairs until ctx ends. It fails only if the directory cannot be read.
func (s *Store) Run(ctx context.Context) error {
	defer s.stop()
	defer context.AfterFunc(ctx, s.stop)()
	if err := s.copies.load(); err != nil {
		return fmt.Errorf("opening the store: %w", err)
	}
	s.mu.Lock()
	for _, id := range s.copies.ids() {
		s.orphans[id] = Orphan{} // until its name is seen
	}
	s.mu.Unlock()
	var tasks sync.WaitGroup
	tasks.Go(func() { s.cluster.Watch(ctx, keyPrefix, s.observe) })
	if s.wait(ctx) == nil {
		tasks.Go(func() { s.cluster.Lead(ctx, "store-tickets", s.rotateTickets) })
		tasks.Go(func() { s.findOrphans(ctx) })
		tasks.Go(func() { s.handOver(ctx) })
		tasks.Go(func() { s.watchHealth(ctx) })
		tasks.Go(func() { s.repair(ctx) })
		tasks.Go(func() { s.collect(ctx) })
		tasks.Go(func() { s.scrub(ctx) })
	}
	tasks.Wait()
	return nil
}

// Bytes returns the size of this node's copies.
func (s *Store) Bytes() int64 { bytes, _ := s.copies.usage(); return bytes }

// Room returns what this node's copies take and what is free on its disk. It waits until the copies are listed.
func (s *Store) Room(ctx context.Context) (int64, error) {
	if err := s.wait(ctx); err != nil {
		return 0, err
	}
	free, _, err := s.copies.disk.Space()
	return free + s.Bytes(), err
}

// Capacity returns how many bytes of files, each counted once, a group of so many
// nodes can keep if each node gives them nodeBytes.
func Capacity(nodeBytes int64, nodes int) int64 {
	return nodeBytes * int64(max(nodes, wantedCopies)) / wantedCopies
}

// Stats describes the store as one node sees it.
type Stats struct {
	Files int   // named, in the whole group
	Bytes int64 // of those, counted once
	Held  int   // of which this node is a holder; 0 once it is drained
	Short int   // with fewer live holders than they should have
	Lost  int   // with no holder left
}

// Stats goes through every name, from a cache.
func (s *Store) Stats() Stats {
	g := s.group(nil)
	s.mu.RLock()
	defer s.mu.RUnlock()
	stats := Stats{Files: len(s.records)}
	for _, r := range s.records {
		c := g.census(r)
		stats.Bytes += r.Size
		if c.mine {
			stats.Held++
		}
		if c.known == 0 {
			stats.Lost++
		} else if c.live < g.want {
			stats.Short++
		}
	}
	return stats
}

// Away reports, from a cache, whether some of the named files has holders but no live one.
func (s *Store) Away(names []string) bool { return s.lacksLiveHolder(names, 1) }

// Unavailable is Away, and also true of a file that has no holder left.
func (s *Store) Unavailable(names []string) bool { return s.lacksLiveHolder(names, 0) }

// lacksLiveHolder looks only at the files that have at least so many holders.
func (s *Store) lacksLiveHolder(names []string, holders int) bool {
	g := s.group(nil)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(names, func(name string) bool {
		r, named := s.records[name]
		return named && g.census(r).known >= holders && !slices.ContainsFunc(r.holders, func(id string) bool { return g.members[id].live })
	})
}

func (s *Store) wait(ctx context.Context) error {
	select {
	case <-s.ready:
		return nil
	case <-s.life.Done():
		return errors.New("the store has stopped")
	case <-ctx.Done():
		return ctx.Err()
	}
}

// observe follows the names and the tickets. They come in one stream, so when a
// ticket is seen to expire, every name given with it has been seen.
func (s *Store) observe(all bool, changed []coord.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if all {
		clear(s.records)
		clear(s.named)
		clear(s.unreadable)
	}
	for _, e := range changed {
		if name, ok := strings.CutPrefix(e.Key, filePrefix); ok {
			s.observeName(name, e)
			continue
		}
		for slot := range s.tickets {
			if e.Key == (Ticket{Slot: slot}).key() {
				s.tickets[slot] = e.Rev
			}
		}
	}
	select {
	case <-s.ready:
	default:
		s.copies.setTickets(s.tickets.newest())
		close(s.ready)
	}
}

func (s *Store) observeName(name string, e coord.Entry) {
	old, existed := s.records[name]
	delete(s.records, name)
	delete(s.unreadable, name)
	if existed {
		delete(s.named, old.ID)
	}
	if e.Value != nil {
		r, err := decodeRecord(e)
		if err != nil {
			slog.Error("unreadable store record", "name", name, "err", err)
			s.unreadable[name] = true
			return
		}
		if r.ID != old.ID && s.lacking.Load() >= 0 {
			s.fresh[r.ID] = time.Now()
		}
		s.records[name], s.named[r.ID], s.dirty[name] = r, true, time.Now()
		delete(s.orphans, r.ID)
	}
	if existed && !s.named[old.ID] {
		if s.deleted = append(s.deleted, old.ID); old.LabelSize > 0 && s.copies.denied(old.ID) {
			s.orphans[old.ID] = Orphan{} // its owner may have given it up only for that
			s.DoubtOrphans()
		}
	}
}

func (s *Store) rotateTickets(ctx context.Context, fence coord.Cond) {
	for clock.Sleep(ctx, ticketEvery) {
		s.mu.RLock()
		t := s.tickets.oldest()
		s.mu.RUnlock()
		if _, err := s.cluster.Txn(ctx, []coord.Cond{fence, t.cond()}, coord.Put(t.key(), nil)); err != nil {
			slog.Debug("cannot expire staged files now", "err", err)
		}
	}
}

// collect deletes the copies whose names went, and those that can no longer get one.
func (s *Store) collect(ctx context.Context) {
	var swept tickets
	for clock.Sleep(ctx, time.Second) {
		s.mu.Lock()
		var unwanted []uint64
		if len(s.unreadable) == 0 && swept != s.tickets {
			swept = s.tickets
			s.deleted = append(s.deleted, s.copies.expired(swept)...)
		}
		for _, id := range s.deleted {
			if _, orphan := s.orphans[id]; !orphan && !s.named[id] {
				unwanted = append(unwanted, id)
			}
		}
		s.deleted = nil
		s.mu.Unlock()
		for _, id := range unwanted {
			s.copies.remove(id)
		}
	}
}
