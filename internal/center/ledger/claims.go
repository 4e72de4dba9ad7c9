package ledger

import (
	"context"
	"time"

	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stitch"
	"tracefold/internal/node/coord"
)

// In the models of releases up to 1672ed94, a fragment may describe its parent with a claim. Those parents are
// looked up once, and kept for as long as the model's sums.

// findings is what a step of a region's joins has found for the claims of its new models.
type findings struct {
	parents map[string]stagedFile // by the name of their record
	missed  missed
}

type stagedFile struct {
	File
	start time.Time
	op    coord.Op
}

// file adds the findings to a step on r. The step itself writes the record host.
func (f *findings) file(step *change, r *Region, host *Record) {
	for name, parents := range f.parents {
		if rec := r.Record(parents.start); rec != nil && rec.name == name && rec.Lost == "" && !rec.Trimmed {
			if step.ops = append(step.ops, parents.op); name == host.name {
				host.Parents = parents.File
				continue
			}
			next := *rec
			next.Parents = parents.File
			step.put(kindWindow, name, &next)
		}
	}
	if len(f.missed) > 0 {
		step.put(kindAsked, "", asked{r.asked.Cursor, r.asked.Answers, r.missedWith(f.missed)})
	}
}

// claimedFirst is claimed for all the claims of a model that is new to its region's joins.
func (l *Ledger) claimedFirst(ctx context.Context, r *Region, rec *Record, claims *sums.Claims, found *findings) error {
	gone, err := l.claimed(ctx, r, rec, claims)
	if err != nil {
		return err
	}
	ends, err := l.openEnds(ctx, r, rec)
	if err != nil {
		return err
	}
	windows, err := ends.Callees.WindowsOfClaims(gone)
	for _, w := range windows {
		found.missed = found.missed.add(r, r, w, mark.ModelGone)
	}
	if b := claims.Encode(); b != nil && err == nil {
		parents := stagedFile{start: rec.Start}
		parents.File, parents.op, err = l.stageBeside(ctx, parentsKind, r.Name, rec, b)
		found.parents[rec.name] = parents
	}
	return err
}

// claimed finds the parents that some of rec's fragments describe, which are in their own model or an earlier one.
// It returns the claims that it could not find, and that may be on a model that is gone.
func (l *Ledger) claimed(ctx context.Context, r *Region, rec *Record, claims *sums.Claims) (gone map[stitch.Claim]bool, _ error) {
	if rec.Parents.Name != "" {
		b, err := l.files.Get(ctx, rec.Parents.Name)
		if err != nil {
			return nil, err
		}
		return nil, claims.Restore(b)
	}
	windows, lacking, found := map[int64]bool{}, map[int64]bool{}, make([]bool, len(claims.List))
	for _, c := range claims.List {
		windows[c.Window] = true
		lacking[c.Window] = time.Unix(0, c.Window*int64(rec.Length)).Before(r.recordsFrom())
	}
	for _, held := range r.Records[firstAfter(r.Records, rec.Start.Add(-stitch.Reach)):firstAfter(r.Records, rec.End)] {
		wanted, file := false, held.joinModel()
		for share := range held.Shares(held.Oldest, held.Newest.Add(1)) {
			window := share.Window.UnixNano() / int64(held.Length)
			wanted, lacking[window] = wanted || windows[window], lacking[window] || file.Name == ""
		}
		if !wanted || file.Name == "" {
			continue
		}
		m, err := l.openModel(ctx, file)
		if err != nil {
			return nil, err
		}
		parents := make([]model.Boundary, len(claims.List))
		if err := regen.Callers(ctx, m, claims.List, parents); err != nil {
			return nil, err
		}
		for i := range parents {
			found[i] = found[i] || parents[i].Row != nil
		}
		if err := claims.Found(parents, func() ([]byte, error) { return l.readPools(ctx, r, held) }); err != nil {
			return nil, err
		}
	}
	gone = map[stitch.Claim]bool{}
	for i, c := range claims.List {
		if !found[i] && lacking[c.Window] {
			gone[c] = true
		}
	}
	return gone, nil
}
