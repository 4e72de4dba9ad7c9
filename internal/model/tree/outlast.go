package tree

import (
	"math"
	"math/bits"

	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// What Finish says of a span that ends well after its parent. It is Alone if no ancestor waits for it.
const (
	AwaitedNear = Behind // it ends within its grandparent, as a streamed response does behind a proxy
	AwaitedFar  = Close  // it ends within a higher ancestor
	Queued      = Last   // it is a consumer that starts after its producer has ended, and its Gap is the Wait
)

// Outlasts reports whether the span ends well after its parent.
func (p Place) Outlasts() bool { return p == Async || p == Beyond }

// maxHeld bounds the ancestors that may hold a span, so that a long chain costs little.
const maxHeld = 16

// Outlast completes the timing of span i, which Outlasts. parents has -1 for a top.
func (t *Timing) Outlast(spans []span.Skeleton, parents []int32, i int32) {
	s, parent := &spans[i], &spans[parents[i]]
	if t.Place == Beyond && s.Kind == span.KindConsumer && parent.Kind == span.KindProducer {
		t.Finish, t.Gap = Queued, uint8(WaitOf(s.Start-parent.End))
		return
	}
	t.Finish = Alone // its stage may have had no awaited span to win it
	for up, above := 0, parents[parents[i]]; above >= 0 && up < maxHeld; up, above = up+1, parents[above] {
		if s.End <= spans[above].End {
			t.Finish = AwaitedNear + Finish(min(up, 1))
			return
		}
	}
}

// Wait is the time from a producer's end to its consumer's start, in eighths of an octave from a microsecond to 73 minutes.
type Wait uint8

const leastWait = 10 // as a power of two

// WaitOf rounds nanoseconds down.
func WaitOf(ns int64) Wait {
	return Wait(min(max(8*(math.Log2(float64(max(ns, 1)))-leastWait), 0), math.MaxUint8))
}

// Nanoseconds returns the middle of the waits that w stands for, which is within 4.5% of each.
func (w Wait) Nanoseconds() int64 { return int64(math.Exp2(leastWait + (float64(w)+0.5)/8)) }

// Distance returns the bit length that Gap holds for a Measured place, also where Gap has another use.
func (n *Node) Distance() uint8 {
	if n.Queued() {
		return uint8(bits.Len64(uint64(Wait(n.Gap).Nanoseconds())))
	}
	if n.Repeats() { // a guess: a 64th of its duration
		return uint8(max(int(n.Bucket>>hist.FineScale)-6, 1))
	}
	return n.Gap
}

// Queued reports whether the node's Gap is a Wait.
func (n *Node) Queued() bool { return n.Place() == Beyond && n.Finish() == Queued }
