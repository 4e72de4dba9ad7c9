// Package link carries sealed windows from a region's spool to the center: in
// order, in resumable chunks, on several connections, and under the link's
// rate. The region opens every connection. See docs/internals/formats/link.md.
package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"tracefold/internal/base/codec"
)

var frameFormat = codec.Format{Name: "link frame", Magic: "TFLK", Version: 1}

const (
	minChunk, maxChunk = 4096, 1 << 20
	// frameBytes bounds what a reply takes besides its body and its roster.
	frameBytes = 8 + codec.Overhead
	// mostResends is the most packets that one reply reports, so that it stays within frameBytes.
	mostResends = 1<<14 - 1
	maxFrame    = maxChunk + 1024
	// MaxMessage is the largest message, and so the largest model, that a center takes.
	MaxMessage = 1 << 30
)

// The kinds of request.
const (
	kindCall     byte = iota + 1 // name is a route and body its message
	kindChunk                    // name is an upload's hash and body its chunk number n
	kindHave                     // name is an upload's hash; the reply lists the chunks held
	kindUploaded                 // name is a route and body the hash of its message, of n chunks
)

// The kinds of reply. The name of any may be a roster.
const (
	kindOK         byte = iota + 16 // body is the result, and n the packets that the center has sent again since its last one
	kindFailed                      // body is the reason
	kindNoBase                      // the center cannot rebuild a model; n is 1 if it only lacks the base
	kindUnreadable                  // n is the start of a window whose model the center cannot read, and body the cause
)

// The routes of the link itself. Those of the lane start with lanePrefix.
const (
	routeStatus  = "status"
	routeDeliver = "deliver"
	routeRace    = "race"
	lanePrefix   = "lane/"
)

var errNoBase = errors.New("the center cannot rebuild a model from its difference")

// Unreadable is how a Receiver refuses a window whose model does not decode to what the shards took.
type Unreadable struct {
	Start time.Time
	Cause string
}

func (u Unreadable) Error() string {
	return fmt.Sprintf("the model of %s cannot be read (see pass_unreadable): %s", u.Start.Format(time.RFC3339), u.Cause)
}

// refusal is an error that the center sent. The connection is still good.
type refusal string

func (r refusal) Error() string { return "the center refused: " + string(r) }

// frame is a request or a reply. A connection carries one of each, in turn.
type frame struct {
	kind byte
	name string
	n    uint64
	body []byte
}

func (f frame) encode() []byte {
	b := codec.AppendBytes([]byte{f.kind}, f.name)
	b = append(binary.AppendUvarint(b, f.n), f.body...)
	return frameFormat.Wrap(binary.LittleEndian.AppendUint32(nil, uint32(len(b)+codec.Overhead)), b)
}

func readFrame(r io.Reader) (frame, error) {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return frame{}, err
	}
	size := binary.LittleEndian.Uint32(length[:])
	if size > maxFrame {
		return frame{}, fmt.Errorf("%w: a link frame of %d bytes", codec.ErrCorrupt, size)
	}
	b := make([]byte, size)
	if _, err := io.ReadFull(r, b); err != nil {
		return frame{}, err
	}
	b, err := frameFormat.Unwrap(b)
	if err != nil {
		return frame{}, err
	}
	in := codec.NewReader(b)
	f := frame{kind: in.Byte(), name: in.Text(), n: in.Uvarint()}
	f.body = in.Take(in.Len())
	return f, in.Err()
}

// replyOf and result carry a handler's return values across the link.
func replyOf(body []byte, err error) frame {
	switch u, unreadable := errors.AsType[Unreadable](err); {
	case unreadable:
		return frame{kind: kindUnreadable, n: uint64(u.Start.UnixNano()), body: fmt.Appendf(nil, "%.300s", u.Cause)}
	case errors.Is(err, errNoBase):
		return frame{kind: kindNoBase}
	case err != nil:
		return frame{kind: kindFailed, body: fmt.Appendf(nil, "%.300s", err)}
	}
	return frame{kind: kindOK, body: body}
}

func (f frame) result() ([]byte, error) {
	switch f.kind {
	case kindOK:
		return f.body, nil
	case kindNoBase:
		return nil, errNoBase
	case kindUnreadable:
		return nil, Unreadable{time.Unix(0, int64(f.n)).UTC(), string(f.body)}
	}
	return nil, refusal(f.body)
}
