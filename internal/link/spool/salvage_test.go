package spool

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

// onEmptyEtcd starts the spool of a region of one node.
func onEmptyEtcd(t *testing.T, disk vfs.FS, region string) *Spool {
	ctx, stop := context.WithCancel(context.Background())
	node := peer.New(peer.NewMem().Host("edge"), nil)
	if err := node.Start(ctx, "edge"); err != nil {
		t.Fatal(err)
	}
	cluster := coord.NewMem(1).Join(ctx, coord.Member{Name: "edge"})
	files, ended := store.New(disk, cluster, node), make(chan struct{})
	go func() { _ = files.Run(ctx); close(ended) }()
	t.Cleanup(func() { stop(); <-ended })
	return New(cluster, files, region, time.Minute)
}

func TestOnlyTheRegionsOwnModelsAreSalvaged(t *testing.T) {
	for _, owner := range []string{"eu", "us", "eu-1", "eu-west"} {
		t.Run(fmt.Sprint("of ", owner), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewMem()
				it := &Item{Entry: Entry{Start: time.Now().UTC(), Length: time.Minute}, Inline: make([]byte, 2*inlineBytes)}
				if _, err := onEmptyEtcd(t, disk, owner).stage(t.Context(), nil, it, Window{}); err != nil {
					t.Fatal(err)
				}
				s := onEmptyEtcd(t, disk.Clone(), "eu")
				files, err := s.files.Orphans(t.Context(), FilePrefix)
				if err = cmp.Or(err, s.TakeOver(t.Context(), s.ReadOrphans(files), nil)); err != nil {
					t.Fatal(err)
				}
				chain, err := s.Chain(t.Context())
				end := chain.End()
				if err != nil || end.Equal(it.End()) != (owner == "eu") {
					t.Errorf("eu took over models up to %v: %v", end, err)
				}
			})
		})
	}
}

func TestASmallModelOfAnEarlyReleaseOutlivesEtcdsData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, now := vfs.NewMem(), time.Now().UTC()
		s := onEmptyEtcd(t, disk, "eu")
		small := &Item{Entry: Entry{Start: now, Length: time.Minute, Oldest: now}, Inline: []byte("model")}
		empty := &Item{Entry: Entry{Start: small.End(), Length: time.Minute}, Inline: []byte("none")}
		_, err := s.kv.Txn(t.Context(), nil, coord.Put(small.key(), format.WrapJSON(small)), coord.Put(empty.key(), format.WrapJSON(empty)))
		if err := cmp.Or(err, s.StoreInline(t.Context()), s.StoreInline(t.Context())); err != nil {
			t.Fatal(err)
		}
		s = onEmptyEtcd(t, disk.Clone(), "eu")
		files, err := s.files.Orphans(t.Context(), FilePrefix)
		if found := s.ReadOrphans(files); len(found) != 1 || found[0].Hash() != small.Hash() {
			t.Fatalf("found %v: %v", found, err)
		}
		if data, err := s.files.ReadOrphan(t.Context(), files[0]); string(data) != "model" {
			t.Errorf("read %q: %v", data, err)
		}
	})
}

func TestAModelIsTakenOverWithItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		before, it := onEmptyEtcd(t, disk, "eu"), &Item{Entry: Entry{Start: time.Now().UTC(), Length: time.Minute, Withheld: true}, Inline: make([]byte, 2*inlineBytes)}
		_, err := before.stage(t.Context(), nil, it, Window{})
		_, reserveErr := before.stageSpanIndex(t.Context(), it.Entry, Window{SpanIndex: []byte("keys")})
		s := onEmptyEtcd(t, disk.Clone(), "eu")
		files, listErr := s.files.Orphans(t.Context(), FilePrefix)
		if err = cmp.Or(err, reserveErr, listErr, s.TakeOver(t.Context(), s.ReadOrphans(files), nil)); err != nil {
			t.Fatal(err)
		}
		if kept, err := s.SpanIndexes(t.Context()); len(kept) != 1 {
			t.Errorf("%d reserves were taken over: %v", len(kept), err)
		}
	})
}

// A holder offers a file until it has seen its name, so a leader that tries again at once may find the model a second time.
func TestAModelThatIsTakenOverTwiceStopsNoDelivery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, ctx := vfs.NewMem(), t.Context()
		it := &Item{Entry: Entry{Start: time.Now().UTC(), Length: time.Minute}, Inline: make([]byte, 2*inlineBytes)}
		_, err := onEmptyEtcd(t, disk, "eu").stage(ctx, nil, it, Window{})
		s := onEmptyEtcd(t, disk.Clone(), "eu")
		files, listErr := s.files.Orphans(ctx, FilePrefix)
		err = cmp.Or(err, listErr, s.TakeOver(ctx, s.ReadOrphans(files), nil), s.TakeOver(ctx, s.ReadOrphans(files), nil))
		items, listErr := s.List(ctx)
		if err = cmp.Or(err, listErr); err != nil || len(items) == 0 {
			t.Fatalf("%d models are spooled: %v", len(items), err)
		}
		for i, it := range items {
			_, err := s.Model(ctx, it)
			if err = cmp.Or(err, s.Confirm(ctx, items[i:i+1])); err != nil {
				t.Fatalf("model %d of %d: %v", i+1, len(items), err)
			}
			synctest.Wait()
		}
	})
}
