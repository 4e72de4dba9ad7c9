package link_test

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/link/spool"
)

// merge stages the next window's parts, and tells the shipper of each. It returns what commits the window.
func (r *rig) merge(file []byte, dropped ...string) (commit func()) {
	w := r.InParts(spool.Window{Start: epoch.Add(time.Duration(len(r.sealed)) * time.Minute), Model: file}, len(file)/20)
	owner, c := r.Up(r.Names[slices.IndexFunc(r.Names, func(name string) bool { return r.Up(name) != nil })]), w.Merged.Model
	for _, p := range c.Manifest {
		if p.File != "" {
			owner.Staged(owner.Ctx, spool.Target{Start: w.Start, Dropped: dropped}, spool.Content{Manifest: spool.Manifest{p}, Staged: c.Staged})
		}
	}
	return func() {
		if r.sealed = append(r.sealed, w); !r.Seal(w) {
			r.T.Fatal("cannot seal")
		}
	}
}

func TestPartsCrossOnceAndShowOnlyWithTheirCommit(t *testing.T) {
	for name, c := range map[string]struct {
		merging time.Duration
		fault   func(*rig)
	}{
		"all before it":      {20 * time.Second, func(*rig) {}},
		"some before it":     {8 * time.Second, func(*rig) {}},
		"the shipper dies":   {20 * time.Second, func(r *rig) { r.Crash(r.Shipper(), 0) }},
		"the link is broken": {20 * time.Second, func(r *rig) { r.wan.Cut(); time.Sleep(time.Minute); r.wan.Heal() }},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, farWAN(), slow, func(t *testing.T, r *rig) {
				for _, other := range []int{0, 2} { // an upload goes on only at the same node
					r.centers.Crash(r.centers.Names[other], 0)
				}
				file := fragments(t, 70_000) // 21 s of the link, of which half can go early
				commit := r.merge(file)
				time.Sleep(c.merging)
				if c.fault(r); r.tries.Load() > 0 || len(r.prepared) > 0 {
					t.Fatal("the center has begun on a window that is not committed")
				}
				early := r.wan.Sent()
				commit()
				if r.Drain(time.Minute); early < int64(len(file))/3 || r.wan.Sent() > int64(len(file))*5/4 {
					t.Errorf("a model of %d bytes took %d on the link, %d of them early", len(file), r.wan.Sent(), early)
				}
			})
		})
	}
}

func TestEarlyPartsThatAreNotCommittedOrAreForgottenDoNoHarm(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		r.merge(fragments(t, 20_000)) // HASH: an attempt that fails
		time.Sleep(10 * time.Second)
		r.merge(fragments(t, 20_001))()
		r.Drain(15 * time.Second)

		commit := r.merge(fragments(t, 20_000))
		time.Sleep(10 * time.Second)
		r.centers.Stop()
		for _, name := range r.centers.Names {
			r.centers.Start(name)
		}
		commit()
		r.Drain(15 * time.Second)
	})
}

func TestNoPartThatMayHaveADroppedKeyCrossesEarly(t *testing.T) {
	cfg := slow
	cfg.DropKeys = []string{"tenant"}
	run(t, farWAN(), cfg, func(t *testing.T, r *rig) {
		for _, dropped := range [][]string{nil, cfg.DropKeys} {
			before := r.wan.Sent()
			commit := r.merge(fragments(t, 20_000), dropped...)
			if time.Sleep(10 * time.Second); r.wan.Sent()-before > 10_000 != (dropped != nil) {
				t.Errorf("with %v dropped at intake, %d bytes have crossed", dropped, r.wan.Sent()-before)
			}
			commit()
			r.Drain(15 * time.Second)
		}
	})
}
