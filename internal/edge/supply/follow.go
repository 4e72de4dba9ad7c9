package supply

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

// laterBytes bounds the later spans that wait on one node.
const laterBytes = 4 << 20

// following is the exemplars whose later spans a node passes on. A trace has no
// end marker, so its work may go on after the rings were searched for it.
type following struct {
	adding sync.Mutex
	traces atomic.Pointer[followedSet] // replaced whole, as intake reads it for every trace
	grown  chan struct{}               // there are traces that the file lacks
}

// followedSet has a bit for each trace in front of its map. Nearly all traces are not followed, and the bits stay in the cache.
type followedSet struct {
	byID map[span.TraceID]*followed
	bits [1 << 10]uint64
}

func bitOf(id span.TraceID) uint64 {
	return (binary.LittleEndian.Uint64(id[:]) ^ binary.BigEndian.Uint64(id[8:])) * 0x9e3779b97f4a7c15 >> 48
}

func newFollowedSet(byID map[span.TraceID]*followed) *followedSet {
	s := &followedSet{byID: byID}
	for id := range byID {
		s.bits[bitOf(id)/64] |= 1 << (bitOf(id) % 64)
	}
	return s
}

func (s *followedSet) mayHave(id span.TraceID) bool {
	return s.bits[bitOf(id)/64]>>(bitOf(id)%64)&1 != 0
}

// followedFile keeps the followed traces over a restart.
const followedFile = "followed-traces"

var followedFormat = codec.Format{Name: "list of followed traces", Magic: "TFXF", Version: 1}

// load follows the traces that an earlier run of the node did. If it cannot, the center still says through when they are complete.
func (f *following) load(fs vfs.FS) {
	f.grown = make(chan struct{}, 1)
	b, err := vfs.ReadFile(fs, followedFile)
	if err == nil {
		b, err = followedFormat.Unwrap(b)
	}
	if err != nil {
		if !errors.Is(err, os.ErrNotExist) {
			slog.Warn("The later spans of recent exemplars will not be passed on", "error", err)
		}
		return
	}
	traces := map[span.TraceID]*followed{}
	for in := codec.NewReader(b); in.Len() > 0 && in.Err() == nil; {
		var id span.TraceID
		copy(id[:], in.Take(len(id)))
		traces[id] = &followed{kinds: exact.Kinds(in.Byte()), until: time.Unix(0, int64(in.Uint64()))}
	}
	f.traces.Store(newFollowedSet(traces))
}

// save writes the file whenever more traces are followed, until ctx ends. No search waits for it.
func (f *following) save(ctx context.Context, fs vfs.FS) {
	for {
		select {
		case <-f.grown:
		case <-ctx.Done():
			return
		}
		var b []byte
		for id, t := range f.traces.Load().byID {
			b = binary.LittleEndian.AppendUint64(append(append(b, id[:]...), byte(t.kinds)), uint64(t.until.UnixNano()))
		}
		if err := vfs.WriteAtomic(fs, followedFile, followedFormat.Wrap(nil, b)); err != nil {
			slog.Warn("The list of followed exemplars was not saved", "error", err)
		}
	}
}

type followed struct {
	kinds exact.Kinds
	until time.Time
	bytes atomic.Int64 // passed on so far
}

// add follows more traces, each with its exact.Kinds, and forgets those whose time is up.
func (f *following) add(ids []span.TraceID, kinds []byte) {
	f.adding.Lock()
	defer f.adding.Unlock()
	next, now := map[span.TraceID]*followed{}, time.Now()
	if old := f.traces.Load(); old != nil {
		next = maps.Clone(old.byID)
	}
	maps.DeleteFunc(next, func(_ span.TraceID, t *followed) bool { return now.After(t.until) })
	for i, id := range ids {
		next[id] = &followed{kinds: exact.Kinds(kinds[i]), until: now.Add(exact.FollowFor)}
	}
	f.traces.Store(newFollowedSet(next))
	select {
	case f.grown <- struct{}{}:
	default:
	}
}

// get returns a trace whose spans are still wanted, or nil.
func (f *following) get(id span.TraceID) *followed {
	if traces := f.traces.Load(); traces != nil && traces.mayHave(id) {
		if t := traces.byID[id]; t != nil && t.bytes.Load() <= traceBytes && time.Now().Before(t.until) {
			return t
		}
	}
	return nil
}

func (f *following) has(id span.TraceID) bool { return f.get(id) != nil }

// piece returns later spans of the trace as the center takes them.
func (t *followed) piece(p exact.Piece) exact.Piece {
	p.Kinds, p.Marks = t.kinds, p.Marks|exact.Follows
	if t.bytes.Add(int64(len(p.OTLP))) > traceBytes {
		p.OTLP, p.Marks = nil, p.Marks|exact.Truncated
	}
	return p
}

// laterSpans holds spans of followed traces. Of those that do not fit it keeps one mark for each trace.
type laterSpans struct {
	pieces []exact.Piece
	bytes  int
	cut    map[span.TraceID]bool
}

func (l *laterSpans) add(limit int, pieces ...exact.Piece) {
	for i, p := range pieces {
		if l.cut[p.Trace] {
			continue
		}
		if size := exact.Size(pieces[i : i+1]); p.Marks&exact.Truncated == 0 && l.bytes+size <= limit {
			l.bytes += size
		} else {
			if p.OTLP, p.Marks = nil, p.Marks|exact.Truncated; l.cut == nil {
				l.cut = map[span.TraceID]bool{}
			}
			l.cut[p.Trace] = true
		}
		l.pieces = append(l.pieces, p)
	}
}

// packLater returns later spans, compressed to at most half of what the exemplars have saved up. The smallest go first.
func (c *uploader) packLater(pieces []exact.Piece) []byte {
	slices.SortStableFunc(pieces, func(a, b exact.Piece) int { return len(a.OTLP) - len(b.OTLP) })
	for limit := exact.Size(pieces); ; limit /= 2 {
		var fitting laterSpans
		fitting.add(limit, pieces...)
		if packed := exact.Compress(fitting.pieces); limit == 0 || float64(len(packed)) <= c.exemplars.left/2 {
			c.exemplars.left -= float64(len(packed))
			return packed
		}
	}
}
