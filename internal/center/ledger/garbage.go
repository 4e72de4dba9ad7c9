package ledger

import (
	"cmp"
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

// snapshotFiles has the files that some snapshots name, by snapshot.
type snapshotFiles map[string][]storedFile

// readFiles makes *known that of the given snapshots. A snapshot never changes, so each is read once.
func (u *uploader) readFiles(ctx context.Context, known *snapshotFiles, names []string) error {
	all := snapshotFiles{}
	for _, name := range names {
		files, read := (*known)[name]
		if !read {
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
		all[name] = files
	}
	*known = all
	return nil
}

// otherHistory returns the newest snapshot of another history, if the last round found any.
func (u *uploader) otherHistory() string {
	return slices.Max(append(slices.Collect(maps.Keys(u.others)), ""))
}

// deleteGarbage deletes what neither the snapshot that was just stored needs, given its files, nor one of another history.
func (u *uploader) deleteGarbage(ctx context.Context, files []storedFile) error {
	superseded, others, err := u.sortSnapshots(ctx)
	if u.earlier = nil; err == nil {
		err = u.readFiles(ctx, &u.others, others)
	}
	if err != nil {
		return err
	}
	return u.deleteAllBut(ctx, files, superseded)
}

// makeRoom follows a failure to store a snapshot or its files, as the bucket may be full. It deletes the objects that the snapshot
// does not name, except those that a rebuild would need: the files of the snapshots that are stored, unless they have expired since.
func (u *uploader) makeRoom(ctx context.Context, unstored snapshot) error {
	earlier, others, err := u.sortSnapshots(ctx)
	if err == nil {
		err = cmp.Or(u.readFiles(ctx, &u.earlier, earlier), u.readFiles(ctx, &u.others, others))
	}
	if err != nil {
		return err
	}
	needed := slices.Clone(unstored.files)
	for _, files := range u.earlier {
		for _, f := range files {
			if !f.expiredIn(unstored.view) {
				needed = append(needed, f)
			}
		}
	}
	return u.deleteAllBut(ctx, needed, nil)
}

// deleteAllBut deletes some snapshots, and the center's objects that are neither among the given files nor another history's.
func (u *uploader) deleteAllBut(ctx context.Context, files []storedFile, snapshots []string) (err error) {
	garbage := snapshots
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
