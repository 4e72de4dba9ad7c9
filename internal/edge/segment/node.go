package segment

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// ErrUnavailable is Append's error while too few nodes can take a copy.
var ErrUnavailable = errors.New("too few nodes can store data")

// Options tune a Node. A zero field takes its default.
type Options struct {
	Beat      time.Duration // least time between two group commits: 15 ms
	RollAfter time.Duration // a segment ends this long after its first frame: 15 s
	RollBytes int64         // or at this size: 128 MiB
	Patience  time.Duration // how long a Repairer waits before Stuck, Away or Lost: 20 s
	Scrub     time.Duration // how often a finished copy is verified: 5 min
	MaxBytes  int64         // the node takes no appends while its copies fill this much: no limit
	Reserve   int64         // nor while its disk has less than this free: none
	Remember  int64         // the most bytes of new frames that are read from memory: 64 MiB
	Dropped   []string      // the attribute keys that no frame from this node has had since intake
	Owner     string        // ends the name of this node's writer: none
	// InTouch reports whether the node has just heard from its region in some other way: never.
	InTouch func() bool
	// Overloaded reports whether the region needs its CPU more than quick answers, so that late ones must not shorten the beat: never.
	Overloaded func() bool
	// Arrived returns when a frame's payload arrived, in Unix nanoseconds, or 0 if it cannot tell: 0.
	Arrived func(payload []byte) int64
}

func (o Options) withDefaults() Options {
	o.Beat = cmp.Or(o.Beat, 15*time.Millisecond)
	o.RollAfter = cmp.Or(o.RollAfter, 15*time.Second)
	o.RollBytes = cmp.Or(o.RollBytes, 128<<20)
	o.Patience = cmp.Or(o.Patience, 20*time.Second)
	o.Scrub = cmp.Or(o.Scrub, 5*time.Minute)
	o.MaxBytes = cmp.Or(o.MaxBytes, unbounded)
	o.Remember = cmp.Or(o.Remember, 64<<20)
	if o.InTouch == nil {
		o.InTouch = func() bool { return false }
	}
	if o.Overloaded == nil {
		o.Overloaded = func() bool { return false }
	}
	if o.Arrived == nil {
		o.Arrived = func([]byte) int64 { return 0 }
	}
	return o
}

// env is what the parts of a Node share.
type env struct {
	cluster *coord.Cluster
	peers   *peer.Node
	opts    Options

	life   context.Context // ends with Run
	stop   context.CancelFunc
	taskMu sync.Mutex
	tasks  sync.WaitGroup
}

// Node is one node's segment writer and holder of copies. Its methods are safe
// for concurrent use.
type Node struct {
	*env
	writer         *writer
	holder         *holder
	short          atomic.Int64 // see Filled; -1 until it is known
	size, draining atomic.Int64 // see sizeFile
}

// New returns a Node that keeps its copies in the directory "segments" of fs,
// and adds its handlers to peers. It does nothing until Run.
func New(fs vfs.FS, cluster *coord.Cluster, peers *peer.Node, opts Options) *Node {
	n := &Node{env: &env{cluster: cluster, peers: peers, opts: opts.withDefaults()}}
	n.life, n.stop = context.WithCancel(context.Background())
	n.holder = newHolder(fs, n.opts)
	n.writer = newWriter(n.env, n.hold)
	n.short.Store(-1)
	n.handle()
	return n
}

// Run writes and holds segments until ctx ends, and then returns nil. It fails
// only if it cannot read its directory. Call it once.
func (n *Node) Run(ctx context.Context) error {
	defer n.shutDown()
	if err := n.holder.load(); err != nil {
		return err
	}
	if err := n.findDoubted(); err != nil {
		return err
	}
	sizeFiles, err := n.recallSize()
	if err != nil {
		return err
	}
	close(n.holder.loaded)
	n.spawn(func(ctx context.Context) { n.rememberSize(ctx, sizeFiles) })
	startedEmpty := n.Bytes() == 0
	n.spawn(func(ctx context.Context) { n.catchUp(ctx, startedEmpty) })
	n.spawn(n.writer.stock)
	n.spawn(n.writer.supervise)
	n.spawn(n.holder.scrub)
	<-ctx.Done()
	return nil
}

func (e *env) shutDown() {
	e.taskMu.Lock()
	e.stop()
	e.taskMu.Unlock()
	e.tasks.Wait()
}

// epochPrefix begins the ID of every segment that this node registers in the group's present epoch.
func (e *env) epochPrefix() string { return strconv.FormatInt(e.cluster.Epoch(), 36) + "_" }

// OfThisEpoch reports whether a segment was registered in that epoch.
func (e *env) OfThisEpoch(id ID) bool { return strings.HasPrefix(string(id), e.epochPrefix()) }

// spawn runs task in the background, unless Run has ended. Run waits for it.
func (e *env) spawn(task func(context.Context)) {
	e.taskMu.Lock()
	defer e.taskMu.Unlock()
	if e.life.Err() == nil {
		e.tasks.Go(func() { task(e.life) })
	}
}

// Append adds one frame, and returns nil once two nodes have synced it (one, in
// a region of one node). After an error the frame may or may not be kept.
//
// encode appends the frame's payload to dst, under the writer's lock, and must
// not keep dst. No payload may begin with a zero and "hole". fresh is true for the first frame of a segment. Each frame
// follows the one encoded before it in the same segment, unless it is fresh.
// If the segment fails, encode is called again for another, and both frames
// may be kept. encode may return nil to give up.
func (n *Node) Append(ctx context.Context, encode func(dst []byte, fresh bool) []byte) error {
	return n.writer.append(ctx, encode)
}

// Frames yields the payloads in [from, to) of the local copy, verified. Each
// is valid until the next, and must not be changed. from and to are 0 or a State.Length. It ends with an
// error if the copy is absent, short or damaged, or at a hole; the Repairer repairs damage.
func (n *Node) Frames(id ID, from, to int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for payload, err := range n.frames(id, from, to) {
			if isHole(payload) {
				payload, err = nil, errHole
			}
			if !yield(payload, err) || err != nil {
				return
			}
		}
	}
}

// frames is Frames with the holes.
func (n *Node) frames(id ID, from, to int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if err := n.holder.ready(n.life); err != nil {
			yield(nil, err)
			return
		}
		for run, err := range n.holder.runs(n.life, id, from, to) {
			if err != nil {
				yield(nil, err)
				return
			}
			for payload := range payloads(run) {
				if !yield(payload, nil) {
					return
				}
			}
		}
	}
}

// Holders returns the Member.IDs that etcd lists for a segment now.
func (n *Node) Holders(ctx context.Context, id ID) ([]string, error) {
	r, err := getRecord(ctx, n.cluster, id)
	return r.Holders, err
}

// Bytes is the size of this node's copies.
func (n *Node) Bytes() int64 { return n.holder.bytes.Load() }

// sleep waits for d or for wake, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// signal wakes the receiver of c, which has room for one value.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
