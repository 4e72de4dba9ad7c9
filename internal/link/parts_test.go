package link_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/link/spool"
)

// sealInParts is seal for a model that is stored as its slots' owners would.
func (r *rig) sealInParts(file []byte) spool.Window {
	r.T.Helper()
	w := r.InParts(spool.Window{Start: epoch.Add(time.Duration(len(r.sealed)) * time.Minute), Model: file}, len(file)/20)
	if r.sealed = append(r.sealed, w); !r.Seal(w) {
		r.T.Fatal("cannot seal")
	}
	return w
}

func (r *rig) wantEmptyStores() {
	r.T.Helper()
	time.Sleep(3 * time.Second)
	for _, name := range r.Names {
		if files := r.Up(name).Store; files.Bytes() > 0 || files.Stats().Files > 0 {
			r.T.Errorf("%s has %d bytes left: %+v", name, files.Bytes(), files.Stats())
		}
	}
}

func TestModelsInPartsCrossWholeAndThenLeaveNoFile(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		named := noise(t, 0, 300_000)
		r.wan.Cut()
		w := r.sealInParts(named)
		time.Sleep(time.Second)
		want := int64(len(named) + spool.EntryCost + spool.FileCost*len(w.Merged.Model.Staged))
		if size, _ := r.Up(r.Names[0]).Value.(*spool.Spool).Usage(); size != want {
			t.Errorf("the spool counts %d bytes, not %d", size, want)
		}
		r.sealInParts(named)
		r.sealInParts(fragments(t, 2000)) // small enough to go in one piece
		r.wan.Heal()
		r.Drain(time.Minute)
		if got := r.sentWindows("r1"); got[1].LinkBytes > got[0].LinkBytes/4 {
			t.Errorf("the same names took %d bytes, then %d", got[0].LinkBytes, got[1].LinkBytes)
		}
		r.wantEmptyStores()
	})
}

func TestNeitherANewShipperNorALostBaseSendsPartsAgain(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		file := fragments(t, 100_000)
		for _, fault := range []func(){func() { r.Crash(r.Shipper(), 0) }, func() {}} {
			before := r.wan.Sent()
			r.sealInParts(file)
			time.Sleep(20 * time.Second)
			fault()
			r.Drain(time.Minute)
			if sent := r.wan.Sent() - before; sent > int64(len(file))*5/4 {
				t.Errorf("a model of %d bytes took %d on the link", len(file), sent)
			}
			r.forgets = true
		}
	})
}

func TestAModelWithALostPartIsLostAndBlocksNothing(t *testing.T) {
	for part := range 2 { // one that the names need, and one that they do not
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			run(t, farWAN(), slow, func(t *testing.T, r *rig) {
				r.wan.Cut()
				file := [][]byte{noise(t, 0, 200_000), fragments(t, 20_000)}[part]
				time.Sleep(10 * time.Second)
				for i := range 2 {
					staged := r.sealInParts(file).Merged.Model.Staged
					time.Sleep(3 * time.Second)
					r.Up(r.Names[0]).Store.Discard(staged[len(staged)/2])
					r.sealed[i].Model = nil
				}
				r.sealInParts(file)
				r.wan.Heal()
				r.Drain(time.Minute)
				r.wantEmptyStores()
			})
		})
	}
}

func TestModelsInPartsCrossThroughFaults(t *testing.T) {
	files := [][]byte{fragments(t, 30_000), noise(t, 0, 200_000)}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(t, farWAN(), slow, func(_ *testing.T, r *rig) {
				random := rand.New(rand.NewPCG(seed, 2))
				for range 12 {
					r.sealInParts(files[random.IntN(2)])
					time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
					group := r.Group
					if random.IntN(2) == 0 {
						group = r.centers
					}
					name := group.Names[random.IntN(3)]
					group.Crash(name, seed)
					time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
					group.Start(name)
					time.Sleep(time.Second)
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
		r.sealInParts(file)
		if took := r.Drain(time.Minute); r.sentWindows("r1")[0].Prepared == nil || r.prepared[0].Sub(sealed) > took/6 {
			t.Errorf("it began after %v of %v", r.prepared[0].Sub(sealed), took)
		}
	})
}
