package link

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
)

// A fragment's parent may be in any region's model, and only that region has the span index that can find it. The center
// cannot call a region. So the region polls for a Round of lookups, fetches the lists of keys (asks) that it names, and
// sends a Reply.
const (
	routeRound     = "keys/round"
	routeAsk       = "keys/ask"
	routeReply     = "keys/reply"
	routeSpanIndex = "keys/reserve"
)

// Cursor says which lookups a region has answered. It has a time for each region. The answering region has searched its
// span indexes of the windows before its own time, for the keys from each region's windows before that region's time.
type Cursor map[string]time.Time

// Round is the work that takes a region from one Cursor to the next.
type Round struct {
	Region      string
	From, To    Cursor
	SpanIndexes []time.Time            `json:"Reserves"`   // the windows of those that are in reach
	Again       []time.Time            `json:",omitempty"` // those of SpanIndexes that are new though the Cursor is past them
	Asks        map[string][]time.Time // the windows of those that are in reach, by region
	Release     time.Time              // no round will need the span indexes of earlier windows
	Needed      time.Time              // and those before this are thinned before they are passed on, if the region lacks room for them
}

// Asked returns the asks that the round puts to the span index of a window of that length.
func (r *Round) Asked(reserve time.Time, length time.Duration) iter.Seq2[string, time.Time] {
	return func(yield func(string, time.Time) bool) {
		again := slices.ContainsFunc(r.Again, reserve.Equal)
		for region, windows := range r.Asks {
			for _, w := range windows {
				fresh := !reserve.Before(r.From[r.Region]) || !w.Before(r.From[region]) || again
				if fresh && w.Sub(reserve).Abs() <= stitch.Reach+length && !yield(region, w) {
					return
				}
			}
		}
	}
}

// Reply is what a region found in a Round. One without cursors brings some anchors early, and leaves the Round to be done.
type Reply struct {
	From, To Cursor
	Answers  []Answer
}

// Answer is the anchors that one span index had for a Round.
type Answer struct {
	Window     time.Time
	ModelHash  string       // of the span index's model; empty if the span index is gone
	Lacking    bool         `json:",omitempty"` // the span index was thinned, and may have had more
	LacksRoots bool         `json:",omitempty"` // see model.SpanIndex.LacksRoots
	Anchors    []stitch.End `json:"-"`
}

// Asker is the center's side of the exchange. Any node can serve any call, and a repeat does no harm.
type Asker interface {
	// Round waits a while for a region to have work. Without any, only Release and Needed are set.
	Round(ctx context.Context, region string) (*Round, error)
	// Ask returns the stitch.Ask of a region's window, which never changes. It is by trace if that is wanted, and the window's model allows it.
	Ask(ctx context.Context, region string, window time.Time, byTrace bool) (stitch.Ask, error)
	Reply(ctx context.Context, region string, reply *Reply) error
	// TakeSpanIndex takes over the span index of a model that was delivered. Replies then say that it is gone.
	TakeSpanIndex(ctx context.Context, region string, window time.Time, modelHash string, file []byte) error
}

type askName struct {
	Region string
	Window int64 // in Unix milliseconds
	// ByTrace wants an ask by trace if there is one. It then comes packed, and else as its steps.
	ByTrace bool `json:",omitempty"`
}

func (n askName) pack(ask stitch.Ask) []byte {
	if n.ByTrace {
		return ask.Pack()
	}
	return ask.Steps
}

func (n askName) unpack(b []byte) stitch.Ask {
	if n.ByTrace {
		return stitch.UnpackAsk(b)
	}
	return stitch.Ask{Steps: b}
}

// HandleAsks serves an Asker. Call it before Serve.
func (s *Server) HandleAsks(a Asker) {
	s.HandleLane(routeRound, func(ctx context.Context, region string, _ []byte) ([]byte, error) {
		r, err := a.Round(ctx, region)
		if err != nil {
			return nil, err
		}
		return r.pack()
	})
	s.handleFetch(routeAsk, func(ctx context.Context, _ string, name []byte) ([]byte, error) {
		var ask askName
		if err := unpackJSON(name, &ask); err != nil {
			return nil, err
		}
		found, err := a.Ask(ctx, ask.Region, time.UnixMilli(ask.Window), ask.ByTrace)
		return ask.pack(found), err
	})
	s.HandleLane(routeReply, func(ctx context.Context, region string, body []byte) ([]byte, error) {
		reply, err := unpackReply(body)
		if err != nil {
			return nil, err
		}
		return nil, a.Reply(ctx, region, reply)
	})
	s.HandleLane(routeSpanIndex, func(ctx context.Context, region string, body []byte) ([]byte, error) {
		in, of := codec.NewReader(body), new(Answer)
		if err := unpackJSON(in.Bytes(), of); err != nil {
			return nil, err
		}
		return nil, a.TakeSpanIndex(ctx, region, of.Window, of.ModelHash, in.Take(in.Len()))
	})
}

// packedRound has each list of windows as steps in milliseconds, which compress to almost nothing.
type packedRound struct {
	Round
	Steps [][]int64 // of SpanIndexes, and then of Asks in order of region
}

func (r *Round) pack() ([]byte, error) {
	p := packedRound{Round: *r, Steps: [][]int64{stepsOf(r.SpanIndexes)}}
	p.SpanIndexes, p.Asks = nil, map[string][]time.Time{}
	for _, region := range slices.Sorted(maps.Keys(r.Asks)) {
		p.Asks[region], p.Steps = nil, append(p.Steps, stepsOf(r.Asks[region]))
	}
	return packJSON(p)
}

func unpackRound(b []byte) (*Round, error) {
	var p packedRound
	if err := unpackJSON(b, &p); err != nil {
		return nil, err
	}
	if len(p.Steps) != 1+len(p.Asks) {
		return nil, codec.ErrCorrupt
	}
	p.SpanIndexes = windowsOf(p.Steps[0])
	for i, region := range slices.Sorted(maps.Keys(p.Asks)) {
		p.Asks[region] = windowsOf(p.Steps[1+i])
	}
	return &p.Round, nil
}

func stepsOf(windows []time.Time) (steps []int64) {
	var last int64
	for _, w := range windows {
		steps, last = append(steps, w.UnixMilli()-last), w.UnixMilli()
	}
	return steps
}

func windowsOf(steps []int64) (windows []time.Time) {
	var at int64
	for _, step := range steps {
		at += step
		windows = append(windows, time.UnixMilli(at).UTC())
	}
	return windows
}

func (r *Reply) pack() ([]byte, error) {
	b, err := packJSON(r)
	b = codec.AppendBytes(nil, b)
	for _, a := range r.Answers {
		b = codec.AppendBytes(b, (&stitch.Links{Anchors: a.Anchors}).Encode(nil))
	}
	return b, err
}

func unpackReply(b []byte) (*Reply, error) {
	in, r := codec.NewReader(b), new(Reply)
	if err := unpackJSON(in.Bytes(), r); err != nil {
		return nil, err
	}
	for i := range r.Answers {
		links, err := stitch.Decode(in.Bytes(), false, nil)
		if err != nil {
			return nil, err
		}
		r.Answers[i].Anchors = links.Anchors
	}
	return r, in.Err()
}
