package edge

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/lru"
	"tracefold/internal/edge/position"
	"tracefold/internal/link"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// The center holds one more copy of each file of digests. The shipper sends it the files, and lists again in etcd those
// that the region has forgotten, as after a restore. When a file is only at the center, intake reads it through the shipper.

const centerDigestsPath = "/edge/center-digests"

// errNoCenterCopy means that the center lacks the file, or that the link is cut. A request does not wait for either to change,
// as a sender whose clock stands still would then be refused for as long as the link is.
var errNoCenterCopy = peer.Sentinel("edge/no-center-copy", "the center cannot give that file of digests")

var errConnecting = errors.New("the region is connecting to the center")

// listWait is the longest that a node which has just started holds old requests, for the shipper to list the center's files.
const listWait = 7 * time.Second

// centerDigests is the shipper's part.
type centerDigests struct {
	position func() bool               // whether the link is
	listed   atomic.Bool               // the center's files are in etcd
	thread   atomic.Pointer[link.Lane] // while a center answers
	fetching singleflight.Group

	mu    sync.Mutex
	files *lru.Cache[string, []byte]
}

type fileRange struct {
	Name         string
	Offset, Size int64
}

// serve answers another node's intake. The fetch outlasts the request, so that the sender's next try finds the file here.
func (c *centerDigests) serve(ctx context.Context, r fileRange) ([]byte, error) {
	if r.Name == "" { // it asks only whether the list is whole, as far as it can be
		if c.listed.Load() || c.position() {
			return nil, nil
		}
		return nil, errConnecting
	}
	select {
	case got := <-c.fetching.DoChan(r.Name, func() (any, error) { return c.fetch(r.Name) }):
		file, _ := got.Val.([]byte)
		if got.Err != nil {
			return nil, got.Err
		}
		if r.Offset < 0 || r.Size < 0 || r.Offset+r.Size > int64(len(file)) {
			return nil, errNoCenterCopy
		}
		return file[r.Offset:][:r.Size], nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *centerDigests) fetch(name string) ([]byte, error) {
	c.mu.Lock()
	file, cached := c.files.Get(name)
	c.mu.Unlock()
	thread := c.thread.Load()
	if cached || c.position() {
		return file, nil
	}
	if thread == nil {
		return nil, errConnecting
	}
	file, err := thread.DigestFile(strings.TrimPrefix(name, position.DigestsDir))
	if len(file) > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.files.Add(name, file, len(file))
	}
	return file, err
}

// readAtCenter reads part of a file of digests that only the center has.
func (e *Edge) readAtCenter(ctx context.Context, r fileRange) ([]byte, error) {
	shipper, ok := link.ShipperOf(e.env.Cluster)
	if !ok {
		return nil, errConnecting
	}
	return peer.CallBytes(ctx, e.env.Peer, shipper.Addr, centerDigestsPath, r)
}

// awaitDigestList closes e.digestsListed once this node knows of the center's files, or has waited long enough.
// A region cannot tell whether it was rebuilt or restored, and senders that were retrying are the first to reach it.
func (e *Edge) awaitDigestList(ctx context.Context) {
	defer close(e.digestsListed)
	if _, err := e.view.Await(ctx, func(s *position.Snapshot) bool { return !s.Heard.IsZero() }); err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	for pause := time.Duration(0); clock.Sleep(ctx, pause); pause = 100 * time.Millisecond {
		if _, err := e.readAtCenter(ctx, fileRange{}); err == nil {
			seq := e.view.Current().Seq() // the next log position follows what the shipper has written
			_, _ = e.view.Await(ctx, func(s *position.Snapshot) bool { return s.Seq() > seq })
			return
		}
	}
}

// holdIfOld waits for awaitDigestList, if a batch may have been sent before this node started.
func (e *Edge) holdIfOld(ctx context.Context, b *record.Batch) error {
	select {
	case <-e.digestsListed:
		return nil
	default:
	}
	now := e.view.Current().Now()
	if d, _ := b.Digest(); d.End > now-int64(time.Since(e.started)) && d.End < now+int64(span.MaxEarly) {
		return nil
	}
	select {
	case <-e.digestsListed:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// shareDigests keeps the center's files of digests in step with the region's, until ctx ends.
func (e *Edge) shareDigests(ctx context.Context, thread *link.Lane) {
	e.atCenter.thread.Store(thread)
	defer e.atCenter.thread.CompareAndSwap(thread, nil)
	var shared map[string]bool // by name
	for pause := time.Duration(0); clock.Sleep(ctx, pause); pause = max(e.schedule.Window/4, time.Second) {
		snap, err := e.view.Await(ctx, func(s *position.Snapshot) bool { return s.State != nil })
		if err == nil && shared == nil {
			shared, err = e.adoptDigests(ctx, thread, snap)
		}
		if err == nil {
			e.atCenter.listed.Store(true)
			shared, err = e.sendDigests(ctx, thread, snap, shared)
		}
		if err != nil && ctx.Err() == nil {
			slog.Debug("The digests of requests could not be shared with the center yet", "error", err)
		}
	}
}

// adoptDigests lists in etcd the center's files that the region does not know, the newest first. It returns the names of all the center's files.
func (e *Edge) adoptDigests(ctx context.Context, thread *link.Lane, snap *position.Snapshot) (map[string]bool, error) {
	names, err := thread.DigestNames()
	if err != nil {
		return nil, err
	}
	known, shared := map[string]bool{}, map[string]bool{}
	for _, d := range snap.Digests {
		known[d.File.Name] = true
	}
	for _, name := range slices.Backward(names) {
		if shared[position.DigestsDir+name] = true; known[position.DigestsDir+name] {
			continue
		}
		heading, err := thread.DigestHeading(name)
		if err != nil {
			return nil, err
		}
		d := new(position.Digests)
		if json.Unmarshal(heading, d) != nil { // it has just expired
			continue
		}
		d.AtCenter, d.Accepting = true, snap.Last().Accepting
		for listed := false; !listed; { // the region may have its own file of that window
			d.Window++
			if listed, err = e.env.Cluster.Txn(ctx, []coord.Cond{d.Absent()}, d.Put()); err != nil {
				return nil, err
			}
		}
	}
	return shared, nil
}

// sendDigests sends the files that were not shared before, and returns the names of those that now are.
// A file waits until the center has every model with spans of its requests. If the region were lost sooner, a resend would be dropped that was never counted.
func (e *Edge) sendDigests(ctx context.Context, thread *link.Lane, snap *position.Snapshot, before map[string]bool) (shared map[string]bool, failed error) {
	shared = map[string]bool{}
	confirmed := e.spool.Confirmed()
	for _, d := range snap.Digests {
		name, last := d.File.Name, e.schedule.Of(e.schedule.End(d.Window)+int64(e.schedule.Grace))
		if shared[name] = before[name]; shared[name] || d.AtCenter || confirmed.Before(time.Unix(0, last)) || ctx.Err() != nil {
			continue
		}
		heading, _ := json.Marshal(d) // it is counts-only data
		file, err := e.env.Store.Get(ctx, name)
		if err == nil {
			err = thread.KeepDigests(strings.TrimPrefix(name, position.DigestsDir), heading, file)
		}
		if shared[name] = err == nil || errors.Is(err, store.ErrLost); !shared[name] {
			failed = err
		}
	}
	return shared, failed
}
