package link_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
)

// merge cuts the next window's model into twenty parts, and hands all but the first to the shipper. It returns what commits the window.
func (r *rig) merge(file []byte, dropped ...string) (commit func()) {
	w := spool.Window{Start: epoch.Add(time.Duration(len(r.sealed)) * time.Minute), Model: file, Dropped: dropped}
	worker, size := r.Up(r.Names[slices.IndexFunc(r.Names, func(name string) bool { return r.Up(name) != nil })]), len(file)/20
	for at := size; at < len(file); at += size {
		w.Cuts = append(w.Cuts, int64(at))
		worker.HandEarly(worker.Ctx, spool.Target{Start: w.Start, Dropped: dropped}, file[at:min(at+size, len(file))])
	}
	return func() {
		if r.sealed = append(r.sealed, w); !r.Seal(w) {
			r.T.Fatal("cannot seal")
		}
	}
}

// oneCenter leaves one center node, since an upload goes on only at the same node.
func (r *rig) oneCenter() {
	for _, other := range []int{0, 2} {
		r.centers.Crash(r.centers.Names[other], 0)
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
				r.oneCenter()
				file := fragments(t, 70_000) // 21 s of the link, of which 15 may go early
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
		r.merge(fragments(t, 20_000)) // an attempt that fails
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

func TestAWindowSendsAQuarterOfTheLinkEarlyAtMost(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		before := r.wan.Sent()
		for attempt := range 5 {
			r.merge(fragments(t, 40_000+attempt))
			time.Sleep(15 * time.Second)
		}
		if sent, quarter := r.wan.Sent()-before, slow.BitsPerSecond/8*15; sent < quarter*9/10 || sent > quarter*6/5 {
			t.Errorf("%d bytes have crossed, and a quarter of a window is %d", sent, quarter)
		}
	})
}

func TestNoPartOfASmallModelCrossesEarly(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		before := r.wan.Sent()
		commit := r.merge(fragments(t, 3000)) // 0.9 s of the link
		if time.Sleep(10 * time.Second); r.wan.Sent()-before > 10_000 {
			t.Errorf("%d bytes have crossed", r.wan.Sent()-before)
		}
		commit()
		r.Drain(5 * time.Second)
	})
}

func TestEarlyPartsDelayNoCommittedWindow(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		r.seal(fragments(t, 20_000))
		alone := r.Drain(time.Minute)
		r.seal(fragments(t, 20_001))
		commit := r.merge(fragments(t, 70_000))
		r.Drain(alone + time.Second/2)
		commit()
		r.Drain(time.Minute)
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

func TestAModelMayBeCutInsideItsNames(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		for range 2 {
			r.merge(noise(t, 0, 600_000))()
			r.Drain(time.Minute)
		}
	})
}

func TestEarlyPartsCrossThroughFaults(t *testing.T) {
	file := fragments(t, 30_000)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(t, farWAN(), slow, func(_ *testing.T, r *rig) {
				random := rand.New(rand.NewPCG(seed, 2))
				pause := func(most int) { time.Sleep(time.Duration(random.IntN(most)) * time.Millisecond) }
				for range 8 {
					commit := r.merge(file)
					group := []*linktest.Group{r.Group, r.centers}[random.IntN(2)]
					name := group.Names[random.IntN(3)]
					steps := []func(){commit, func() { group.Crash(name, seed) }}
					for _, i := range random.Perm(2) {
						pause(8000)
						steps[i]()
					}
					pause(8000)
					group.Start(name)
					time.Sleep(15 * time.Second)
				}
				r.Drain(3 * time.Minute)
			})
		})
	}
}

func TestTheCenterDecodesFromTheFirstPartOn(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		file := fragments(t, 70_000) // 20 s of the link
		sealed := time.Now()
		r.seal(file)
		if took := r.Drain(time.Minute); r.sentWindows("r1")[0].Prepared == nil || r.prepared[0].Sub(sealed) > took/6 {
			t.Errorf("it began after %v of %v", r.prepared[0].Sub(sealed), took)
		}
	})
}
