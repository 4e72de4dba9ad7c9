package tree

import "tracefold/internal/span"

// Label is a span's row, and the windows by which it ends after its parent.
type Label struct {
	Row   uint32
	Shift int64
}

// Node is one span of a Piece.
type Node struct {
	call   uint32 // see Call
	size   uint32 // and in the top byte, what is hidden
	Up     uint32 // how many places before it its parent is; 0 for the top
	Bucket uint16
	flags  uint8 // as in the log
	Gap    uint8 // see Timing
}

// A call has, from the lowest bit: the status, these three flags, the turn and the label.
const (
	callParent = 1 << (iota + 2)
	callAmid
	callInstant

	turnAt  = 5
	maxTurn = 3
	labelAt = 7
)

const sizeBits = 24

// Size is that of its subtree.
func (n *Node) Size() uint32 { return n.size & (1<<sizeBits - 1) }

// Hidden returns Timing.Hidden.
func (n *Node) Hidden() uint8 { return uint8(n.size >> sizeBits) }

// Label is a number for Forest.Label.
func (n *Node) Label() uint32 { return n.call >> labelAt }

// Call is equal for siblings that have one label and status, that both have children
// or neither, and that take the same turn. A parent with parallel calls may use an operation at several points,
// each with other company, and each such point is a turn. See also cutTurn.
//
// Leaves that take no time are set apart, and so is whatever is Amid. A coarse clock makes instants
// of short calls, and those have other neighbours than the calls that it happens to tick in.
func (n *Node) Call() uint32 { return n.call }

// Amid reports whether the span is an instant that lies strictly within a sibling.
func (n *Node) Amid() bool { return n.Bucket == 0 && n.With() && n.Place() == Inside }

// Status returns the span's status.
func (n *Node) Status() span.Status { return span.Status(n.flags & 3) }

// Place returns where the span lies against its parent.
func (n *Node) Place() Place { return Place(n.flags >> placeAt) }

// Finish returns how the span ends in its stage.
func (n *Node) Finish() Finish { return Finish(n.flags >> finishAt & 3) }

// With reports whether the span is in the same stage as the sibling before it.
func (n *Node) With() bool { return n.flags&(1<<withAt) != 0 }

// Repeats reports whether the span joins its stage by following another of its operation.
func (n *Node) Repeats() bool { return n.With() && n.Gap == Repeat && n.Place().Awaited() }

const muchHidden = 64

// cutTurn returns the turn of an only child. One whose clock cuts much of it off is set apart, by
// the side that it loses, since the same clock decides where its own calls seem to lie.
func (n *Node) cutTurn(parent *Node) uint32 {
	const all = 255 &^ PastTop
	switch {
	case n.Size() == 1:
	case n.Hidden() >= all && parent.Hidden() < all:
		return 1
	case n.Hidden() >= muchHidden && parent.Hidden() < muchHidden:
		return 2 + uint32(bit(n.Place() == Early || n.Place() == Ahead, 1))
	}
	return 0
}
