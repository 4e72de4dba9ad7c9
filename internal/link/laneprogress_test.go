package link_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
)

func TestALargeLaneMessageCrossesALinkThatKeepsBreaking(t *testing.T) {
	body, cfg := make([]byte, 2_000_000), slow // 45 s of the link
	cfg.Lane = func(_ context.Context, lane *link.Lane) { _, _ = lane.Bulk("echo", body) }
	runEdges(t, 1, new(linktest.WAN), cfg, func(t *testing.T, r *rig) {
		for range 12 {
			r.wan.Cut()
			time.Sleep(time.Minute)
			r.wan.Heal()
			time.Sleep(30 * time.Second)
		}
		if r.laned.Load() == 0 {
			t.Error("it never crossed")
		}
	})
}

func TestTheLaneDoesNotHideAShipperWhoseWindowsDoNotMove(t *testing.T) {
	cfg := link.Config{BitsPerSecond: 20e6, Lane: func(ctx context.Context, lane *link.Lane) {
		for body := make([]byte, 100_000); clock.Sleep(ctx, 10*time.Second); {
			_, _ = lane.Bulk("echo", body)
		}
	}}
	run(t, new(linktest.WAN), cfg, func(t *testing.T, r *rig) {
		stuck := r.Up(r.Shipper())
		stuck.Disk.SetFault(func(vfs.Op, string) error { return errors.New("no disk") })
		for _, name := range r.Names {
			if name != stuck.Name {
				r.Net.Cut(stuck.Name, name)
			}
		}
		r.Names = append(slices.DeleteFunc(r.Names, func(name string) bool { return name == stuck.Name }), stuck.Name) // so that another node seals
		r.seal(noise(t, 1, 100_000))
		r.Drain(2 * time.Minute)
	})
}
