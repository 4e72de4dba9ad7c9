package ledger

import (
	"context"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
)

// The models of earlier releases do not list the keys that they lack. A region that has always dropped url.path would lose
// the routes of all that history. So the region's owner looks into those models, from the newest back, until one may have the key.

// searchBatch is the most models that one step looks into.
const searchBatch = 64

// searched says that no model that starts in [Back, From) has a key.
type searched struct {
	From, Back time.Time
	Done       bool `json:",omitempty"`
}

// searchUnlisted takes one step for one of a region's keys, and reports whether there was any to take.
func (l *Ledger) searchUnlisted(ctx context.Context, r *Region, fence coord.Cond) (more bool, err error) {
	k := r.lacking()
	for _, key := range r.dropped.Keys() {
		s := r.hiding.Searched[key]
		if from := k.from(key); !s.From.Equal(from) {
			s = searched{From: from, Back: from}
		}
		if s.Done || s.From.IsZero() || s.From.After(k.Unlisted) || !model.SharesADimension(key) {
			continue
		}
		if err := l.search(ctx, r, key, &s); err != nil {
			return false, ignoreReplaced(err)
		}
		h, c := hiding{Keys: r.hiding.Keys, Searched: map[string]searched{}}, &change{region: r.Name}
		maps.Copy(h.Searched, r.hiding.Searched)
		h.Searched[key] = s
		c.put(kindHiding, "", h)
		return l.commit(ctx, c, fence)
	}
	return false, nil
}

func (l *Ledger) search(ctx context.Context, r *Region, key string, s *searched) error {
	todo := slices.DeleteFunc(slices.Clone(r.models), func(rec *Record) bool { return rec.Oldest.IsZero() || !rec.Start.Before(s.Back) })
	slices.SortFunc(todo, func(a, b *Record) int { return b.Start.Compare(a.Start) })
	for i, rec := range todo {
		if i >= searchBatch && rec.Start.Before(s.Back) {
			return nil
		}
		if s.Done = rec.Model.Name == ""; !s.Done {
			m, err := l.openModel(ctx, rec.Model)
			if err == nil {
				background.Do(func() { s.Done, err = m.MayHave(key) })
			}
			if err != nil {
				return err
			}
		}
		if s.Done {
			s.Back = rec.End
			return nil
		}
		s.Back = rec.Start
	}
	s.Back, s.Done = clock.Earlier(s.Back, r.recordsFrom()), true // a block may outlast the records before that
	return nil
}
