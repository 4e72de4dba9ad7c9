package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const putPath, dropPath = "/store/put", "/store/drop"

type putRequest struct {
	Object
	Ticket Ticket
}

// Stage copies data to this node and two others, and returns once two have synced
// it (one, in a group of one). A node that fails or is slow is replaced by the next.
// The file must be named with Ref.Op within 10 minutes. If disks are full, the error
// is syscall.ENOSPC. data must not be changed afterwards, as the last copy may still be on its way.
func (s *Store) Stage(ctx context.Context, name string, data []byte) (Ref, error) {
	return s.StageLabelled(ctx, name, data, nil)
}

// StageLabelled is Stage for a file that nothing could replace. The label says what its
// owner needs to take it back if its name is lost: see Orphan.
func (s *Store) StageLabelled(ctx context.Context, name string, data, label []byte) (Ref, error) {
	return s.StageContent(ctx, name, scratch.Content{scratch.Of(data)}, label)
}

// StageContent is StageLabelled for data that need not be in memory. The label may be nil.
func (s *Store) StageContent(ctx context.Context, name string, data scratch.Content, label []byte) (Ref, error) {
	return s.stage(ctx, name, data, label, rand.Uint64(), group.targets)
}

// StageBeside stores only a label, on disks that have another staged file, unless that is nil. While it has a name,
// repair keeps to its holders too. So a disk that has the label and lacks the other file has deleted it.
func (s *Store) StageBeside(ctx context.Context, name string, label []byte, other *Ref) (Ref, error) {
	if other == nil {
		return s.StageLabelled(ctx, name, nil, label)
	}
	return s.stage(ctx, name, nil, label, other.ID+1, func(g group, object uint64) []coord.Member { // see Store.other
		return slices.DeleteFunc(g.targets(object), func(m coord.Member) bool { return !slices.Contains(other.Holders, m.ID) })
	})
}

// StageOnVoter is StageLabelled with one copy on a voter. So the file outlives all other nodes, as the group does.
func (s *Store) StageOnVoter(ctx context.Context, name string, data, label []byte) (Ref, error) {
	return s.stage(ctx, name, scratch.Content{scratch.Of(data)}, label, rand.Uint64(), group.voterFirst)
}

// KeepOrder has the staging of a labelled file wait a moment for its third copy.
// A healthy disk then has its copies of all earlier files before it gets one of the next.
func (s *Store) KeepOrder() { s.inOrder.Store(true) }

func (s *Store) stage(ctx context.Context, name string, data scratch.Content, label []byte, object uint64, place func(group, uint64) []coord.Member) (Ref, error) {
	if label != nil {
		label = codec.AppendBytes(codec.AppendBytes(nil, name), label)
		if s.owner != "" {
			label = codec.AppendBytes(codec.AppendBytes(label, ""), s.owner) // see origin
		}
	}
	if data = append(slices.Clip(data), scratch.Of(label)); data.Len() > MaxSize {
		return Ref{}, fmt.Errorf("storing %s: %d bytes is over the limit of %d", name, data.Len(), MaxSize)
	}
	if err := s.wait(ctx); err != nil {
		return Ref{}, err
	}
	sum, err := onDisk(ctx, func() (uint64, error) { return sumOf(data) })
	if err != nil {
		return Ref{}, fmt.Errorf("storing %s: %w", name, err)
	}
	s.mu.RLock()
	ref := Ref{Name: name, Object: Object{object, data.Len(), sum, int64(len(label))}, Ticket: s.tickets.newest()}
	s.mu.RUnlock()

	need := min(syncedCopies, s.cluster.Size())
	awaited, targets := need, place(s.group(nil), object)
	if label != nil && s.inOrder.Load() {
		awaited = wantedCopies
	}
	req := putRequest{ref.Object, ref.Ticket}
	ended := make(chan struct{})
	defer close(ended)
	holders, err := hedgeUpTo(ctx, targets, wantedCopies, need, awaited, 5*patience(ref.Size), func(m coord.Member) (string, error) {
		id, err := s.put(m, req, data)
		go func() {
			// A copy that is no longer wanted when it arrives would otherwise stay until its ticket expires.
			if <-ended; err == nil && (ref.Holders == nil || s.discarded.Contains(req.ID)) {
				s.drop(m, req.ID)
			}
		}()
		return id, err
	})
	if len(holders) < need {
		return Ref{}, errors.Join(fmt.Errorf("storing %s: %d of the %d copies needed, with %d nodes live", name, len(holders), need, len(targets)), err)
	}
	ref.Holders = holders
	return ref, nil
}

// other reports whether an object was staged beside a file that still has a name, and whether this node holds that.
func (s *Store) other(o Object) (named, held bool) {
	s.mu.RLock()
	named = s.named[o.ID-1]
	s.mu.RUnlock()
	return named, named && s.copies.has(o.ID-1)
}

func sumOf(data scratch.Content) (uint64, error) {
	var memory []byte
	hash := xxh3.New()
	for _, piece := range data {
		b, err := piece.BytesIn(&memory)
		if err != nil {
			return 0, err
		}
		_, _ = hash.Write(b) // which never fails
	}
	return hash.Sum64(), nil
}

// put returns the ID of the disk that took the copy.
func (s *Store) put(m coord.Member, req putRequest, content scratch.Content) (string, error) {
	data := content.Open()
	defer data.Close()
	ctx, cancel := context.WithTimeout(s.life, timeout(req.Size))
	defer cancel()
	if m.ID == s.cluster.Self().ID {
		return onDisk(ctx, func() (string, error) { return m.ID, s.copies.write(req.Object, req.Ticket, data) })
	}
	id, err := peer.CallUpload(ctx, s.node, m.Addr, putPath, req, data, req.Size)
	return string(id), err
}

// Discard deletes the copies of a staged file, which no transaction may have named or ever name.
func (s *Store) Discard(ref Ref) {
	s.discarded.Add(ref.ID, struct{}{}) // staging returns with two copies, so the third may still be on its way
	var drops sync.WaitGroup
	for _, m := range s.cluster.Live() {
		drops.Go(func() { s.drop(m, ref.ID) })
	}
	drops.Wait()
}

// DiscardUnnamed is Discard for a file that a transaction may have named, but that none can name any more. It spares the file if one has.
func (s *Store) DiscardUnnamed(ctx context.Context, ref Ref) {
	s.mu.RLock()
	named := s.named[ref.ID]
	s.mu.RUnlock()
	if named {
		return
	}
	if _, err := s.lookup(ctx, ref.Name); errors.Is(err, ErrNotFound) { // the cache may lag
		s.Discard(ref)
	}
}

// drop has a node delete its copy of an object. If that fails, the ticket sees to it.
func (s *Store) drop(m coord.Member, object uint64) {
	ctx, cancel := context.WithTimeout(s.life, awayTimeout)
	defer cancel()
	_, _ = peer.CallJSON[uint64, bool](ctx, s.node, m.Addr, dropPath, object)
}

func (s *Store) serveDrop(_ context.Context, object uint64) (bool, error) {
	return s.copies.remove(object), nil
}

// servePut answers with the ID of the disk that took the copy, which is not the one
// the caller meant if this node has just been replaced.
func (s *Store) servePut(ctx context.Context, req putRequest, data io.Reader) ([]byte, error) {
	if err := s.wait(ctx); err != nil {
		return nil, err
	}
	return []byte(s.cluster.Self().ID), s.copies.write(req.Object, req.Ticket, data)
}

// patience is how long a healthy node may take to send size bytes.
func patience(size int64) time.Duration {
	return 100*time.Millisecond + time.Duration(size)*20*time.Nanosecond
}

// timeout is when a transfer of size bytes is given up.
func timeout(size int64) time.Duration {
	return 10*time.Second + time.Duration(size)*time.Microsecond
}

// onDisk runs a call to this node's disk, which nothing can interrupt, and stops waiting for it when ctx ends.
func onDisk[T any](ctx context.Context, call func() (T, error)) (T, error) {
	var value, none T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, fmt.Errorf("this node's disk does not answer: %w", ctx.Err())
	}
}

// hedge runs call on the first width nodes at once, and on one more after each
// failure and each delay, until need have succeeded or all have ended. It returns
// what succeeded, and the errors if that was too little. It leaves calls running.
func hedge[T any](ctx context.Context, nodes []coord.Member, width, need int, delay time.Duration, call func(coord.Member) (T, error)) ([]T, error) {
	return hedgeUpTo(ctx, nodes, width, need, need, delay, call)
}

// hedgeUpTo is hedge, but once need have succeeded it gives others a fifth of the delay, until want have.
func hedgeUpTo[T any](ctx context.Context, nodes []coord.Member, width, need, want int, delay time.Duration, call func(coord.Member) (T, error)) ([]T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, len(nodes))
	started := 0
	start := func() {
		if started < len(nodes) {
			go func(m coord.Member) {
				value, err := call(m)
				results <- result{value, err}
			}(nodes[started])
			started++
		}
	}
	for range width {
		start()
	}
	tick := time.NewTicker(delay)
	defer tick.Stop()
	var values []T
	var errs []error
	var enough <-chan time.Time
	for len(values)+len(errs) < started {
		select {
		case r := <-results:
			if r.err != nil {
				if errs = append(errs, r.err); enough == nil {
					start()
				}
			} else if values = append(values, r.value); len(values) == want {
				return values, nil
			} else if len(values) == need {
				enough = time.After(delay / 5)
				tick.Stop()
			}
		case <-enough:
			return values, nil
		case <-tick.C:
			start()
		case <-ctx.Done():
			return values, ctx.Err()
		}
	}
	return values, errors.Join(errs...)
}
