package store

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const (
	orphansPath = "/store/orphans"

	// After a start, nodes that the group has forgotten get gatherFor to turn up, and known ones awaitFor.
	gatherFor, awaitFor = 10 * time.Second, 30 * time.Second
	// labelTries is how often a label is tried before the orphans are first listed without it.
	labelTries = 5
	// unread stands for the name of an orphan whose label could not be read yet.
	unread = "?"
	// foreign stands for the name of another owner's file, so that it is kept and never offered.
	foreign = "!"
)

// Orphan is a labelled file that had no name when its holders started, or that lost it after it could not be read. Its name may
// have been deleted, or never given, or lost with etcd's data. Only the file's owner can
// tell which, so the store keeps it until it is named again or abandoned.
type Orphan struct {
	Ref   // with the name that it was staged for
	Label []byte
}

// findOrphans reads the orphans' labels, and goes on trying those whose reads fail.
func (s *Store) findOrphans(ctx context.Context) {
	for try := 1; s.readLabels() != nil && try < labelTries; try++ {
		clock.Sleep(ctx, time.Second/labelTries)
	}
	if err := s.readLabels(); err != nil {
		slog.Warn("stored copies have no name and cannot be read; they are kept", "first_err", err)
	}
	close(s.searched)
	for clock.Sleep(ctx, gatherFor) {
		_ = s.readLabels() // which has been logged
	}
}

// readLabels reads the labels that are not known yet, and returns the first error. A copy that
// it cannot read stays an orphan, and one without a label is left to its ticket.
func (s *Store) readLabels() (failure error) {
	s.mu.RLock()
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(s.orphans)), func(id uint64) bool { return s.orphans[id].LabelSize > 0 })
	s.mu.RUnlock()
	for _, id := range ids {
		o, err := s.findOrphan(id)
		s.mu.Lock()
		if _, still := s.orphans[id]; err != nil {
			failure, s.labelErrors[id] = cmp.Or(failure, err), err
		} else if still && o.LabelSize > 0 {
			s.orphans[id] = o
		} else {
			delete(s.orphans, id)
		}
		s.mu.Unlock()
	}
	return failure
}

func (s *Store) findOrphan(id uint64) (Orphan, error) {
	o, from, err := readLabel(s.copies.disk, id)
	if err == nil && from.owner != "" && s.ours != nil && !s.ours(from.owner) {
		slog.Error("A stored file is of another installation or group. It is not used, and only an operator deletes it", "file", path(id), "name", o.Name)
		o.Name, o.Label = foreign, nil
	}
	if err == nil && s.copies.failure(id) != nil { // or its owner would give it up again
		err = s.verify(s.life, o.Name, o.Object, nil)
	}
	return o, err
}

// SetOwner has each new label name an owner. A file whose owner is not ours is no orphan. Call it before Run.
func (s *Store) SetOwner(own string, ours func(owner string) bool) { s.owner, s.ours = own, ours }

// origin is what follows a label. Only release 732badbd named an authority, and those up to c298602d named no owner.
type origin struct{ authority, owner string }

func readLabel(disk vfs.FS, id uint64) (o Orphan, from origin, err error) {
	if o.Object, err = readHeader(disk, id); err != nil || o.LabelSize == 0 {
		return o, from, err
	}
	b, err := readCopy(disk, o.Object, o.DataSize(), o.LabelSize)
	if err != nil {
		return o, from, err
	}
	r := codec.NewReader(b)
	o.Name, o.Label = r.Text(), []byte(r.Text())
	for _, field := range []*string{&from.authority, &from.owner} {
		if r.Len() > 0 {
			*field = r.Text()
		}
	}
	return o, from, r.Err()
}

// AuthorityOf returns the authority that a copy's label names, or "".
func AuthorityOf(disk vfs.FS, file string) string {
	id, _ := strconv.ParseUint(strings.TrimPrefix(file, dir+"/"), 16, 64) // what is no copy then cannot be read
	_, from, _ := readLabel(disk, id)
	return from.authority
}

// OwnOrphans returns the orphans on this node whose names start with one of prefixes.
// A file whose record cannot be read is none, since it still has its name.
func (s *Store) OwnOrphans(ctx context.Context, prefixes ...string) (list []Orphan, err error) {
	select {
	case <-s.searched:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	self := s.cluster.Self().ID
	s.mu.RLock()
	defer s.mu.RUnlock()
	for id, o := range s.orphans {
		if s.copies.has(id) && !s.unreadable[o.Name] && slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(cmp.Or(o.Name, unread), p) }) {
			o.Holders, o.Ticket = []string{self}, s.tickets.newest()
			list = append(list, o)
		}
	}
	return list, nil
}

// Abandon deletes this node's copy of an orphan.
func (s *Store) Abandon(o Orphan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.orphans, o.ID)
	s.abandoned.Add(o.ID, struct{}{})
	s.deleted = append(s.deleted, o.ID)
}

// Orphans is OwnOrphans for the whole group. Just after a start it waits for the other nodes.
func (s *Store) Orphans(ctx context.Context, prefixes ...string) ([]Orphan, error) {
	for {
		list, answered := s.gather(ctx, prefixes)
		up := time.Since(s.started)
		if ctx.Err() == nil && (up > awaitFor || answered >= s.cluster.Size() && (len(list) == 0 || up > gatherFor)) {
			return list, nil
		}
		if !clock.Sleep(ctx, time.Second) {
			return nil, ctx.Err()
		}
	}
}

// OrphansSoFar is Orphans without the wait. It also reports whether every node has answered, and has read all its labels.
func (s *Store) OrphansSoFar(ctx context.Context, prefix string) (list []Orphan, complete bool) {
	all, answered := s.gather(ctx, []string{prefix, unread})
	list = slices.DeleteFunc(all, func(o Orphan) bool { return o.Name == "" })
	return list, len(list) == len(all) && answered >= s.cluster.Size()
}

func (s *Store) gather(ctx context.Context, prefixes []string) (list []Orphan, answered int) {
	live := s.cluster.Live()
	answers := make([][]Orphan, len(live))
	failed := make([]error, len(live))
	var asks sync.WaitGroup
	for i, m := range live {
		asks.Go(func() {
			ctx, cancel := whileLive(ctx, s.cluster, m)
			defer cancel()
			answers[i], failed[i] = peer.CallJSON[[]string, []Orphan](ctx, s.node, m.Addr, orphansPath, prefixes)
		})
	}
	asks.Wait()
	at := map[uint64]int{}
	for i, answer := range answers {
		if failed[i] == nil {
			answered++
		}
		for _, o := range answer {
			if j, ok := at[o.ID]; ok {
				list[j].Holders = append(list[j].Holders, o.Holders...)
			} else {
				at[o.ID], list = len(list), append(list, o)
			}
		}
	}
	return list, answered
}

// whileLive returns a context that ends once m has lost its lease, or after five minutes.
// A node that holds many orphans may take long to read their labels.
func whileLive(ctx context.Context, cluster *coord.Cluster, m coord.Member) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	go func() {
		for clock.Sleep(ctx, time.Second) {
			if !slices.Contains(cluster.Live(), m) {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// ReadOrphan returns an orphan's data. Its errors are those of Get.
func (s *Store) ReadOrphan(ctx context.Context, o Orphan) ([]byte, error) {
	return s.askAll(ctx, o.request(o.Name, 0, MaxSize), o.Holders)
}
