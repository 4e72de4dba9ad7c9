package supply

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/span/exact"
)

const (
	// waitingFile keeps what the center does not have yet over a restart or a power cut, which may hit the neighbour too.
	waitingFile = "waiting-traces"
	// waitingRetry is how long the file is left alone after an error.
	waitingRetry = 2 * time.Second
)

// waitingLog is the state of that file.
type waitingLog struct {
	changed chan struct{}

	// Node.mu guards what the file lacks.
	pieces []exact.Piece
	bytes  int
	anew   bool // the file is to be written again, with all that waits

	// Only its writer uses these.
	fileBytes int
	level     exact.Level // to which its sample is thinned
}

func (l *waitingLog) add(p exact.Piece) {
	if l.bytes += exact.Size([]exact.Piece{p}); l.bytes > poolBytes { // the disk is behind
		l.renew()
		return
	}
	l.pieces = append(l.pieces, p)
	l.stir()
}

// renew has the file lose what the center has by now.
func (l *waitingLog) renew() {
	l.pieces, l.anew = nil, true
	l.stir()
}

func (l *waitingLog) stir() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

// logWaiting keeps the file up to date until ctx ends, and then saves all that waits.
func (n *Node) logWaiting(ctx context.Context) {
	limit := int(min(2*poolBytes, n.cfg.Ring.Bytes/8)) // so that it takes no room that intake needs
	for ctx.Err() == nil {
		select {
		case <-n.log.changed:
		case <-ctx.Done():
		}
		if clock.Sleep(ctx, mirrorAfter) && n.appendWaiting(limit) != nil {
			n.mu.Lock()
			n.log.renew() // nothing can be read after a torn message
			n.mu.Unlock()
			clock.Sleep(ctx, waitingRetry)
		}
	}
	if err := n.replaceWaiting(4 * poolBytes); err != nil {
		slog.Warn("Some real traces that the center does not have yet were not saved", "error", err)
	}
}

// appendWaiting adds what the file lacks, or replaces it if it would pass a limit.
func (n *Node) appendWaiting(limit int) error {
	n.mu.Lock()
	pieces, anew := n.log.pieces, n.log.anew
	n.log.pieces, n.log.bytes = nil, 0
	n.mu.Unlock()
	pieces = slices.DeleteFunc(pieces, func(p exact.Piece) bool { return p.Marks&exact.Follows == 0 && !n.log.level.Keeps(p.Trace) })
	if len(pieces) == 0 && !anew {
		return nil
	}
	message := waitingMessage(pieces)
	if anew || n.log.fileBytes == 0 || n.log.fileBytes+len(message) > limit {
		return n.replaceWaiting(limit)
	}
	f, err := n.fs.Append(waitingFile)
	if err != nil {
		return err
	}
	n.log.fileBytes += len(message)
	if _, err = f.Write(message); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// replaceWaiting writes all that waits, thinned so that it leaves a quarter of a limit free.
func (n *Node) replaceWaiting(limit int) error {
	n.mu.Lock()
	sample, later := slices.Clone(n.open.pieces), slices.Clone(n.open.later.pieces)
	if n.handed != nil {
		sample, later = append(sample, n.handed.pieces...), append(later, n.handed.later.pieces...)
	}
	n.log.pieces, n.log.bytes, n.log.anew = nil, 0, false
	n.mu.Unlock()

	kept := batch{pool: newPool(0, limit/2)}
	kept.add(sample...)
	kept.later.add(limit/4, later...)
	var message []byte
	var err error
	if pieces := slices.Concat(kept.pieces, kept.later.pieces); len(pieces) > 0 {
		message = waitingMessage(pieces)
		err = vfs.WriteAtomic(n.fs, waitingFile, message)
	} else if err = n.fs.Remove(waitingFile); errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	n.log.fileBytes, n.log.level = len(message), kept.level
	return err
}

func waitingMessage(pieces []exact.Piece) []byte {
	return codec.AppendBytes(nil, exact.PackPlain(nil, pieces))
}

// loadWaiting takes over what an earlier run left, as if a neighbour had mirrored it. It does not vouch for that time.
func (n *Node) loadWaiting() {
	b, err := vfs.ReadFile(n.fs, waitingFile)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("The real traces that this node held before its start were not taken over", "error", err)
	}
	_ = n.fs.Remove(waitingFile + vfs.TempSuffix) // a crash may have left it
	n.log = waitingLog{anew: true, changed: make(chan struct{}, 1)}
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
