package supply

import (
	"errors"
	"log/slog"
	"os"
	"slices"

	"tracefold/internal/base/vfs"
	"tracefold/internal/span/exact"
)

// waitingFile keeps what the center does not have yet over a stop of the node, whose neighbour may stop too.
const waitingFile = "waiting-traces"

func (n *Node) saveWaiting() {
	var pieces []exact.Piece
	n.mu.Lock()
	for _, b := range [...]*batch{n.handed, n.open} {
		if b != nil {
			pieces = slices.Concat(pieces, b.pieces, b.later.pieces)
		}
	}
	n.mu.Unlock()
	if len(pieces) == 0 {
		return
	}
	if err := vfs.WriteAtomic(n.fs, waitingFile, exact.Pack(nil, pieces)); err != nil {
		slog.Warn("The real traces that the center does not have yet were not saved", "error", err)
	}
}

// loadWaiting takes over what an earlier run saved, as if a neighbour had mirrored it. It does not vouch for that time.
func (n *Node) loadWaiting() {
	b, err := vfs.ReadFile(n.fs, waitingFile)
	if errors.Is(err, os.ErrNotExist) {
		return
	}
	var pieces []exact.Piece
	if err == nil {
		pieces, err = exact.Unpack(b, new(any))
	}
	for _, p := range pieces {
		if p.Marks&exact.Follows != 0 {
			n.open.later.add(laterBytes, p)
		} else {
			n.open.add(p)
		}
	}
	if err := errors.Join(err, n.fs.Remove(waitingFile)); err != nil {
		slog.Warn("The real traces that this node saved when it stopped were not taken over", "error", err)
	}
}
