package segment

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"maps"
	"slices"

	"tracefold/internal/base/codec"
)

// A copy counts only up to its first damaged frame. So if every copy of a frame is damaged, a holder overwrites it with a hole,
// which is a frame of the same size that holds nothing. The segment is Lost, but the sound frames after the hole can be read.

// holeMark begins the payload of a hole, and of no other frame.
const holeMark = "\x00hole"

var errHole = fmt.Errorf("%w: every copy of a frame was damaged", codec.ErrCorrupt)

func isHole(payload []byte) bool { return bytes.HasPrefix(payload, []byte(holeMark)) }

// payloads yields those of a run of frames.
func payloads(run []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := run; len(rest) > 0; {
			size := frameSize(rest)
			if !yield(rest[frameHeader:size:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// noteHoles is told of each run that is verified or copied.
func (c *localCopy) noteHoles(run []byte) {
	for payload := range payloads(run) {
		if isHole(payload) {
			c.mu.Lock()
			c.state.Holed = true
			c.mu.Unlock()
		}
	}
}

// afterDamage returns where the first frame with a sound header begins after a damaged one, or 0 if there is none before an offset.
func (c *localCopy) afterDamage(damaged, before int64) (int64, error) {
	f, err := c.h.fs.Open(c.path())
	if err != nil {
		return 0, unlessDamage(err)
	}
	defer f.Close()
	in := bufio.NewReaderSize(io.NewSectionReader(f, markSize+damaged, before-damaged), readAhead)
	for at := damaged; ; {
		header, err := in.Peek(frameHeader)
		if err != nil {
			return 0, unlessDamage(err)
		}
		step := int64(1)
		if hasHeader(c.id, at, header) {
			if at > damaged {
				return at, nil
			}
			step = frameSize(header)
		}
		if _, err := in.Discard(int(step)); err != nil {
			return 0, unlessDamage(err)
		}
		at += step
	}
}

// hole returns one to take the place of the damage at an offset, or nil if no frame follows that before another offset.
func (c *localCopy) hole(damaged, before int64) ([]byte, error) {
	_, synced := c.snapshot() // a bad frame past this may be a torn tail
	next, err := c.afterDamage(damaged, max(min(before, synced), damaged))
	size := next - damaged - frameHeader
	if size < int64(len(holeMark)) || size > MaxFrame {
		return nil, err
	}
	slog.Error("every copy of a part of a segment is damaged, so it is passed over", "segment", c.id, "from", damaged, "to", next)
	frame := make([]byte, frameHeader+size)
	copy(frame[frameHeader:], holeMark)
	sealFrame(c.id, damaged, frame)
	return frame, nil
}

// hasEveryCopy reports whether no node that is away can have one of t. Any node may have held a segment that has lost its record.
func (k *Repairer) hasEveryCopy(t *tracked, m *mend) bool {
	inherited := t.Since != 0 || !k.OfThisEpoch(t.id)
	return !t.Abandoned && len(m.present) == len(t.Holders) && (!inherited || len(m.present)+len(m.others) >= k.formerSize())
}

// bridge has holes made in the place of what every copy lacks before a length, if frames follow. Its error means that it may be tried again.
func (m *mend) bridge(ctx context.Context, length int64) (failures error) {
	for _, h := range m.present {
		if c := m.copies[h.ID]; m.everyCopy && m.longest() < min(length, c.Claim) {
			failures = errors.Join(failures, m.fill(ctx, h, fillRequest{Length: min(length, c.Claim), Holes: true}))
		}
	}
	return failures
}

// holed reports whether a holder that answers has a hole in its copy.
func (m *mend) holed() bool {
	return slices.ContainsFunc(m.Holders, func(id string) bool { return m.copies[id].Holed })
}

// FramesLeft is Frames for a segment that is Holed. It leaves the holes out, and from and to may lie within one.
func (n *Node) FramesLeft(id ID, from, to int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var at, end int64
		if c := n.holder.get(id); c != nil {
			_, end = c.snapshot()
		}
		for payload, err := range n.frames(id, 0, max(end, to)) {
			if at >= to || (err != nil || at >= from && !isHole(payload)) && !yield(payload, err) {
				return
			}
			at += frameHeader + int64(len(payload))
		}
	}
}

// nearBytes bounds FramesNear, so that a shard does not give up waiting for it.
const nearBytes = 128 << 20

// FramesNear yields what this node can read of the other segments of id's writer, the nearest in order first.
func (n *Node) FramesNear(id ID) iter.Seq2[[]byte, error] {
	own, _ := recordOf(id)
	distance := func(id ID) uint64 {
		r, _ := recordOf(id)
		return max(r.Seq, own.Seq) - min(r.Seq, own.Seq)
	}
	return func(yield func([]byte, error) bool) {
		all, room := n.holder.all(), nearBytes
		maps.DeleteFunc(all, func(other ID, _ *localCopy) bool { return other == id || other.Writer() != id.Writer() })
		for _, other := range slices.SortedFunc(maps.Keys(all), func(a, b ID) int { return cmp.Or(cmp.Compare(distance(a), distance(b)), cmp.Compare(a, b)) }) {
			state, _ := all[other].snapshot()
			for payload, err := range n.FramesLeft(other, 0, state.Intact) {
				if room -= len(payload); room < 0 || err == nil && !yield(payload, nil) {
					return
				}
			}
		}
	}
}
