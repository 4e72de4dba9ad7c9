package segment

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"

	"tracefold/internal/base/codec"
	"tracefold/internal/node/peer"
)

const (
	statusPath = "/segment/v1/status"
	fencePath  = "/segment/v1/fence"
	fillPath   = "/segment/v1/fill"
	readPath   = "/segment/v1/read"
)

type statusRequest struct {
	Holder   string `json:"holder"`
	Dropped  []ID   `json:"dropped,omitempty"`  // copies to delete
	Unlisted []ID   `json:"unlisted,omitempty"` // copies to move to keptDirectory
}

// status is what one node writes and holds.
type status struct {
	Writing map[ID]int64     `json:"writing,omitempty"` // acknowledged length of each segment it may still append to
	Copies  map[ID]copyState `json:"copies,omitempty"`
	// Doubted has the copies whose records may have been lost, with the arrival of their first frames, or 0, or undated.
	Doubted map[ID]int64 `json:"doubted,omitempty"`
	// Resumed has those of them whose first frame is damaged, with the arrival of the first sound one.
	Resumed map[ID]int64 `json:"resumed,omitempty"`
	// Size is how many members the node remembers its region to have, or expects.
	Size int `json:"size,omitempty"`
}

type source struct {
	Holder string `json:"holder"`
	Addr   string `json:"addr"`
}

// fillRequest asks a node to bring its copy, new or not, to Length. An answer
// that falls short means that every source answered and none has the next frame.
type fillRequest struct {
	target
	Length  int64    `json:"length"`
	Sources []source `json:"sources"`
	Closing bool     `json:"closing,omitempty"`
	Holes   bool     `json:"holes,omitempty"` // take the place of the frames that none has
}

// readRequest asks for one run of frames. The answer is empty if the node has
// no intact frame at From, and an error if it cannot tell.
type readRequest struct {
	target
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

func (n *Node) handle() {
	n.peers.HandleStream(streamPath, n.serveStream)
	peer.HandleJSON(n.peers, statusPath, n.serveStatus)
	peer.HandleJSON(n.peers, fencePath, n.serveFence)
	peer.HandleJSON(n.peers, fillPath, n.serveFill)
	peer.HandleBytes(n.peers, readPath, n.serveRead)
}

// admit checks that a request is for this node, and that the node can answer.
func (n *Node) admit(ctx context.Context, t target) error {
	if self := n.cluster.Self().ID; t.Holder != self {
		return fmt.Errorf("this is %s, not %s", self, t.Holder)
	}
	if strings.ContainsAny(string(t.ID), `/\`) {
		return fmt.Errorf("%q is not a segment's id", t.ID)
	}
	if err := n.life.Err(); err != nil {
		return err
	}
	return n.holder.ready(ctx)
}

func (n *Node) serveStatus(ctx context.Context, req statusRequest) (status, error) {
	if err := n.admit(ctx, target{Holder: req.Holder}); err != nil {
		return status{}, err
	}
	if len(req.Dropped)+len(req.Unlisted) > 0 {
		n.spawn(func(ctx context.Context) {
			n.removeAll(ctx, req.Dropped, false)
			n.removeAll(ctx, req.Unlisted, true)
		})
	}
	s := status{Writing: n.writer.lengths(), Copies: map[ID]copyState{}, Doubted: map[ID]int64{}, Resumed: map[ID]int64{}, Size: max(int(n.size.Load()), n.cluster.Size())}
	for id, c := range n.holder.all() {
		if s.Copies[id], _ = c.snapshot(); c.doubted {
			if s.Doubted[id] = c.began.Load(); s.Doubted[id] == 0 && c.resumed.Load() != 0 {
				s.Resumed[id] = c.resumed.Load()
			}
		}
	}
	return s, nil
}

// removeAll gives up on a busy copy soon, as the Repairer will ask again.
func (n *Node) removeAll(ctx context.Context, ids []ID, keep bool) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	for _, id := range ids {
		if err := n.holder.remove(ctx, id, keep); err != nil && ctx.Err() == nil && !errors.Is(err, errRemoved) {
			slog.Warn("cannot delete a segment's copy", "segment", id, "error", err)
		}
	}
}

func (n *Node) serveFence(ctx context.Context, t target) (copyState, error) {
	if err := n.admit(ctx, t); err != nil {
		return copyState{}, err
	}
	return n.holder.fence(ctx, t.ID)
}

func (n *Node) serveRead(ctx context.Context, req readRequest) ([]byte, error) {
	if err := n.admit(ctx, req.target); err != nil {
		return nil, err
	}
	c := n.holder.get(req.ID)
	if c == nil || req.From < 0 {
		return nil, nil
	}
	// Damage is left for the next read or scrub to note: that needs the copy's
	// turn, and two holders may be filling from each other.
	_, synced := c.snapshot()
	for run, err := range c.read(req.From, min(req.To, synced)) {
		if !isDamage(err) {
			return slices.Clone(run), err
		}
	}
	return nil, nil
}

func (n *Node) serveFill(ctx context.Context, req fillRequest) (copyState, error) {
	if err := n.admit(ctx, req.target); err != nil {
		return copyState{}, err
	}
	return n.holder.fill(ctx, req, func(from int64) iter.Seq2[[]byte, error] {
		return func(yield func([]byte, error) bool) {
			for from < req.Length {
				run, err := n.fetch(ctx, req, from)
				if len(run) == 0 && err == nil && req.Holes {
					run, err = n.holder.get(req.ID).hole(from, req.Length)
				}
				if len(run) == 0 && err == nil || !yield(run, err) || err != nil {
					return
				}
				repairedBytes.Add(float64(len(run)))
				from += int64(len(run))
			}
		}
	})
}

// fetch returns the next run of frames from the first source that has it.
func (n *Node) fetch(ctx context.Context, req fillRequest, from int64) ([]byte, error) {
	var failures error
	for i, s := range req.Sources {
		attempt, cancel := context.WithTimeout(ctx, replyTimeout)
		run, err := peer.CallBytes(attempt, n.peers, s.Addr, readPath, readRequest{target{req.ID, s.Holder}, from, req.Length})
		cancel()
		if err == nil && intactPrefix(req.ID, from, run) != len(run) {
			err = fmt.Errorf("%w: a bad frame from %s", codec.ErrCorrupt, s.Holder)
		}
		if err == nil && len(run) > 0 {
			req.Sources[0], req.Sources[i] = s, req.Sources[0]
			return run, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}
