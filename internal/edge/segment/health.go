package segment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

const catchUpEvery = 500 * time.Millisecond

// Filled says why this node cannot yet stand in for the one that it replaces, or returns nil. That is so while
// segments from before its start are short of a copy. The next machine must not be replaced until then.
func (n *Node) Filled() error {
	if short := n.short.Load(); short < 0 {
		return errors.New("this node has yet to list the region's segments")
	} else if short > 0 {
		return fmt.Errorf("this node is catching up: %d segments are short of a copy", short)
	}
	return nil
}

// catchUp keeps Filled up to date, until there is nothing to wait for.
// A disk that had copies waits only for the segments that have lost a holder for good.
func (n *Node) catchUp(ctx context.Context, startedEmpty bool) {
	var awaited []ID
	for first, ok := true, true; ok; ok = clock.Sleep(ctx, catchUpEvery) {
		records, members, err := n.survey(ctx)
		if err != nil {
			continue
		}
		var short []ID
		for _, r := range records {
			known := count(members, func(m coord.Member) bool { return slices.Contains(r.Holders, m.ID) })
			concerned := slices.Contains(awaited, r.id()) || first && (startedEmpty || known < len(r.Holders))
			if concerned && r.canGainCopy(members) {
				short = append(short, r.id())
			}
		}
		awaited, first = short, false
		if n.short.Store(int64(len(short))); len(short) == 0 {
			return
		}
	}
}

// survey reads the records and the members from etcd, since a cache may not know of a replacement yet.
func (n *Node) survey(ctx context.Context) (records []record, members []coord.Member, err error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	if records, err = listRecords(ctx, n.cluster); err != nil {
		return nil, nil, err
	}
	members, err = n.cluster.Members(ctx)
	return records, members, err
}

// canGainCopy reports whether the segment has fewer live holders than there could be,
// and the Repairer can mend that without a node that is away.
func (r record) canGainCopy(members []coord.Member) bool {
	var live, away, room int
	for _, m := range members {
		switch holds := slices.Contains(r.Holders, m.ID); {
		case holds && m.Session == "":
			away++
		case holds:
			live++
		case m.Session != "" && !m.Draining:
			room++
		}
	}
	if live == 0 || live >= copies || room == 0 {
		return false
	}
	if r.Closed {
		return r.Length > 0 && !r.Ruined && !r.Spent
	}
	return away == 0 || live >= r.quorum()
}
