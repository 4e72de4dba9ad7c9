package archive

import (
	"context"
	"log/slog"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
	"tracefold/internal/span/exact"
)

const (
	// recent is how long a region's wish for a level holds, and how long other
	// regions are asked to complete its exemplars.
	recent = 10 * time.Minute
	// planTraces fit into a lane's reply.
	planTraces = 400

	// Etcd and each node's memory hold an entry for each entryBytes of room, within bounds. manyEntries last as long as the most models that the ledger holds.
	entryBytes, fewEntries, manyEntries = 2048, 32768, 1_200_000
	// Recalled traces have a tenth of the room to themselves, so that the sample does not push them out.
	recallPart  = 10
	retainEvery = 5 * time.Second
)

var storedBytes = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tracefold_real_stored_bytes", Help: "Size of one copy of the real traces, on the node that deletes old ones."})

func (a *Archive) serveBundle(ctx context.Context, region string, body []byte) ([]byte, error) {
	e := &entry{Region: region, Bundle: new(exact.Bundle)}
	pieces, err := exact.Unpack(body, e.Bundle)
	if err != nil {
		return nil, err
	}
	return nil, a.put(ctx, e, []regionPieces{{region, pieces}})
}

func (a *Archive) servePlan(ctx context.Context, region string, body []byte) ([]byte, error) {
	var req exact.PlanRequest
	if _, err := exact.Unpack(body, &req); err != nil {
		return nil, err
	}
	v, err := a.current(ctx)
	if err != nil {
		return nil, err
	}
	if own := v.bundles[region]; req.Cursor == 0 && len(own) > 0 {
		req.Cursor = own[len(own)-1].Bundle.Completed
	}
	plan := exact.Plan{Level: v.level(), Cursor: v.rev}
	var follow []exact.Piece
	for _, e := range v.entries[sort.Search(len(v.entries), func(i int) bool { return v.entries[i].rev > req.Cursor }):] {
		if e.Region == region || e.Chosen == 0 || time.Since(time.Unix(0, e.At)) > recent {
			continue
		}
		if len(follow) > 0 && len(follow)+e.Chosen > planTraces {
			plan.Cursor, plan.More = e.rev-1, true
			break
		}
		ix, err := a.index(ctx, e)
		if err != nil {
			plan.Cursor = e.rev - 1 // it is tried again, until it is no longer recent
			break
		}
		for _, r := range ix.rows {
			if r.chosen && len(follow) < planTraces {
				follow = append(follow, exact.Piece{Trace: r.trace, Kinds: r.kinds & exact.Exemplar, Marks: exact.Follows})
			}
		}
	}
	return exact.PackReply(plan, follow), nil
}

// level returns the lowest level that every region can afford.
func (v *view) level() (l exact.Level) {
	for _, list := range v.bundles {
		if last := list[len(list)-1]; time.Since(time.Unix(0, last.At)) < recent {
			l = max(l, last.Bundle.Want)
		}
	}
	return l
}

// retain deletes what is past its age or its room, until ctx ends.
func (a *Archive) retain(ctx context.Context, fence coord.Cond) {
	for clock.Sleep(ctx, retainEvery) {
		bytes, oldest, err := a.cfg.Limits(ctx)
		if err != nil {
			continue // the ledger's keeper logs it
		}
		var ops []coord.Op
		for _, e := range a.view.Load().expired(bytes, oldest) {
			if coord.Fits(ops) {
				ops = append(ops, coord.Delete(entryKey+e.name), store.DeleteOp(e.file()))
			}
		}
		if len(ops) == 0 {
			continue
		}
		if _, err := a.cluster.Txn(ctx, []coord.Cond{fence}, append(ops, coord.Put(tickKey, []byte{1}))...); err != nil && ctx.Err() == nil {
			slog.Warn("Old real traces were not deleted", "error", err)
		}
	}
}

// expired returns the oldest first, since one transaction may not hold them all.
func (v *view) expired(all int64, oldest time.Time) (list []*entry) {
	type room struct{ bytes, entries int64 }
	maxEntries := min(max(all/entryBytes, fewEntries), manyEntries)
	recalls := room{all / recallPart, maxEntries / recallPart}
	bundles := room{all - recalls.bytes, maxEntries - recalls.entries}
	var total int64
	for i := len(v.entries) - 1; i >= 0; i-- {
		e, r := v.entries[i], &bundles
		if e.Bundle == nil {
			r = &recalls
		}
		r.bytes -= e.Bytes
		r.entries--
		total += e.Bytes
		if r.bytes < 0 || r.entries < 0 || time.Unix(0, e.At).Before(oldest) {
			list = append(list, e)
		}
	}
	storedBytes.Set(float64(total))
	slices.Reverse(list)
	return list
}
