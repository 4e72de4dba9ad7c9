package spool

import (
	"bytes"
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/base/vfs"
	"tracefold/internal/model/stitch"
)

// W301. The store's files are taken to hold 10 bytes here, and not a gibibyte.
func TestASpanIndexMayBeLargerThanAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(errs ...error) {
			if t.Helper(); cmp.Or(errs...) != nil {
				t.Fatal(cmp.Or(errs...))
			}
		}
		// holds checks that a spool has one span index with these bytes, in so many files.
		holds := func(s *Spool, keys string, files int) SpanIndex {
			t.Helper()
			kept, err := s.SpanIndexes(t.Context())
			if must(err); len(kept) != 1 {
				t.Fatalf("%d span indexes", len(kept))
			}
			if all, err := s.ReadSpanIndex(t.Context(), kept[0]); string(all) != keys {
				t.Fatalf("read %q: %v", all, err)
			}
			for from := range len(keys) {
				for to := from; to <= len(keys); to++ {
					if b, err := s.readSpanIndex(t.Context(), kept[0], int64(from), int64(to-from)); string(b) != keys[from:to] {
						t.Fatalf("read %q from %d to %d: %v", b, from, to, err)
					}
				}
			}
			if n := filesOfKeys(t, s); n != files {
				t.Errorf("%q is in %d files", keys, n)
			}
			return kept[0]
		}
		const keys = "abcdefghijklmnopqrstuvwxyz"
		disk := vfs.NewMem()
		s := onEmptyEtcd(t, disk, "eu")
		s.partBytes = 10
		it := &Item{Entry: Entry{Start: time.Now().UTC(), Length: time.Minute, Withheld: true}, Inline: make([]byte, 2*inlineBytes)}
		_, modelErr := s.stage(t.Context(), nil, it, Window{})
		ops, err := s.stageSpanIndex(t.Context(), it.Entry, Window{SpanIndex: []byte(keys[:18]), MoreReserve: scratch.Content{scratch.Of([]byte(keys[18:22])), scratch.Of([]byte(keys[22:]))}})
		must(modelErr, err, s.changeReserves(t.Context(), nil, ops))
		holds(s, keys, 3)

		s = onEmptyEtcd(t, disk.Clone(), "eu")
		s.partBytes = 10
		files, err := s.files.Orphans(t.Context(), FilePrefix)
		must(err, s.TakeOver(t.Context(), s.ReadOrphans(files), nil))
		must(s.Thinned(t.Context(), holds(s, keys, 3), stitch.NoSpares, []byte(keys[:20])))
		must(s.Thinned(t.Context(), holds(s, keys[:20], 2), stitch.NoAnswered, []byte(keys[:4])))
		must(s.Thinned(t.Context(), holds(s, keys[:4], 1), stitch.Thinnest, bytes.ToUpper([]byte(keys[:11]))))
		holds(s, "ABCDEFGHIJK", 2)
		if must(s.Release(t.Context(), it.End())); filesOfKeys(t, s) > 0 {
			t.Error("a part outlasts its span index")
		}
	})
}

// filesOfKeys returns how many files of span indexes have a name in the store.
func filesOfKeys(t *testing.T, s *Spool) int {
	names, err := s.kv.List(t.Context(), "store/file/"+ReserveFilePrefix)
	if err != nil {
		t.Fatal(err)
	}
	return len(names)
}
