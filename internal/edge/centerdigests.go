package edge

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/lru"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/link"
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

// listWait is for how long after the group has opened old requests wait for the shipper to list the center's files.
const listWait = 7 * time.Second

// centerDigests is the shipper's part.
type centerDigests struct {
	cut      func() bool               // whether the link is
	lane     atomic.Pointer[link.Lane] // while a center answers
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
	lane := c.lane.Load()
	if cached || c.cut() {
		return file, nil
	}
	if lane == nil {
		return nil, errConnecting
	}
	file, err := lane.DigestFile(strings.TrimPrefix(name, position.DigestsDir))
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

// awaitCentersDigests returns the region's records. If the group has just opened, and a batch is old enough to be in a model
// at the center, it first waits a little for the center's files to be listed. A region cannot tell whether it was restored,
// and senders that were retrying are the first to reach it.
func (e *Edge) awaitCentersDigests(ctx context.Context, b *record.Batch) *position.Snapshot {
	snap := e.view.Current()
	listed := func(s *position.Snapshot) bool { return s.Answer != nil && s.Answer.Contested == s.State.Contested }
	if snap.State == nil || listed(snap) {
		return snap
	}
	opened := snap.State.Contested
	if d, _ := b.Digest(); d.End > opened-int64(e.schedule.Grace) && d.End < opened+int64(span.MaxEarly) {
		return snap
	}
	ctx, cancel := context.WithTimeout(ctx, listWait-time.Duration(snap.Now()-opened))
	defer cancel()
	_, _ = e.view.Await(ctx, listed)
	return e.view.Current()
}

// adoptDigests lists in etcd the center's files that the region does not know. It returns the names of all the center's files, or nil if it fails.
func (e *Edge) adoptDigests(ctx context.Context, lane *link.Lane) map[string]bool {
	snap, err := e.view.Await(ctx, func(s *position.Snapshot) bool { return s.State != nil })
	if err != nil {
		return nil
	}
	var known []string
	for _, d := range snap.Digests {
		known = append(known, strings.TrimPrefix(d.File.Name, position.DigestsDir))
	}
	headings, err := lane.ListDigests(known)
	shared, unknown := map[string]bool{}, []dedup.File{}
	for name, heading := range headings {
		var f dedup.File
		if shared[position.DigestsDir+name] = true; json.Unmarshal(heading, &f) == nil {
			unknown = append(unknown, f)
		}
	}
	if err == nil {
		err = leader.AdoptDigests(ctx, e.region(), snap, unknown)
	}
	if err != nil {
		slog.Debug("The center's digests of requests could not be listed yet", "error", err)
		return nil
	}
	return shared
}

// shareDigests sends the center the files that are not shared yet, until ctx ends. It looks half way between two seals, when models leave the link free.
func (e *Edge) shareDigests(ctx context.Context, lane *link.Lane, shared map[string]bool) {
	for window := e.schedule.Window; ; {
		sinceSeal := (time.Duration(e.view.Current().Now()) - e.schedule.Grace) % window
		if !clock.Sleep(ctx, window-(sinceSeal+window/2)%window) {
			return
		}
		if shared == nil {
			shared = e.adoptDigests(ctx, lane)
		} else {
			shared = e.sendDigests(ctx, lane, shared)
		}
	}
}

// sendDigests sends the files that were not shared before, and returns the names of those that now are.
// A file waits until the center counts every span of its requests. If the region were lost sooner, a resend would be dropped that was never counted.
func (e *Edge) sendDigests(ctx context.Context, lane *link.Lane, before map[string]bool) (shared map[string]bool) {
	snap := e.view.Current()
	spooled, err := e.spool.List(ctx)
	if err != nil {
		return before
	}
	counted := snap.State.WholeBefore(snap.State.Next)
	for _, h := range snap.State.Retained {
		if h.Contested && !snap.Judged(h.Window) {
			counted = math.MinInt64
		}
	}
	shared = map[string]bool{}
	for _, d := range snap.Digests {
		name := d.File.Name
		if shared[name] = before[name]; shared[name] || d.AtCenter || len(spooled) > 0 || snap.Waiting() || e.schedule.End(d.Window)+int64(e.schedule.Grace) > counted || err != nil {
			continue
		}
		heading, _ := json.Marshal(d.File) // it has only numbers and texts
		file, failure := e.env.Store.Get(ctx, name)
		if failure == nil {
			err = lane.KeepDigests(strings.TrimPrefix(name, position.DigestsDir), heading, file)
		}
		shared[name] = failure == nil && err == nil || errors.Is(failure, store.ErrLost)
	}
	if err != nil {
		slog.Debug("The digests of requests could not be shared with the center yet", "error", err)
	}
	return shared
}
