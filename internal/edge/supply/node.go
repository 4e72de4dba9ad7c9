// Package supply is a region's end of real traces. Every node keeps a ring of
// requests, takes the uniform sample and notes exemplars. The node that ships the
// models gathers these, and answers the center's recalls, on the link's lane.
//
// Real traces are best effort, and never add to a count. They are not replicated, so a crash loses the sample and
// exemplars that were not yet sent. Each message to the center lists the gaps in what it covers.
package supply

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/ring"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
)

const (
	// DefaultOneIn is the default of Config.OneIn.
	DefaultOneIn = 256

	collectPath, findPath = "/real/collect", "/real/find"
	// poolBytes bounds the sample that waits on one node: its own and its neighbour's.
	poolBytes = 16 << 20
	// lookups is how many of those for recalls and exemplars may run on one node at once.
	lookups = 2
	// exemplarReach is how much of a ring is searched for exemplars. Each round reads up to a hundredth of that.
	exemplarReach = 16 << 30
)

// Config is the same on all of a region's nodes, but for the sizes in Ring.
type Config struct {
	Ring          ring.Config
	OneIn         int // the sample keeps at most one trace in so many; negative for none
	Window        time.Duration
	BitsPerSecond int64 // of the link
	// Spooled reports whether models wait for the link. The sample and the exemplars
	// then wait on their nodes.
	Spooled func() bool
}

// Node is one edge node's part. It is safe for concurrent use.
type Node struct {
	cfg        Config
	least      exact.Level
	fs         vfs.FS
	cluster    *coord.Cluster
	peer       *peer.Node
	ring       *ring.Ring
	started    int64
	lookups    chan struct{}
	pacer      pacer
	sampled    chan struct{} // fresh has a piece
	candidates candidates
	following  following
	roll       roll
	uploader   *uploader
	parsing    sync.Mutex // one request at a time is inflated outside intake's budget

	level atomic.Uint32 // the open batch's, or a lower one
	spans atomic.Int64  // since the last collection

	mu           sync.Mutex
	open, handed *batch // handed is kept until the center has it
	fresh        *pool  // not yet mirrored
	log          waitingLog
}

// batch is the sample of what arrived since some time, and the later spans of exemplars.
type batch struct {
	*pool
	later laterSpans
	from  int64
	token uint64
}

// New returns a node that answers its peers, and keeps requests once it is Run.
func New(cfg Config, fs vfs.FS, cluster *coord.Cluster, p *peer.Node) *Node {
	n := &Node{
		cfg: cfg, least: exact.LevelOf(cmp.Or(cfg.OneIn, DefaultOneIn)), fs: fs, cluster: cluster, peer: p, ring: ring.New(fs, cfg.Ring),
		started: time.Now().UnixNano(), lookups: make(chan struct{}, lookups), pacer: newPacer(), sampled: make(chan struct{}, 1), fresh: newPool(0, poolBytes),
	}
	n.roll.cluster = cluster
	n.following.load(fs)
	n.uploader = newUploader(n)
	n.begin(n.least, n.started)
	n.loadWaiting()
	peer.HandleBytes(p, collectPath, n.serveCollect)
	peer.HandleBytes(p, findPath, n.serveFind)
	peer.HandleBytes(p, scanPath, n.serveScan)
	peer.HandleBytes(p, siftPath, n.serveSift)
	peer.HandleBytes(p, estimatePath, n.serveEstimate)
	peer.HandleBytes(p, listPath, n.serveList)
	peer.HandleBytes(p, weighPath, n.serveWeigh)
	peer.HandleData(p, mirrorPath, n.serveMirror)
	return n
}

// RingBytes returns the size of the ring.
func (n *Node) RingBytes() int64 { return n.ring.Size() }

// Run writes the ring, the waiting sample and the list of followed traces, and mirrors the sample until ctx ends.
func (n *Node) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { n.ring.Run(ctx) })
	wg.Go(func() { n.mirror(ctx) })
	wg.Go(func() { n.logWaiting(ctx) })
	wg.Go(func() { n.following.save(ctx, n.fs) })
	n.roll.run(ctx)
}

// Sampled is for intake.Config. It accepts every trace that the sample may want at any later time, and those that are followed.
func (n *Node) Sampled(id span.TraceID) bool { return n.least.Keeps(id) || n.following.has(id) }

// OnStored is for intake.Config. It waits for neither disk nor network.
func (n *Node) OnStored(req intake.Request, b *record.Batch) {
	n.ring.Add(req, b) // first, so that either a search finds the request, or its traces are followed by now
	n.spans.Add(int64(b.Spans()))
	if !b.Lacks(n.following.has) {
		n.take(b)
	} else if err := n.takeAgain(req); err != nil {
		n.take(b)
		n.cutFollowed(b)
	}
}

// takeAgain parses a request anew, as one of its traces came to be followed while it was being stored.
func (n *Node) takeAgain(req intake.Request) error {
	n.parsing.Lock()
	defer n.parsing.Unlock()
	return req.Protobuf(func(request []byte) error {
		b, err := record.NewParser(nil).Traces(request) // intake has blanked the dropped keys
		if err == nil {
			defer b.Release()
			n.take(b)
		}
		return err
	})
}

// cutFollowed marks a batch's followed traces as lacking spans.
func (n *Node) cutFollowed(b *record.Batch) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for id := range b.Traces() {
		if t := n.following.get(id); t != nil {
			n.open.later.add(laterBytes, t.piece(exact.Piece{Trace: id, Marks: exact.Truncated, Arrived: time.Now().UnixNano()}))
		}
	}
}

// take keeps a batch's spans that are in the sample, or followed.
func (n *Node) take(b *record.Batch) {
	level := exact.Level(n.level.Load())
	wanted := func(id span.TraceID) bool { return level.Keeps(id) && n.wants(id) || n.following.has(id) }
	b.Extract(wanted, func(id span.TraceID, otlp []byte) {
		n.mu.Lock()
		defer n.mu.Unlock()
		piece := exact.Piece{Trace: id, Kinds: exact.Sample, OTLP: otlp, Arrived: time.Now().UnixNano()}
		if otlp == nil {
			piece.Marks = exact.Truncated
		}
		if t := n.following.get(id); t != nil {
			later := t.piece(piece)
			n.open.later.add(laterBytes, later)
			n.log.add(later)
		}
		if !level.Keeps(id) {
			return
		}
		n.open.add(piece)
		n.fresh.add(piece)
		n.log.add(piece)
		select {
		case n.sampled <- struct{}{}:
		default:
		}
	})
}

func (n *Node) wants(id span.TraceID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.open.wants(id)
}

func (n *Node) begin(level exact.Level, now int64) {
	n.open = &batch{pool: newPool(max(level, n.least), poolBytes), from: now, token: rand.Uint64()}
	n.level.Store(uint32(n.open.level))
}

// collection asks a node for its sample.
type collection struct {
	Level     exact.Level // from now on
	Bytes     int
	Delivered uint64 // the Token of a report whose sample the center has
}

// report heads a node's sample and its later spans, which are marked as following.
type report struct {
	From       int64
	Level      exact.Level
	Token      uint64
	First      bool // the center has no earlier sample of this run of the node
	Spans      int64
	RingSince  int64
	Candidates []candidate
}

func (n *Node) serveCollect(_ context.Context, c collection) ([]byte, error) {
	n.mu.Lock()
	parts := []*batch{n.open}
	if n.handed != nil && n.handed.token != c.Delivered {
		parts = []*batch{n.handed, n.open}
	}
	out := &batch{pool: newPool(0, min(c.Bytes, poolBytes)), from: parts[0].from, token: n.open.token}
	for _, part := range parts {
		out.raise(part.level)
		out.add(part.pieces...)
		out.later.add(min(c.Bytes/4, laterBytes), part.later.pieces...)
	}
	n.handed = out
	n.log.renew()
	n.begin(c.Level, time.Now().UnixNano())
	n.mu.Unlock()

	since, _ := n.ring.Reach()
	return exact.PackPlain(report{
		From: out.from, Level: out.level, Token: out.token, First: out.from == n.started,
		Spans: n.spans.Swap(0), RingSince: since, Candidates: n.candidates.take(),
	}, slices.Concat(out.pieces, out.later.pieces)), nil
}

// lookup asks a node for what its ring has of some traces. See ring.Search.
type lookup struct {
	IDs               []byte // 16 bytes each
	TraceBytes, Bytes int
	Within            time.Duration
	Follow            []byte // if the traces are exemplars, the exact.Kinds of each
	From, To, Newest  int64
	Paced             bool // it is part of a search

	skip func(coord.Member) bool // if set, chooses nodes that are not to be asked
}

func splitIDs(joined []byte) (ids []span.TraceID) {
	for id := range slices.Chunk(joined[:len(joined)&^15], 16) {
		ids = append(ids, span.TraceID(id))
	}
	return ids
}

// finding heads the answer to a lookup.
type finding struct {
	Walked int
	Since  int64
	Gaps   []exact.Gap `json:"Lapses"`
	Late   bool        // the time ran out
}

func (n *Node) serveFind(ctx context.Context, s lookup) ([]byte, error) {
	want := ring.Search{Traces: splitIDs(s.IDs), TraceBytes: s.TraceBytes, Bytes: s.Bytes, From: s.From, To: s.To, Newest: s.Newest}
	if len(s.Follow) == len(want.Traces) { // before the search, so that no span falls between the two
		n.following.add(want.Traces, s.Follow)
	}
	ctx, cancel := context.WithTimeout(ctx, s.Within)
	defer cancel()
	if s.Paced {
		want.Pace = n.pacer.run
	} else {
		leave, err := enter(ctx, n.lookups)
		if err != nil {
			return nil, err
		}
		defer leave()
	}
	found := n.ring.Find(ctx, want)
	return exact.PackPlain(finding{found.Walked, found.Since, found.Gaps, ctx.Err() != nil}, found.Pieces), nil
}

// Status is how real traces are doing.
type Status struct {
	// RecallSeconds is how far back the shortest ring reaches. On a node that is
	// not shipping, it is that node's own.
	RecallSeconds int64 `json:"recall_seconds"`
	// SampleOneIn is the rate of the uniform sample, or 0 if there is none.
	SampleOneIn int64 `json:"sample_one_in"`
}

// Status returns this node's view.
func (n *Node) Status() (s Status) {
	since, _ := n.ring.Reach()
	reach := time.Since(time.Unix(0, since))
	if region := n.uploader.reach.Load(); region > 0 {
		reach = min(reach, time.Duration(region))
	}
	s.RecallSeconds = int64(max(reach, 0).Seconds())
	if level := exact.Level(n.level.Load()); level < exact.None {
		s.SampleOneIn = 1 << level
	}
	return s
}
