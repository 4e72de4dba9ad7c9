package supply

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"tracefold/internal/edge/ring"
	"tracefold/internal/link"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

const (
	listPath = "/real/list"
	// Rows take memory, so a region has a few places for counts with many and more for counts with few. With more spans than rows, a count reads a sample.
	// A dashboard asks many at once, and they share the cores anyway. One that finds no place waits, for up to three quarters of its time.
	largeCounts, largeRows = 2, 4 << 20
	smallCounts, smallRows = 16, 1 << 19
)

// listRequest asks a node for ring.Ring.List. The answer is a ring.Listed, with the bytes of its rows as the one piece.
type listRequest struct {
	search.Count
	Rows     int
	DropKeys []string // besides those that the node knows of
}

func (n *Node) serveList(ctx context.Context, l listRequest) ([]byte, error) {
	program, err := l.Compile(link.RegionDrops(n.cluster, slices.Concat(n.cfg.Ring.DropKeys, l.DropKeys)))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, l.Within)
	defer cancel()
	listed, err := n.ring.List(ctx, &l.Count, program, l.Rows, n.pacer.run)
	return exact.PackPlain(listed, []exact.Piece{{OTLP: listed.Bytes}}), err
}

// list asks every node for its rows. A node may not have heard yet of a key that another drops.
// The rows must then not be used, and it also returns all the keys.
func (t *tasks) list(ctx context.Context, c search.Count, rows int, dropKeys []string) (_ []reply[ring.Listed], all []string) {
	all = link.RegionDrops(t.cluster, slices.Concat(t.cfg.Ring.DropKeys, dropKeys))
	request := listRequest{c, rows / max(len(t.cluster.Live()), 2), all}
	replies := gatherWithin[ring.Listed](ctx, c.Within+scanSlack, t.Node, listPath, func(coord.Member, int) any { return request })
	for _, r := range replies {
		all = slices.Concat(all, r.header.DropKeys)
	}
	all = link.RegionDrops(t.cluster, all)
	if slices.ContainsFunc(replies, func(r reply[ring.Listed]) bool { return r.err == nil && len(r.header.DropKeys) < len(all) }) {
		return nil, all
	}
	return replies, nil
}

// count does a region's part of a search.Count.
func (t *tasks) count(ctx context.Context, c search.Count) (report search.Report, _ []exact.Piece, _ error) {
	end := time.Now().Add(c.Within)
	place, rows := t.large, largeRows
	select {
	case place <- struct{}{}:
	default:
		select {
		case place <- struct{}{}:
		case t.small <- struct{}{}:
			place, rows = t.small, smallRows
		case <-time.After(c.Within * 3 / 4):
			return report, nil, errors.New("too many counts are running in it")
		}
	}
	defer func() { <-place }()
	c.Within = time.Until(end)
	replies, dropKeys := t.list(ctx, c, rows, nil)
	if dropKeys != nil {
		c.Within = max(time.Until(end), time.Second)
		if replies, dropKeys = t.list(ctx, c, rows, dropKeys); dropKeys != nil {
			return report, nil, errors.New("the keys that it drops are changing")
		}
	}
	found, unbroken := haul{gaps: []exact.Gap{{}}}, true
	var nodes []search.Rows
	for _, r := range replies {
		if r.err != nil || len(r.pieces) != 1 {
			found.gaps = append(found.gaps, t.roll.silent(r.member))
			continue
		}
		found.note(r.member, r.header.Since, r.header.Gaps)
		r.header.Bytes = r.pieces[0].OTLP
		nodes, unbroken, report.Dropped = append(nodes, r.header.Rows), unbroken && r.header.Unbroken, append(report.Dropped, r.header.Dropped...)
	}
	since := found.gaps[0].To
	if unbroken { // the center may then take the rings to hold all that the region ever had
		since = 0
	}
	slices.Sort(report.Dropped)
	report.Gaps, report.Dropped = fewer(append(found.gaps, t.roll.departed(since)...)), slices.Compact(report.Dropped)
	sums, err := search.Tally(&c, nodes, func(work func()) error { return t.pacer.run(ctx, work) })
	if err != nil {
		return report, nil, err
	}
	sums.Unbroken = unbroken
	text, err := json.Marshal(sums)
	return report, []exact.Piece{{OTLP: text}}, err
}
