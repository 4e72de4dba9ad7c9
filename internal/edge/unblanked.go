package edge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// A profile's partition comes from its service's name. Releases up to 732badbd took the name as it was sent, and later
// ones blank what looks like a credential in it. So a profile of such a service has two possible partitions. Only one
// shard judges it, and a resend must reach the one that has the first copy's fingerprint.

var (
	errRouteAway    = errors.New("the nodes that know whether this profile was counted are away")
	errRoutePending = errors.New("the region must first commit what an earlier release took, which may include this profile")
)

// routeProfiles picks the partition of each profile that has two. It fails if it cannot yet tell where a first copy would be.
func (r digests) routeProfiles(ctx context.Context, snap *position.Snapshot, s position.Schedule, profiles []record.Profile) error {
	if !slices.ContainsFunc(profiles, func(p record.Profile) bool { return p.Unblanked != 0 || isOfExecutable(p) }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpWithin)
	defer cancel()
	read := r.reader(ctx)
	has := func(f *dedup.File, k dedup.Key) (bool, error) {
		found, err := r.finder.Has(read, f, k)
		if err != nil && !isLost(err) {
			return false, errRouteAway
		}
		return found, nil
	}
	return cmp.Or(routeProfiles(profiles, snap, s, has), routeExecutables(profiles, snap, has))
}

// lookUp reports whether a stored file has a key.
type lookUp func(*dedup.File, dedup.Key) (bool, error)

// routeProfiles goes by the committed fingerprints. A first copy that is not committed yet was taken lately, and its time tells by which release.
func routeProfiles(profiles []record.Profile, snap *position.Snapshot, s position.Schedule, has lookUp) error {
	if !followsEarlyRelease(snap) {
		return nil
	}
	oldUntil := time.Now().Add(lookUpWithin / 2)
	for i, p := range profiles {
		if p.Unblanked == 0 {
			continue
		}
		route, found, err := committedRoute(p, []uint64{p.Route, p.Unblanked}, snap, has, oldUntil)
		switch early := mayBeUnblanked(p, snap, s); {
		case found:
			profiles[i].Route = route
		case err != nil:
			return err
		case snap.HasFirstBlanked() || early && resumedSince(snap, snap.UnblankedUntil()):
			return errRoutePending
		case early:
			profiles[i].Route = p.Unblanked
		}
	}
	return nil
}

// committedRoute returns one of some routes whose shard has a file with the profile's fingerprint, if there is one.
//
// A profile that says no time, or a random clock, makes every file a candidate. So it asks only a few old ones, those nearest to
// the profile's end first, and none after oldUntil. Otherwise a profile that is in no file would be refused at every try.
func committedRoute(p record.Profile, routes []uint64, snap *position.Snapshot, has lookUp, oldUntil time.Time) (route uint64, found bool, failure error) {
	keys, windows, askedOld := shard.EveryProfileKey(p), slices.Clone(snap.Fingerprints), 0
	distance := func(w *position.Fingerprints) int64 { return max(w.Of()-p.End, p.End-w.Of()) }
	slices.SortStableFunc(windows, func(a, b *position.Fingerprints) int { return cmp.Compare(distance(a), distance(b)) })
	for _, window := range windows {
		old := window.Old(snap.Last())
		for _, p.Route = range routes {
			partition := p.Partition()
			for i := range window.Files {
				f := &window.Files[i]
				if !f.Partitions.Has(partition) || !f.MayHold(keys[0]) {
					continue
				}
				if old {
					if f.Legacy() || askedOld == sureDigestFiles || time.Now().After(oldUntil) {
						continue
					}
					askedOld++
				}
				for _, k := range keys {
					found, err := has(&f.File, k)
					if found {
						return p.Route, true, nil
					}
					failure = cmp.Or(failure, err)
				}
			}
		}
	}
	return 0, false, failure
}

// followsEarlyRelease reports whether the region may have a profile that a release up to c298602d took. Their records name no term.
func followsEarlyRelease(snap *position.Snapshot) bool {
	return snap.UnblankedUntil() != 0 || snap.HasFirstBlanked() ||
		slices.ContainsFunc(snap.Fingerprints, func(f *position.Fingerprints) bool { return f.Seal.Term == 0 })
}

// mayBeUnblanked reports whether a release up to 732badbd may have taken a profile lately.
// If this build took over from such a release, that is all which end by its last log position, with any good clock or with no time.
// If c298602d ran between them, only the records without a receipt tell: a region is seldom over two windows and the grace ahead of its last commit.
func mayBeUnblanked(p record.Profile, snap *position.Snapshot, s position.Schedule) bool {
	until := snap.UnblankedUntil()
	return until != 0 && p.End <= until+int64(leader.Silence+span.MaxEarly) || slices.ContainsFunc(snap.Fingerprints, func(f *position.Fingerprints) bool {
		return f.Receipt == "" && len(f.Files) > 0 && p.End != 0 && p.End <= s.End(f.Window)+int64(2*s.Window+s.Grace)
	})
}

// resumedSince reports whether the region has uncommitted data from before a stop that came after some time.
// That may be the last that c298602d took, for which it made no log position.
func resumedSince(snap *position.Snapshot, since int64) bool {
	return slices.ContainsFunc(snap.Positions, func(c *position.Position) bool { return resumes(c, since) })
}

// resumes reports whether a log position is the first after such a stop.
func resumes(c *position.Position, since int64) bool {
	return c.Since > since && time.Duration(c.Time-c.Since) > 4*position.Every ||
		slices.ContainsFunc(c.Ranges, func(r position.Range) bool { return r.Since > since })
}
