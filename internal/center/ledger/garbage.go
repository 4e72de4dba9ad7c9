package ledger

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A bucket can hold several histories of one installation. That happens if a center was restored from a backup, or ran for a
// while without its bucket. Only an operator knows which of them is wanted. So a center deletes only the snapshots of its own
// history, and never an object that a snapshot of another names. That needs no record, so it also holds after a rebuild.

// sortSnapshots returns the installation's snapshots that this center's last one supersedes, and those of other histories.
func (u *uploader) sortSnapshots(ctx context.Context) (superseded, others []string, _ error) {
	ids, err := u.snapshots(ctx)
	for _, id := range ids {
		switch {
		case id.Installation != u.state.Installation:
		case id.ID != u.state.ID && id.ID != u.state.From:
			others = append(others, id.name())
		case id.name() < u.state.name():
			superseded = append(superseded, id.name())
		}
	}
	return superseded, others, err
}

// readOthers sets u.others. A snapshot never changes, so each is read once.
func (u *uploader) readOthers(ctx context.Context, names []string) error {
	others := map[string][]storedFile{}
	for _, name := range names {
		files, known := u.others[name]
		if !known {
			entries, err := u.readSnapshot(ctx, name)
			if err != nil {
				return err
			}
			s, err := u.snapshotOf(entries)
			if err != nil {
				return err
			}
			files = s.files
		}
		others[name] = files
	}
	u.others = others
	return nil
}

// otherHistory returns the newest snapshot of another history, if the last round found any.
func (u *uploader) otherHistory() string {
	return slices.Max(append(slices.Collect(maps.Keys(u.others)), ""))
}

// deleteGarbage deletes what neither the snapshot that was just stored needs, given its files, nor one of another history.
func (u *uploader) deleteGarbage(ctx context.Context, files []storedFile) error {
	garbage, others, err := u.sortSnapshots(ctx)
	if err == nil {
		err = u.readOthers(ctx, others)
	}
	if err != nil {
		return err
	}
	needed := map[string]bool{}
	for _, list := range append(slices.Collect(maps.Values(u.others)), files) {
		for _, f := range list {
			needed[f.name] = true
		}
	}
	for name, own := range u.objects {
		if own && !needed[name] {
			garbage = append(garbage, u.object(name))
			delete(u.objects, name)
		}
	}
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(uploadFiles)
	for _, name := range garbage {
		deletions.Go(func() error { return u.cfg.Bucket.Delete(ctx, name) })
	}
	if err = deletions.Wait(); err != nil {
		u.listed = time.Time{}
	}
	return err
}
