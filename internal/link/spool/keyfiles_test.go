package spool

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/base/vfs"
	"tracefold/internal/model/stitch"
)

func TestASpanIndexReadsAsOneFileThoughOwnersStoredSomeOfIt(t *testing.T) {
	const head = "the index's head, "
	const keys = head + "efGHIjklmnopQRSTUVwXYZ" // the capitals are in the files of four slots
	for _, lose := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			must := func(errs ...error) {
				if t.Helper(); cmp.Or(errs...) != nil {
					t.Fatal(cmp.Or(errs...))
				}
			}
			disk := vfs.NewMem()
			s := onEmptyEtcd(t, disk, "eu")
			s.partBytes = 11
			it := &Item{Entry: Entry{Start: time.Now().UTC(), Length: time.Minute, Withheld: true}, Inline: make([]byte, 2*inlineBytes)}
			w := Window{SpanIndex: []byte(head), MoreReserve: scratch.Content{scratch.Of([]byte("efjklmnopw"))}}
			for _, at := range [][2]int64{{20, 23}, {30, 32}, {32, 36}, {37, 40}} {
				staged, err := s.Target(it.Start, nil).StageKeys(t.Context(), s.files, scratch.Content{scratch.Of([]byte(keys[at[0]:at[1]]))})
				must(err)
				staged.At = at[0]
				w.SlotKeys = append(w.SlotKeys, staged)
			}
			_, modelErr := s.stage(t.Context(), nil, it, Window{})
			_, err := s.stageSpanIndex(t.Context(), it.Entry, w)
			if must(modelErr, err); lose {
				s.files.Discard(w.SlotKeys[1].Ref)
			}

			s = onEmptyEtcd(t, disk.Clone(), "eu")
			files, err := s.files.Orphans(t.Context(), FilePrefix)
			must(err, s.TakeOver(t.Context(), s.ReadOrphans(files), nil))
			kept, err := s.SpanIndexes(t.Context())
			if must(err); lose {
				if len(kept) > 0 || filesOfKeys(t, s) > 0 {
					t.Error("a span index was taken over without one of its files")
				}
				return
			}
			if len(kept) != 1 || filesOfKeys(t, s) != 3+4 {
				t.Fatalf("%d span indexes in %d files", len(kept), filesOfKeys(t, s))
			}
			for from := range len(keys) {
				for to := from; to <= len(keys); to++ {
					if b, err := s.readSpanIndex(t.Context(), kept[0], int64(from), int64(to-from)); string(b) != keys[from:to] {
						t.Fatalf("read %q from %d to %d: %v", b, from, to, err)
					}
				}
			}
			if must(s.Thinned(t.Context(), kept[0], stitch.NoSpares, []byte("abc"))); filesOfKeys(t, s) != 1 {
				t.Error("a slot's file outlasts thinning")
			}
		})
	}
}
