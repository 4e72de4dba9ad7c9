package merge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

const (
	checkPath = "/merge/check"
	// mostCheckers is how many nodes share a check. Each of them has to decode the model's head.
	mostCheckers = 8
	// readWithin is how long a check waits for each part. A commit must not wait for holders that are silent.
	readWithin = 5 * time.Second
)

// ErrUnread means that a model could not be checked, as the holders of some part of it did not answer. ErrLost means that they have none.
var (
	ErrUnread = peer.Sentinel("merge/unread", "a part of the model cannot be read")
	ErrLost   = peer.Sentinel("merge/lost", "a part of the model is lost")
)

// checkJob is one node's share of a check: every so many of the model's parts.
type checkJob struct {
	Model         spool.Location // its Main travels beside the job
	Taken         model.Totals
	Share, Shares int
}

// Check returns ErrBadWindow unless a model that was just made holds what the shards took.
func (m *Merges) Check(ctx context.Context, made *Made, taken model.Totals, depth model.Depth) error {
	switch {
	case len(made.Model.Manifest) == 0:
		return m.node.compute(ctx, func() error { return model.Check(made.Model.Main, taken, depth) })
	case depth == model.Shallow:
		return m.node.compute(ctx, func() error { return made.heads.Check(taken) })
	}
	return m.Decode(ctx, spool.Location{Content: made.Model}, taken)
}

// Decode has the region's nodes decode all of a model between them. It returns ErrBadWindow unless that holds what the shards took.
func (m *Merges) Decode(ctx context.Context, at spool.Location, taken model.Totals) error {
	held := make([]model.Totals, max(min(len(m.workers()), mostCheckers, len(at.Manifest)), 1))
	shares := &Merges{node: m.node, workers: m.workers, patience: max(m.patience, firstPatience), placed: map[int]string{}, failedAttempts: map[int]int{}}
	defer func() { m.patience = shares.patience }()
	main := at.Main
	at.Main = nil
	a := &attempt{Merges: shares, load: make([]int, len(held)), failed: map[string]bool{}}
	var err error
	if len(held) == 1 {
		held[0], err = m.node.decode(ctx, checkJob{at, taken, 0, 1}, main)
	} else {
		err = a.spread(ctx, true, func(ctx context.Context, addr string, share int) error {
			answer, err := peer.CallData(ctx, m.node.peer, addr, checkPath, checkJob{at, taken, share, len(held)}, main)
			if err != nil {
				return err
			}
			return json.Unmarshal(answer, &held[share])
		})
	}
	var all model.Totals
	for _, t := range held {
		all.Add(t)
	}
	if err != nil {
		return err
	}
	return badWindow(all.Check(taken))
}

func (n *Node) serveCheck(ctx context.Context, j checkJob, main []byte) ([]byte, error) {
	held, err := n.decode(ctx, j, main)
	if err != nil {
		return nil, err
	}
	return json.Marshal(held)
}

// decode has the model's head and one other part in memory at a time. It reads each before it takes a turn to decode it.
func (n *Node) decode(ctx context.Context, j checkJob, main []byte) (held model.Totals, _ error) {
	j.Model.Main = main
	reading, stop := context.WithCancel(ctx)
	defer stop()
	r := spool.NewReader(reading, n.Store, j.Model)
	withPart := func(i int, fn func() error) error {
		late := time.AfterFunc(readWithin+time.Duration(r.Parts[i].Bytes)*100*time.Nanosecond, stop)
		_, err := r.Part(i)
		if late.Stop(); err == nil {
			err = n.compute(ctx, fn)
		}
		switch unread := r.Err(); {
		case errors.Is(unread, store.ErrLost):
			return fmt.Errorf("%w: %s", ErrLost, unread.Error())
		case unread != nil:
			return cmp.Or(ctx.Err(), fmt.Errorf("%w: %s", ErrUnread, unread.Error()))
		}
		return err
	}
	var checker *model.Checker
	err := withPart(0, func() error {
		m, err := model.OpenAt(r.Size(), r.ReadAt)
		if err == nil {
			checker, err = m.NewChecker(j.Taken)
		}
		return err
	})
	for i := j.Share; i < len(r.Parts) && err == nil; i += j.Shares {
		err = withPart(i, func() error {
			more, err := checker.Decode(r.Starts[i], r.Starts[i+1])
			held.Add(more)
			return err
		})
	}
	return held, err
}
