package edge

import (
	"errors"
	"slices"
	"sync/atomic"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/store"
	"tracefold/internal/span/record"
)

var errNoRoomToWait = errors.New("the nodes that know whether these late spans were counted are away, and the disks have no room for more that wait")

// absentFingerprints works out an absence once for each cut.
type absentFingerprints struct {
	store *store.Store
	last  atomic.Pointer[absence]
}

// absence is what intake must know of the fingerprint files that have no live holder.
type absence struct {
	cut   uint64
	young bool // some are within their horizon, so only digests can tell a recent resend
	// awaited has those that may return, while the disks are short even without the old fingerprints.
	awaited []*dedup.File
}

func (f *absentFingerprints) at(snap *position.Snapshot) *absence {
	if a := f.last.Load(); a != nil && a.cut == snap.Seq() {
		return a
	}
	a := &absence{cut: snap.Seq(), young: f.store.Unavailable(fileNames(snap.Recent()))}
	if last := snap.Last(); last != nil && last.Crowded > snap.OldBytes() && f.store.Away(fileNames(snap.Fingerprints)) {
		for _, window := range snap.Fingerprints {
			for i, file := range window.Files {
				if f.store.Away([]string{file.Name}) {
					a.awaited = append(a.awaited, &window.Files[i].File)
				}
			}
		}
	}
	f.last.Store(a)
	return a
}

func fileNames(windows []*position.Fingerprints) (names []string) {
	for _, window := range windows {
		for _, f := range window.Files {
			names = append(names, f.Name)
		}
	}
	return names
}

// refusal keeps spans that would wait for their fingerprints from taking the room that new ones need.
func (a *absence) refusal(b *record.Batch) error {
	if len(a.awaited) == 0 {
		return nil
	}
	for end := range b.Ends() {
		if slices.ContainsFunc(a.awaited, func(f *dedup.File) bool { return f.MayHoldEnd(end) }) {
			return errNoRoomToWait
		}
	}
	return nil
}
