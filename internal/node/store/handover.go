package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// Repair copies only the files that have names. When etcd has lost data, an orphan may be the only copy of a window, and
// its owner may be unable to name it for a long time, as while a link is cut. So a node hands its orphans over to
// other nodes, which keep them as orphans of their own.

const (
	hasPath  = "/store/has"
	keepPath = "/store/keep"

	handOverEvery = time.Second
)

// keepRequest asks a node to keep an orphan of the node in its Holders.
type keepRequest struct {
	Orphan
	// Beside is set if the sender also has the file that the orphan was staged beside. See StageBeside.
	Beside bool
}

// DoubtOrphans says that the orphans may be needed, so that they are handed over and listed by Unlisted.
// Without it they count as the files whose names were deleted while this node was away.
func (s *Store) DoubtOrphans() { s.doubting.Store(true) }

// SetAnnounce has the store call fn before it confirms that it keeps another node's orphan, with the holders that Unlisted now gives it.
// The sender may go at once, so the group must know by then that this node has such a file. Call it before Run.
func (s *Store) SetAnnounce(fn func(ctx context.Context, holders []string) error) { s.announce = fn }

// Unlisted returns the copies on this disk that the group may need, though etcd does not list this node for them.
// Each one's Holders are the nodes known to have it. Those that cannot be read at the moment are only counted.
func (s *Store) Unlisted(ctx context.Context) (list []coord.Holding, unreadable int, _ error) {
	select {
	case <-s.searched:
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
	g := s.group(nil)
	add := func(id uint64, others []string) {
		switch failure := s.copies.failure(id); {
		case !s.copies.has(id) || ruined(failure):
		case failure != nil && len(others) == 0:
			unreadable++
		default:
			list = append(list, coord.Holding{File: path(id), Holders: append(slices.Clone(others), g.self.ID), Needs: 1})
		}
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, r := range s.records {
		if c := g.census(r); !c.mine && c.known < syncedCopies {
			add(r.ID, r.holders)
		}
	}
	if !s.doubting.Load() {
		return list, unreadable, nil
	}
	for id, o := range s.orphans {
		if o.LabelSize > 0 && o.Name != foreign {
			add(id, s.keepers[id])
		} else if o.LabelSize == 0 && s.copies.has(id) && !ruined(s.labelErrors[id]) {
			unreadable++
		}
	}
	return list, unreadable, nil
}

// handOver keeps each doubted orphan on two live nodes that are not draining, until ctx ends.
func (s *Store) handOver(ctx context.Context) {
	for clock.Sleep(ctx, handOverEvery) {
		if s.doubting.Load() {
			s.handOverOnce(ctx)
		}
	}
}

func (s *Store) handOverOnce(ctx context.Context) {
	changed, g := s.cluster.Changed(), s.group(nil)
	due := s.shortOrphans(g)
	if len(due) == 0 {
		return
	}
	takers, has := s.findTakers(ctx, g, due)
	for _, o := range due {
		select {
		case <-changed: // a taker may be gone, and each call would wait for it
			return
		default:
		}
		lacking := slices.DeleteFunc(slices.Clone(takers), func(m coord.Member) bool { return has[m.ID][o.ID] })
		having := slices.DeleteFunc(slices.Clone(takers), func(m coord.Member) bool { return !has[m.ID][o.ID] })
		for _, m := range append(having, lacking...) {
			if err := s.offer(ctx, g, o, m); err != nil {
				slog.Debug("a nameless file will be handed over later", "name", o.Name, "to", m.Name, "err", err)
			}
		}
	}
}

// isShort reports whether an orphan needs another keeper. The caller holds s.mu.
func (s *Store) isShort(g group, id uint64) bool {
	_, orphan := s.orphans[id]
	return orphan && g.census(record{holders: append(slices.Clone(s.keepers[id]), g.self.ID)}).live < syncedCopies
}

// shortOrphans returns the orphans that need another keeper. Those that are only a label come last,
// as they describe the others, and a node that stops half way must not leave a label without its file.
func (s *Store) shortOrphans(g group) (due []Orphan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.keepers, func(id uint64, _ []string) bool { _, orphan := s.orphans[id]; return !orphan })
	for id, o := range s.orphans {
		if o.LabelSize > 0 && o.Name != foreign && s.copies.has(id) && s.isShort(g, id) {
			due = append(due, o)
		}
	}
	slices.SortFunc(due, func(a, b Orphan) int {
		return cmp.Or(cmp.Compare(min(b.DataSize(), 1), min(a.DataSize(), 1)), cmp.Compare(a.Name, b.Name))
	})
	return due
}

// findTakers returns the nodes that could keep some orphans, and by Member.ID those of the orphans that each has already.
// Their order is the same for every file, so that the files of one commit stay together.
func (s *Store) findTakers(ctx context.Context, g group, orphans []Orphan) (takers []coord.Member, has map[string]map[uint64]bool) {
	ids := make([]uint64, len(orphans))
	for i, o := range orphans {
		ids[i] = o.ID
	}
	has = map[string]map[uint64]bool{}
	for _, m := range g.candidates(0, []string{g.self.ID}) {
		attempt, cancel := context.WithTimeout(ctx, timeout(0))
		held, err := peer.CallJSON[[]uint64, map[uint64]bool](attempt, s.node, m.Addr, hasPath, ids)
		if cancel(); err == nil {
			takers, has[m.ID] = append(takers, m), held
		}
	}
	return takers, has
}

func (s *Store) serveHas(ctx context.Context, ids []uint64) (map[uint64]bool, error) {
	err := s.wait(ctx)
	held := map[uint64]bool{}
	for _, id := range ids {
		if s.copies.has(id) {
			held[id] = true
		}
	}
	return held, err
}

// offer has m keep an orphan, unless it does so or enough others do.
func (s *Store) offer(ctx context.Context, g group, o Orphan, m coord.Member) error {
	s.mu.RLock()
	needed := s.isShort(g, o.ID) && !slices.Contains(s.keepers[o.ID], m.ID)
	s.mu.RUnlock()
	if !needed {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*timeout(o.Size))
	defer cancel()
	o.Holders = []string{g.self.ID}
	keeper, err := peer.CallJSON[keepRequest, string](ctx, s.node, m.Addr, keepPath, keepRequest{o, s.copies.has(o.ID - 1)})
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.keepers[o.ID], keeper) {
		s.keepers[o.ID] = append(s.keepers[o.ID], keeper)
	}
	return nil
}

// serveKeep answers with this disk's ID once it has a sound copy of the orphan, or has found that nothing needs one.
func (s *Store) serveKeep(ctx context.Context, req keepRequest) (string, error) {
	if err := s.wait(ctx); err != nil {
		return "", err
	}
	self := s.cluster.Self().ID
	if s.abandoned.Contains(req.ID) {
		return self, nil
	}
	if req.Beside && !s.copies.has(req.ID-1) && !s.abandoned.Contains(req.ID-1) {
		return "", errors.New("this node lacks the file that the label goes with")
	}
	s.DoubtOrphans()
	s.mu.Lock()
	if !s.named[req.ID] { // before the copy is written, or its ticket could expire it
		s.orphans[req.ID] = Orphan{Ref{Name: req.Name, Object: req.Object}, req.Label}
	}
	s.mu.Unlock()
	if err := s.fetchOrphan(ctx, req.Orphan); err != nil {
		return "", err
	}
	s.mu.RLock()
	_, orphan := s.orphans[req.ID]
	holders := append(slices.Clone(s.keepers[req.ID]), self)
	s.mu.RUnlock()
	if orphan && s.announce != nil {
		return self, s.announce(ctx, holders)
	}
	return self, nil
}

// fetchOrphan makes sure of a sound local copy.
func (s *Store) fetchOrphan(ctx context.Context, o Orphan) error {
	if s.copies.has(o.ID) && s.verify(ctx, o.Name, o.Object, nil) == nil {
		return nil
	}
	if !s.hasRoomFor(o.diskSize()) {
		return errors.New("this node keeps its remaining room for new files")
	}
	content, err := s.askLive(ctx, newReadRequest(o.Name, o.Object, 0, o.Size), o.Holders)
	if err != nil {
		return err
	}
	return s.copies.write(o.Object, Ticket{}, bytes.NewReader(content))
}
