package supply

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/span/exact"
)

// waitingFile keeps what the center does not have yet over a restart of the node, whose neighbour may restart too. Like the ring, it is not synced.
const waitingFile = "waiting-traces"

// waitingLog is what that file lacks. Node.mu guards it.
type waitingLog struct {
	pieces  []exact.Piece
	anew    bool // the file is to be written again, with all that waits
	bytes   int  // of the file and the pieces
	changed chan struct{}
}

// add takes a piece, unless the file would pass a limit.
func (l *waitingLog) add(p exact.Piece, limit int) {
	if l.bytes += exact.Size([]exact.Piece{p}); l.bytes <= limit {
		l.pieces = append(l.pieces, p)
		l.stir()
	}
}

// renew has the file lose what the center has by now.
func (l *waitingLog) renew() {
	if l.anew = true; l.bytes > 0 {
		l.stir()
	}
}

func (l *waitingLog) stir() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

// waitingLimit bounds the file while the node runs, so that it takes no room that intake needs.
func (n *Node) waitingLimit() int { return int(min(2*poolBytes, n.cfg.Ring.Bytes/8)) }

// logWaiting keeps the file up to date until ctx ends, and then saves all that waits.
func (n *Node) logWaiting(ctx context.Context) {
	for running := true; running; {
		select {
		case <-n.log.changed:
		case <-ctx.Done():
		}
		running = clock.Sleep(ctx, mirrorAfter)
		if err := n.writeWaiting(running); err != nil && !running {
			slog.Warn("The real traces that the center does not have yet were not saved", "error", err)
		}
	}
}

func (n *Node) writeWaiting(running bool) error {
	n.mu.Lock()
	pieces, anew := n.log.pieces, n.log.anew || !running
	if n.log.pieces, n.log.anew = nil, false; anew {
		pieces = slices.Concat(n.open.pieces, n.open.later.pieces)
		if n.handed != nil {
			pieces = slices.Concat(pieces, n.handed.pieces, n.handed.later.pieces)
		}
		if n.log.bytes = exact.Size(pieces); running && n.log.bytes > n.waitingLimit() {
			pieces = nil
		}
		n.log.anew = len(pieces) == 0 // there is no file to add to
	}
	n.mu.Unlock()
	open := n.fs.Append
	if anew {
		if err := n.fs.Remove(waitingFile); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		open = n.fs.Create
	}
	if len(pieces) == 0 {
		return nil
	}
	f, err := open(waitingFile)
	if err != nil {
		return err
	}
	if _, err = f.Write(codec.AppendBytes(nil, exact.PackPlain(nil, pieces))); err == nil && !running {
		err = errors.Join(f.Sync(), n.fs.SyncDir("."))
	}
	return errors.Join(err, f.Close())
}

// loadWaiting takes over what an earlier run left, as if a neighbour had mirrored it. It does not vouch for that time.
func (n *Node) loadWaiting() {
	b, err := vfs.ReadFile(n.fs, waitingFile)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("The real traces that this node held before its start were not taken over", "error", err)
	}
	n.log = waitingLog{anew: true, bytes: len(b), changed: make(chan struct{}, 1)}
	for in := codec.NewReader(b); in.Len() > 0 && in.Err() == nil; {
		pieces, _ := exact.Unpack(in.Bytes(), new(any)) // a crash may have torn it
		for _, p := range pieces {
			if p.Marks&exact.Follows != 0 {
				n.open.later.add(laterBytes, p)
			} else {
				n.open.add(p)
			}
		}
	}
}
