package digests_test

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/digests"
	"tracefold/internal/center/ledger"
	"tracefold/internal/link/linktest"
	"tracefold/internal/node/pki"
	"tracefold/internal/node/store"
)

// plainLedger is that of a center without a bucket.
type plainLedger struct {
	files *store.Store
	now   *time.Time
}

func (l plainLedger) Now() time.Time                           { return *l.now }
func (plainLedger) View(context.Context) (*ledger.View, error) { return nil, nil }
func (l plainLedger) ReadFile(ctx context.Context, name string) ([]byte, error) {
	return l.files.Get(ctx, name)
}

func TestEachRegionKeepsItsNewestFilesWithinItsRoomAndTwoDays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := linktest.NewWorld(t).NewGroup(pki.Identity{Role: pki.Center, Name: "center"}, 1, func(*linktest.Node) {})
		defer group.Stop()
		n, ctx, now := group.Up(group.Names[0]), t.Context(), time.Now()
		k := digests.New(n.Cluster, n.Store, plainLedger{n.Store, &now}, func(context.Context) (int64, error) { return 250, nil })
		keep := func(region, name string, size int, want ...string) {
			t.Helper()
			if err := k.Keep(ctx, region, name, []byte("heading"), bytes.Repeat([]byte(name), size)); err != nil {
				t.Fatal(err)
			}
			if headings, err := k.Headings(ctx, region); err != nil || !slices.Equal(slices.Sorted(maps.Keys(headings)), want) {
				t.Errorf("after %s, %s has %q: %v", name, region, headings, err)
			}
		}
		keep("r1", "1", 100, "1")
		keep("r10", "9", 100, "9")
		keep("r1", "2", 100, "1", "2")
		keep("r1", "2", 100, "1", "2")
		keep("r1", "3", 100, "2", "3")
		keep("r1", "4", 251, "2", "3")
		if size := k.Bytes(ctx); size != 300 {
			t.Errorf("the files take %d bytes", size)
		}
		synctest.Wait() // the store learns of a removal from its watch of etcd
		for name, size := range map[string]int{"1": 0, "2": 100, "9": 0} {
			if file, err := k.File(ctx, "r1", name); err != nil || !bytes.Equal(file, bytes.Repeat([]byte(name), size)) {
				t.Errorf("file %s of r1 is %q: %v", name, file, err)
			}
		}
		now = now.Add(49 * time.Hour)
		keep("r1", "5", 1, "5")
	})
}
