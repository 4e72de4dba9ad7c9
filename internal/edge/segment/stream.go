package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/peer"
)

const (
	streamPath = "/segment/v1/stream"
	startRoom  = 8 << 10 // a node with less declines a copy at once, not at its first frame
	// maxMessage bounds one append on a stream: all that a writer may buffer.
	maxMessage = maxUnacked + maxLag + 2*(frameHeader+MaxFrame)
)

// target names a copy. Holder guards against a node that took over an address
// with another disk.
type target struct {
	ID     ID     `json:"id"`
	Holder string `json:"holder"`
}

func writeHello(w io.Writer, t target) error {
	hello := streamFormat.WrapJSON(t)
	_, err := w.Write(append([]byte{byte(len(hello) >> 8), byte(len(hello))}, hello...))
	return err
}

func readHello(r io.Reader) (t target, err error) {
	var size [2]byte
	if _, err := io.ReadFull(r, size[:]); err != nil {
		return t, err
	}
	hello := make([]byte, int(size[0])<<8|int(size[1]))
	if _, err := io.ReadFull(r, hello); err != nil {
		return t, err
	}
	err = streamFormat.UnwrapJSON(hello, &t)
	return t, err
}

// writeAppend sends frames that end at end.
func writeAppend(w io.Writer, end int64, frames []byte) error {
	return peer.Write(w, appendMark(nil, streamFormat, end), frames)
}

// feed is a holder's end of a stream. Any error but codec.ErrCorrupt only says that the stream has ended.
type feed interface {
	io.Closer
	confirm(length int64) error
	// receive waits for the frames that follow offset, and returns them in memory that extend gives.
	receive(offset int64, extend func(n int) []byte) ([]byte, error)
}

// remoteFeed comes from another node's writer.
type remoteFeed struct {
	io.ReadWriter
	io.Closer
	id ID
}

func (r remoteFeed) confirm(length int64) error {
	_, err := r.Write(appendMark(nil, streamFormat, length))
	return err
}

func (r remoteFeed) receive(offset int64, extend func(n int) []byte) ([]byte, error) {
	end, err := readMark(r, streamFormat)
	if err != nil {
		return nil, err
	}
	if end <= offset || end-offset > maxMessage {
		return nil, fmt.Errorf("%w: an append from %d to %d", codec.ErrCorrupt, offset, end)
	}
	frames := extend(int(end - offset))
	if _, err := io.ReadFull(r, frames); err != nil {
		return nil, err
	}
	if intactPrefix(r.id, offset, frames) != len(frames) {
		return nil, fmt.Errorf("%w: a bad frame after offset %d", codec.ErrCorrupt, offset)
	}
	return frames, nil
}

func (n *Node) serveStream(ctx context.Context, conn net.Conn) {
	defer context.AfterFunc(n.life, func() { conn.Close() })()
	if t, err := readHello(conn); err == nil {
		n.hold(ctx, t, remoteFeed{conn, conn, t.ID})
	}
}

// hold keeps one copy for its writer. The copy is final when the stream
// ends, for whatever reason.
func (n *Node) hold(ctx context.Context, t target, stream feed) {
	defer stream.Close()
	if n.admit(ctx, t) != nil {
		return
	}
	c, fresh := n.holder.add(t.ID)
	if !fresh {
		return
	}
	defer func() {
		_ = c.exclusive(n.life, func() error { c.finish(); return nil }) // a copy that is gone needs no end
	}()
	f, err := n.startCopy(ctx, c, stream)
	if err == nil {
		defer f.Close()
		err = n.receive(ctx, c, f, stream)
	}
	if err != nil && n.life.Err() == nil && !errors.Is(err, errFinal) {
		slog.Warn("stopped holding a segment", "segment", t.ID, "error", err)
	}
}

// startCopy makes the file and then has the record say so, unless that is fenced.
// So a Repairer that has fenced the record knows every holder that can have confirmed a frame.
func (n *Node) startCopy(ctx context.Context, c *localCopy, stream feed) (f vfs.File, err error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	if err := n.holder.room(startRoom); err != nil {
		return nil, err
	}
	r, err := n.unfenced(ctx, c.id)
	if err != nil {
		return nil, err
	}
	err = c.exclusive(ctx, func() error {
		c.mu.Lock()
		final := c.state.Final
		c.stream, c.state.Proven = stream, true
		c.mu.Unlock()
		if final {
			return errFinal
		}
		f, err = c.create()
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := n.noteStarted(ctx, r); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// unfenced returns the record of a segment of which a copy may still start.
func (n *Node) unfenced(ctx context.Context, id ID) (record, error) {
	r, err := getRecord(ctx, n.cluster, id)
	if errors.Is(err, errNoRecord) || r.Fenced || r.Closed {
		return r, errFinal
	}
	return r, err
}

// noteStarted adds this node to r.Started. The other holders are doing the same.
func (n *Node) noteStarted(ctx context.Context, r record) error {
	for {
		r.Started = append(r.Started, n.cluster.Self().ID)
		err := r.put(ctx, n.cluster)
		if !errors.Is(err, errChanged) {
			return err
		}
		if r, err = n.unfenced(ctx, r.id()); err != nil {
			return err
		}
	}
}

// receive confirms the copy's length, first 0 and then after each append. It
// returns nil when the stream ends.
func (n *Node) receive(ctx context.Context, c *localCopy, f vfs.File, stream feed) error {
	var frames []byte
	out := vfs.NewAppender(f, appendMark(nil, fileFormat, 0))
	for length := int64(0); ; length += int64(len(frames)) {
		err := stream.confirm(length)
		if err == nil {
			frames, err = stream.receive(length, out.Extend)
		}
		if errors.Is(err, codec.ErrCorrupt) {
			return err
		}
		if err != nil {
			return nil
		}
		if err := n.holder.room(int64(len(frames))); err != nil {
			return err
		}
		if err := c.exclusive(ctx, func() error { return c.append(f, out, frames) }); err != nil {
			return err
		}
	}
}
