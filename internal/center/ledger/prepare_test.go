package ledger_test

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"

	"tracefold/internal/center/ledger"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

// Profiles are at a file's end, and the seconds in which they cross the link are for summing its trees.
func TestTreesAreReadBeforeProfilesHaveCrossed(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		f := model.NewFitter(model.Config{})
		f.AddTrace(span.TraceID{1}, []span.Span{{ID: 1, Op: span.NewOp("shop", "pay", span.KindServer), Start: at(0).UnixNano(), End: at(0).UnixNano() + 1}})
		profile, err := stacks.ParseFolded([]byte("main 1"), stacks.Meta{})
		if err != nil || f.AddProfile(profile.Body, at(0).UnixNano()) != nil {
			t.Fatal(err)
		}
		file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		var mu sync.Mutex
		unread := map[int64]bool{}
		m, err := model.OpenAt(int64(len(file)), func(offset, n int64) ([]byte, error) {
			mu.Lock()
			defer mu.Unlock()
			unread[offset] = true
			return file[offset : offset+n], nil
		})
		if err != nil || m.Sums(func(model.Sum) {}) != nil {
			t.Fatal(err)
		}
		forSums, crossed := maps.Clone(unread), make(chan struct{})
		defer close(crossed)
		go c.Ledger.Prepare(t.Context(), "r1", c.chain(0, "", spool.Window{Start: at(0), Model: file})[0].Entry, func(offset, n int64) ([]byte, error) {
			if !forSums[offset] {
				<-crossed
			}
			mu.Lock()
			defer mu.Unlock()
			delete(unread, offset)
			return file[offset : offset+n], nil
		})
		synctest.Wait()
		mu.Lock()
		defer mu.Unlock()
		if len(unread) > 0 {
			t.Errorf("%d of the %d parts that sums need wait for the file's end", len(unread), len(forSums))
		}
	})
}
