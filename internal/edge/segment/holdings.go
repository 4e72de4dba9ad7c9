package segment

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// Holdings lists the registered segments from etcd. A segment's writer comes first among its holders.
func Holdings(ctx context.Context, kv coord.KV) (list []coord.Holding, _ error) {
	records, err := listRecords(ctx, kv)
	for _, r := range records {
		h := coord.Holding{File: pathOf(r.id()), Holders: r.Holders, Needs: 1}
		if r.Ruined || r.Spent || r.Closed && r.Length == 0 {
			h.Needs = 0
		} else if !r.Closed { // any quorum may have acknowledged a frame
			h.Holders, h.Needs = r.Started, len(r.Started)-r.quorum()+1
		}
		if !r.Closed && r.Since != 0 { // nobody knows yet whose copy is the longest
			h.Holders, h.Needs = r.Holders, len(r.Holders)
		}
		if i := slices.Index(h.Holders, r.Node); i > 0 {
			h.Holders[0], h.Holders[i] = h.Holders[i], h.Holders[0]
		}
		list = append(list, h)
	}
	return list, err
}

func listRecords(ctx context.Context, kv coord.KV) (records []record, _ error) {
	entries, err := kv.List(ctx, keyPrefix)
	for _, e := range entries {
		if r, err := parseRecord(e); err == nil { // the Repairer reports any other
			records = append(records, r)
		}
	}
	return records, err
}

// Unlisted returns the copies on this disk that may have uncounted frames, though etcd does not list this node for them.
// Only an earlier run can have left such a copy. The leader soon registers it again, or has it deleted or set aside.
func (n *Node) Unlisted(ctx context.Context) (list []coord.Holding, _ error) {
	if err := n.holder.ready(ctx); err != nil {
		return nil, err
	}
	self := n.cluster.Self().ID
	for id, c := range n.holder.all() {
		state, _ := c.snapshot()
		if !c.inherited || state.Claim == 0 {
			continue
		}
		r, err := getRecord(ctx, n.cluster, id)
		if err != nil && !errors.Is(err, errNoRecord) {
			return nil, err
		}
		holders := []string{self}
		switch {
		case err != nil && !c.doubted: // it was dropped, so all of it is committed
			continue
		case err != nil || r.Closed && (c.doubted || r.Spent) && state.Intact > r.Length:
		case r.Spent || slices.Contains(r.Holders, self):
			continue
		case r.Closed:
			holders = append(holders, r.Holders...)
		}
		list = append(list, coord.Holding{File: c.path(), Holders: holders, Needs: 1})
	}
	return list, nil
}

// Vouch has a member read its copy of a segment, given the File of its Holding.
// It passes an open segment, which is still being written or is read when it is closed.
func (n *Node) Vouch(ctx context.Context, m coord.Member, file string) error {
	id := ID(strings.TrimSuffix(path.Base(file), suffix))
	r, err := getRecord(ctx, n.cluster, id)
	if errors.Is(err, errNoRecord) || err == nil && (!r.Closed || r.Spent) {
		return nil
	} else if err != nil {
		return err
	}
	c, err := peer.CallJSON[target, copyState](ctx, n.peers, m.Addr, fencePath, target{id, m.ID}) // which changes nothing, as it is closed
	if err == nil && c.Intact < r.Length {
		return errShort
	}
	return err
}

// FormerSize returns how many members the region has, or had before it lost etcd's data, without those that were draining.
func (n *Node) FormerSize() int { return int(n.size.Load()-n.draining.Load()) - n.cluster.WrittenOff() }
