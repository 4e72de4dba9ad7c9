package link

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

// W562: a round can come before the leader has taken over anything.
func TestARoundFindsTheSpanIndexesThatEtcdHasForgotten(t *testing.T) {
	for region, want := range map[string]int{"eu": 1, "us": 0} {
		synctest.Test(t, func(t *testing.T) {
			onEmptyEtcd := func(disk vfs.FS, region string) *spool.Spool {
				ctx, stop := context.WithCancel(context.Background())
				node := peer.New(peer.NewMem().Host("edge"), nil)
				if err := node.Start(ctx, "edge"); err != nil {
					t.Fatal(err)
				}
				cluster := coord.NewMem(1).Join(ctx, coord.Member{Name: "edge"})
				files, ended := store.New(disk, cluster, node), make(chan struct{})
				go func() { _ = files.Run(ctx); close(ended) }()
				t.Cleanup(func() { stop(); <-ended })
				return spool.New(cluster, files, region, time.Minute)
			}
			disk, start, cfg := vfs.NewMem(), time.Now().UTC(), model.Config{CrossRegion: true, Withhold: true}
			file, err := model.Finish(cfg, model.Budget{}, model.NewFitter(cfg).Seal())
			if err == nil {
				_, err = onEmptyEtcd(disk, "eu").Stage(t.Context(), spool.Window{Start: start, Model: file, SpanIndex: []byte("keys")})
			}
			if err != nil {
				t.Fatal(err)
			}
			a := newAnswerer(t.Context(), onEmptyEtcd(disk.Clone(), region), usualCacheBytes)
			for range 2 {
				if kept, err := a.spanIndexesFor(t.Context(), &Round{SpanIndexes: []time.Time{start, start.Add(time.Minute)}}); len(kept) != want || err != nil {
					t.Errorf("%s has the span indexes %v: %v", region, kept, err)
				}
			}
		})
	}
}
