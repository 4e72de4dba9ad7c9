package remotewrite

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// prefix begins both the keys of places in etcd and the names of totals in the store.
const prefix = "notify/series/"

var placeFormat = codec.Format{Name: "place of remote write", Magic: "TFWP", Version: 1}

var errDeposed = errors.New("another node has taken over")

// place is how far a region has been sent.
type place struct {
	Since  time.Time // the start of the first window that the counters have
	Until  time.Time // the end of the last window
	Gap    bool      // that window had no samples, so every series is marked stale
	Totals string    // the file with the counters as of then; without one they are all zero
	// Terms is a hash of the settings and the dropped keys under which the totals were counted.
	Terms string
	// History changes when the center goes back to an earlier state.
	History string

	region    string
	delivered time.Time // the end of the region's decided windows
	stored    string    // the file that etcd names
	rev       int64
}

// places returns that of every region that has delivered. It stores those that are new or begin again.
func (t *term) places(ctx context.Context) ([]*place, error) {
	regions, err := query.Read(ctx, t.engine, func(_ context.Context, s *query.Snapshot) ([]*ledger.Region, error) { return s.Regions, nil })
	if err != nil {
		return nil, err
	}
	restored, err := t.cluster.Get(ctx, coord.RestoredKey)
	if err != nil {
		return nil, err
	}
	entries, err := t.cluster.List(ctx, prefix)
	if err != nil {
		return nil, err
	}
	byKey := map[string]coord.Entry{}
	for _, e := range entries {
		byKey[e.Key] = e
	}
	t.noteRegions(regions)
	var all []*place
	for _, r := range regions {
		if r.Epoch == 0 {
			continue
		}
		entry := byKey[prefix+r.Name]
		p := &place{region: r.Name, delivered: r.Next, rev: entry.Rev}
		if entry.Rev != 0 {
			if err := placeFormat.UnwrapJSON(entry.Value, p); err != nil {
				return nil, err
			}
		}
		all, p.stored = append(all, p), p.Totals

		// Counters that cannot go on begin again from zero, which a receiver reads as a reset. One that
		// merely fell, as after a restore, would be read as a reset too, and its whole value as new traffic.
		history := fmt.Sprint(t.cluster.Epoch(), " ", string(restored.Value))
		terms := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%q %q %v %q", t.cfg.URL, t.cfg.Tenant, *t.schema, r.Dropped().Keys())))
		switch {
		case p.History != history:
			p.Until = clock.Later(r.NextAt(t.started), r.Reapplied)
		case p.Until.Equal(p.Since) && p.Until.Before(r.Reapplied): // a center that has lost its records applies their windows again in several steps
			p.Until = r.Reapplied
		case p.Terms == terms:
			continue
		}
		p.Since, p.Terms, p.History = p.Until, terms, history
		t.noteRefusal("", time.Time{}) // it may quote a value of a key that is now dropped
		if err := t.save(ctx, p, nil, nil); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// load returns a region's totals, and what they leave out. If their file is lost, the counters begin again from zero.
func (t *term) load(ctx context.Context, p *place) (totals, ledger.LeftOut, error) {
	if p.Totals == "" {
		return totals{}, nil, nil
	}
	file, err := t.files.Get(ctx, p.Totals)
	if errors.Is(err, store.ErrLost) || errors.Is(err, store.ErrNotFound) {
		slog.Warn("The counters for remote write begin again from zero", "region", p.region, "error", err)
		p.Since = p.Until
		return totals{}, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	return decodeTotals(file)
}

// save stores a place and its totals in one transaction.
func (t *term) save(ctx context.Context, p *place, all totals, leftOut ledger.LeftOut) error {
	var ops []coord.Op
	conds := []coord.Cond{t.fence, coord.Unchanged(prefix+p.region, p.rev)}
	if p.stored != "" {
		ops = append(ops, store.DeleteOp(p.stored))
	}
	if p.Totals = ""; len(all)+len(leftOut) > 0 {
		p.Totals = fmt.Sprintf("%s%s/%016x", prefix, p.region, rand.Uint64())
		file, err := t.files.Stage(ctx, p.Totals, all.encode(leftOut))
		if err != nil {
			return err
		}
		ops = append(ops, file.Op())
	}
	done, err := t.cluster.Txn(ctx, conds, append(ops, coord.Put(prefix+p.region, placeFormat.WrapJSON(p)))...)
	if err != nil {
		return err
	} else if !done {
		return errDeposed
	}
	entry, err := t.cluster.Get(ctx, prefix+p.region)
	p.stored, p.rev = p.Totals, entry.Rev
	return err
}
