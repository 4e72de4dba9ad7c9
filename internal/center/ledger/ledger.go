package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tracefold/internal/base/background"
	"tracefold/internal/base/lru"
	"tracefold/internal/base/scratch"
	"tracefold/internal/center/bucket"
	"tracefold/internal/link"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// ErrUnavailable means that another node, or a later try, may do better.
var ErrUnavailable = errors.New("this center node cannot answer now")

// syncLimit is how long View waits. It covers an election in etcd.
const syncLimit = 5 * time.Second

// Config is the same on every center node.
type Config struct {
	// Regions are shown even before they report, with windows of length Window.
	Regions []string
	Window  time.Duration

	// Now is the center's time, on which its nodes agree. If it is nil, it is this machine's.
	Now func() time.Time

	// Limits is asked before each expiry. Nothing expires while it fails, or if it is nil.
	Limits func(context.Context) (Limits, error)

	// MemoryBytes is for the models that are being summed; 4 GiB.
	MemoryBytes int64
	// Scratch holds the query indexes of models until they are stored. If it is nil, they stay in memory.
	Scratch *scratch.Space

	// RecordBytes bounds the records of windows. Past it, the oldest are folded early; recordsBytes.
	RecordBytes int64

	// FileBytes bounds a part of a block, and a model with its guide; store.MaxLabelled.
	FileBytes int64

	// Bucket, if set, gets a copy of the ledger and all its files. See upload.go.
	Bucket bucket.Bucket
	// Installation goes into the names of the bucket's objects. Owns, if set, tells which other names the center's nodes have had.
	Installation string
	Owns         func(installation string) bool
	// Beside is what else the bucket gets a copy of.
	Beside []Beside

	// PassUnreadable has a model that cannot be decoded stored, and its window shown as lost, so that its region
	// can go on. It is off, since a mended build could apply the model. Turn it on if the region's spool will
	// fill before there is one. See journal/commit-check.md.
	PassUnreadable bool
}

func (c Config) installation() string { return cmp.Or(c.Installation, "unnamed") }

func (c Config) owns(installation string) bool {
	return installation == c.installation() || c.Owns != nil && c.Owns(installation)
}

func (c Config) recordBytes() int64 { return cmp.Or(c.RecordBytes, recordsBytes) }

func (c Config) fileBytes() int { return int(cmp.Or(c.FileBytes, store.MaxLabelled)) }

func (c Config) now() time.Time {
	if c.Now == nil {
		return time.Now().UTC()
	}
	return c.Now().UTC()
}

// Ledger is one center node's handle on the ledger. It implements link.Receiver and link.Asker.
type Ledger struct {
	cfg     Config
	cluster *coord.Cluster
	files   tieredFiles
	view    atomic.Pointer[View]
	// summing has a slot for each model that is being decoded. One keeps about three cores busy.
	// Those that are still crossing a link have slots of their own, as a link can be slow.
	summing, crossing chan struct{}
	digesting         sync.Map // its keys are the *digesting that are under way
	workspace         workspace
	compacting        chan struct{} // likewise, for each block that is being made
	outOfRoom         atomic.Bool   // the disks had none for the last of those
	turns             chan struct{} // see takeTurn

	chunks  *chunkCache // see readahead.go
	keys    *keyCache
	stalled atomic.Int64 // see hurry.go

	lastTarget atomic.Pointer[knownTarget]

	made made // asks, and what stands in for files that cannot be read

	learning learning

	repairing, replying singleflight.Group
	life                context.Context // ends with Run
	stop                context.CancelFunc
}

// New returns a ledger, which works while Run does.
func New(cluster *coord.Cluster, files *store.Store, cfg Config) *Ledger {
	slots := max(background.Cores()/2, 2)
	l := &Ledger{cfg: cfg, cluster: cluster, summing: make(chan struct{}, slots), crossing: make(chan struct{}, slots)}
	l.life, l.stop = context.WithCancel(context.Background())
	l.turns, l.compacting = make(chan struct{}, min(slots+1, 6)), make(chan struct{}, slots/2)
	l.files = newTieredFiles(files, l)
	l.chunks = newChunkCache(max(cfg.MemoryBytes/8, chunkCacheBytes))
	l.keys = &keyCache{limit: cmp.Or(cfg.MemoryBytes/4, chunkCacheBytes), byWindow: map[int64]map[string][]byte{}}
	l.made.kept = lru.New[string, []byte](madeBytes)
	l.workspace = newWorkspace(cfg.MemoryBytes)
	l.learning.turn = make(chan struct{}, 1)
	empty := emptyView(cfg)
	empty.rev = -1
	l.view.Store(empty)
	return l
}

// Run follows the ledger until ctx ends, and does the work of the regions that this node owns.
func (l *Ledger) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer l.stop()
	tasks.Go(func() { l.tendOrphans(ctx) })
	tasks.Go(func() { l.ownRegions(ctx) })
	if l.cfg.Bucket != nil {
		tasks.Go(func() { l.tendBucket(ctx) })
	}
	l.cluster.Watch(ctx, prefix, func(all bool, changed []coord.Entry) {
		old := l.view.Load()
		base := old
		if all {
			base = emptyView(l.cfg)
			base.copied = l.copied(ctx)
		}
		next := base.with(changed, l.cfg)
		next.noteSightings(old, l.Now())
		l.view.Store(next)
		close(old.replaced)
	})
}

// View returns the ledger with every change made before the call, on any node.
// If it cannot be sure of that, the error is ErrUnavailable.
func (l *Ledger) View(ctx context.Context) (*View, error) {
	v, err := l.latest(ctx)
	if err == nil {
		err = l.checkBucketRead(v)
	}
	return v, err
}

// latest is View for a ledger that may have yet to read its bucket.
func (l *Ledger) latest(ctx context.Context) (*View, error) {
	wait, cancel := context.WithTimeout(ctx, syncLimit)
	defer cancel()
	tick, err := l.cluster.Get(wait, tickKey)
	for err == nil {
		v := l.view.Load()
		if v.rev >= tick.Rev {
			return v, v.err
		}
		select {
		case <-v.replaced:
		case <-wait.Done():
			err = wait.Err()
		}
	}
	return nil, behind(err)
}

func behind(err error) error {
	return fmt.Errorf("%w: it is behind or cut off from its peers: %w", ErrUnavailable, err)
}

// Now returns the center's time. The times in the ledger are of it.
func (l *Ledger) Now() time.Time { return l.cfg.now() }

// Cached returns the last state that this node saw, which may be stale. It is
// for the node's own metrics, and for what an answer needs that is newer than its View.
func (l *Ledger) Cached() *View { return l.view.Load() }

// Heard records a heartbeat, and returns the hash of the region's last entry.
func (l *Ledger) Heard(ctx context.Context, region string, status link.Status) (string, error) {
	dropped, err := l.formerDropped(ctx, region)
	if err != nil {
		return "", err
	}
	pulse := Heartbeat{At: l.Now(), Center: l.cluster.Self().Name, Status: status, Dropped: dropped, Sightings: l.Cached().sightings[region]}
	if pulse.Began, pulse.BeganIn, err = l.began(ctx, region, status); err != nil {
		return "", err
	}
	ops := append(l.Cached().told(region, status), coord.Put(key(region, kindHeartbeat, ""), format.WrapJSON(pulse)))
	if !status.Since.IsZero() && l.First(region).IsZero() { // the first delivery must see it
		ops = append(ops, coord.Put(tickKey, []byte{1}))
	}
	if _, err := l.cluster.Txn(ctx, nil, ops...); err != nil {
		return "", behind(err)
	}
	r, err := l.region(ctx, region)
	if err != nil {
		return "", err
	}
	return r.Hash, nil
}

// Applying reports whether this node is summing any model.
func (l *Ledger) Applying() bool { return len(l.summing)+len(l.crossing) > 0 }

// Model returns a region's model by its hash.
func (l *Ledger) Model(ctx context.Context, region, hash string) ([]byte, error) {
	r, err := l.region(ctx, region)
	if err != nil {
		return nil, err
	}
	for _, records := range [][]*Record{r.Records, r.Conflicts} {
		for _, rec := range slices.Backward(records) {
			if rec.ModelHash == hash && rec.Model.Name != "" {
				return l.bareModel(ctx, rec.Model)
			}
		}
	}
	return nil, errors.New("no such model")
}

// bareModel returns a stored model as its region sent it.
func (l *Ledger) bareModel(ctx context.Context, f File) ([]byte, error) {
	m, err := l.openModel(ctx, f)
	if err != nil {
		return nil, err
	}
	return l.ReadAt(ctx, f, 0, m.BareSize())
}

// region returns the latest state of a region, which may never have been heard of.
func (l *Ledger) region(ctx context.Context, name string) (*Region, error) {
	v, err := l.View(ctx)
	if err != nil {
		return nil, err
	}
	if r := v.Region(name); r != nil {
		return r, nil
	}
	return newRegion(name, l.cfg), nil
}

// change is one transaction on a region.
type change struct {
	region string
	ops    []coord.Op
}

func (c *change) put(kind, name string, v any) {
	c.ops = append(c.ops, coord.Put(key(c.region, kind, name), format.WrapJSON(v)))
}

func (c *change) delete(kind, name string) {
	c.ops = append(c.ops, coord.Delete(key(c.region, kind, name)))
}

func (c *change) deleteFile(f File) {
	for _, name := range f.parts() {
		c.ops = append(c.ops, store.DeleteOp(name))
	}
}

func (l *Ledger) commit(ctx context.Context, c *change, conds ...coord.Cond) (bool, error) {
	return l.cluster.Txn(ctx, conds, append(c.ops, coord.Put(tickKey, []byte{1}))...)
}

// edit commits a change to r's existing records or blocks, with a new
// horizon. It fails if there has been another since r was read.
func (l *Ledger) edit(ctx context.Context, r *Region, c *change, h Horizon, conds ...coord.Cond) (bool, error) {
	c.put(kindHorizon, "", h)
	return l.commit(ctx, c, append(conds, r.sameHorizon())...)
}

func (r *Region) sameHead() coord.Cond { return coord.Unchanged(key(r.Name, kindHead, ""), r.headRev) }

func (r *Region) sameHorizon() coord.Cond {
	return coord.Unchanged(key(r.Name, kindHorizon, ""), r.horizonRev)
}
