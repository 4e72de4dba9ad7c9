package center_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center"
	"tracefold/internal/center/bucket/buckettest"
	"tracefold/internal/link/linktest"
	"tracefold/internal/node"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// These are the disks and the deaths with which a center that has no bucket stops confirming: D39 and D31+.
func TestACenterWithABucketConfirmsWhileItsLargeNodesAreDead(t *testing.T) {
	testenv.Long(t)
	type machine struct {
		budget, disk int64
		diesAt       int // the minute, or 0
	}
	const tight, tightDisk = capacity / 16, capacity / 16 / 2 * 10 / 8
	for name, c := range map[string]struct {
		machines []machine
		windows  int
	}{
		"one of two large": {[]machine{{capacity / 4, capacity / 4, 0}, {capacity / 12, capacity / 12, 0}, {capacity / 4, capacity / 4, 50}}, 115},
		"three of six":     {[]machine{{tight, tightDisk, 0}, {tight, tightDisk, 0}, {tight, tightDisk, 0}, {tight, tightDisk, 45}, {tight, tightDisk, 48}, {tight, tightDisk, 51}}, 80},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w, group, b := linktest.NewWorld(t), coord.NewMem(3), buckettest.NewMem(1)
				serve := func(ctx context.Context, env node.Env) error { return center.ServeWith(ctx, env, b) }
				for i, m := range c.machines {
					cfg, disk := config.Node{Name: fmt.Sprint("center", i), DiskBytes: config.Bytes(m.budget), Bucket: "in memory"}, vfs.NewMem()
					if disk.SetCapacity(m.disk); i == 0 {
						cfg.Name = "center"
					}
					_, stop := runCenterWith(t, w, group, roomy{disk}, cfg, serve)
					if t.Cleanup(stop); m.diesAt > 0 {
						time.AfterFunc(time.Duration(m.diesAt)*time.Minute, stop)
					}
				}
				applyWindows(t, w, c.windows)
				time.Sleep(3 * time.Minute)
				if models, err := b.List(t.Context(), "files/unnamed/model/"); err != nil || len(models) != c.windows {
					t.Errorf("%d of %d models are kept: %v", len(models), c.windows, err)
				}
			})
		})
	}
}
