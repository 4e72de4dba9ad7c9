package spool

import (
	"context"
	"fmt"
	"strings"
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
				if _, err := onEmptyEtcd(t, disk, owner).stage(t.Context(), nil, it, nil); err != nil {
					t.Fatal(err)
				}
				end, err := onEmptyEtcd(t, disk.Clone(), "eu").Salvage(t.Context(), it.End())
				if err != nil || end.Equal(it.End()) != (owner == "eu") {
					t.Errorf("eu took over models up to %v: %v", end, err)
				}
			})
		})
	}
}

func TestAModelInPartsIsSalvagedOnlyWhole(t *testing.T) {
	for _, whole := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			disk, start := vfs.NewMem(), time.Now().UTC()
			before := onEmptyEtcd(t, disk, "eu")
			target, _ := before.Target(t.Context(), start)
			c, want := Content{Main: []byte("head ")}, "head trees shelf"
			for _, part := range []string{"trees ", "of another attempt", "shelf"} {
				staged, err := target.Stage(t.Context(), before.files, true, [][]byte{[]byte(part)})
				if err != nil {
					t.Fatal(err)
				} else if strings.Contains(want, part) {
					c.Append(staged[0])
				}
			}
			it := &Item{Entry: Entry{Start: start, Length: time.Minute, Oldest: start}, Inline: c.Main, Manifest: c.Manifest}
			if _, err := before.stage(t.Context(), nil, it, nil); err != nil {
				t.Fatal(err)
			}
			if !whole {
				before.files.Discard(c.Staged[1])
			}
			after := onEmptyEtcd(t, disk.Clone(), "eu")
			_, err := after.Salvage(t.Context(), it.End())
			found, _, _ := after.Find(t.Context(), start)
			if err != nil || (found != nil) != whole {
				t.Fatalf("whole %v: %+v, %v", whole, found, err)
			} else if !whole {
				return
			}
			if file, err := after.Model(t.Context(), found); string(file) != want {
				t.Errorf("%q, %v", file, err)
			}
		})
	}
}
