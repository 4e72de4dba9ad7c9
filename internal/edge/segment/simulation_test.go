package segment

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/testenv"
)

var (
	seeds     = flag.Uint64("seeds", 10, "how many seeds each simulation runs")
	firstSeed = flag.Uint64("first-seed", 1, "the first of them")
)

// quick shortens the waits, so that a run sees many segments come and go.
var quick = Options{RollAfter: 3 * time.Second, RollBytes: 16 << 10, Patience: 6 * time.Second, Scrub: 6 * time.Second}

// forSeeds runs body on regions of 3 to 5 nodes. A seed fixes the faults and
// their times. Placement and the order of goroutines still vary, so repeat a
// failing seed with -count.
func forSeeds(t *testing.T, body func(*region, *rand.Rand)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 0))
			simulate(t, 3+rng.IntN(3), quick, func(r *region) {
				r.oracle.setKeep(time.Duration(rng.IntN(15)) * time.Second)
				tr := r.load(120*time.Millisecond, r.machines...)
				body(r, rng)
				tr.stop()
				r.drain()
			})
		})
	}
}

// transientFault does harm that destroys no synced data, or undoes some.
func transientFault(r *region, rng *rand.Rand) {
	m, other := r.machines[rng.IntN(len(r.machines))], r.machines[rng.IntN(len(r.machines))]
	seed, slow := rng.Uint64N(4), time.Duration(10+rng.IntN(1500))*time.Millisecond
	var txns atomic.Int64
	faults := []struct {
		name string
		do   func()
	}{
		{"kill", m.kill},
		{"power loss", func() { m.cutPower(seed) }},
		{"power loss on all", func() {
			for i, m := range r.machines {
				m.cutPower(seed * uint64(i+1))
			}
		}},
		{"pause", m.pause},
		{"cut to " + other.name, func() { r.net.Cut(m.name, other.name) }},
		{"isolated from peers", func() { r.net.Isolate(m.name) }},
		{"cut from etcd", func() { r.etcd.Cut(m.name) }},
		{"slow disk", func() { m.set(func() { m.syncTime = slow }) }},
		{"hung disk", m.freeze},
		{"failing syncs", func() { m.set(func() { m.syncFails = true }) }},
		{"full disk", func() { m.disk.SetCapacity(0) }},
		{"etcd loses requests and answers", func() {
			r.etcd.SetFault(func(string, bool) error {
				if txns.Add(1)%5 < 2 {
					return errors.New("timeout")
				}
				return nil
			})
		}},
		{"heal", func() { m.heal(); m.start() }},
		{"start all", func() {
			for _, m := range r.machines {
				m.start()
			}
		}},
	}
	fault := faults[min(rng.IntN(len(faults)+2), len(faults)-1)]
	r.Logf("%s %s: %s", time.Now().Format("04:05.000"), m.name, fault.name)
	fault.do()
}

// lastingFault destroys one machine's disk, or flips a bit in each of its files.
func lastingFault(r *region, rng *rand.Rand) {
	m := r.machines[rng.IntN(len(r.machines))]
	if rng.IntN(2) == 0 {
		r.Logf("%s %s: destroyed", time.Now().Format("04:05.000"), m.name)
		m.destroy()
		return
	}
	r.Logf("%s %s: bits flipped", time.Now().Format("04:05.000"), m.name)
	where := rand.New(rand.NewPCG(rng.Uint64(), 0))
	for _, name := range m.disk.Files() {
		for offset := where.Int64N(16 << 10); !m.disk.Flip(name, offset) && offset > 0; {
			offset = where.Int64N(offset)
		}
	}
}

// storm mixes transient faults with so many lasting ones, then ends them all.
func storm(r *region, rng *rand.Rand, lasting int) {
	steps := 4 + lasting + rng.IntN(5)
	for _, step := range rng.Perm(steps) {
		// From within one commit to well past every timeout.
		time.Sleep(time.Duration(rng.Int64N(int64(time.Second)<<rng.IntN(4))) + 10*time.Millisecond)
		if step < lasting {
			lastingFault(r, rng)
		} else {
			transientFault(r, rng)
		}
	}
	time.Sleep(time.Duration(1+rng.IntN(12)) * time.Second)
	r.etcd.SetFault(nil)
	for _, m := range r.machines {
		m.heal()
		m.start()
	}
}

// Any mix of crashes, power losses, partitions and bad disks, with one disk
// destroyed or damaged at a time, loses nothing and reports no loss. Afterwards
// appends are prompt again.
func TestSimulationLosesNothing(t *testing.T) {
	testenv.Long(t)
	forSeeds(t, func(r *region, rng *rand.Rand) {
		for range 2 {
			storm(r, rng, 1)
			time.Sleep(18 * time.Second)
			tr := r.load(100*time.Millisecond, r.machines...)
			time.Sleep(2 * time.Second)
			r.expect(tr, 50*time.Millisecond)
		}
	})
}

// When more disks fail than the copies cover, whatever is gone is reported as
// Lost, and the region carries on.
func TestSimulationReportsEveryLoss(t *testing.T) {
	forSeeds(t, func(r *region, rng *rand.Rand) {
		r.oracle.allowLoss()
		storm(r, rng, 3+rng.IntN(3))
		time.Sleep(18 * time.Second)
		tr := r.load(100*time.Millisecond, r.machines...)
		time.Sleep(2 * time.Second)
		r.expect(tr, 50*time.Millisecond)
	})
}
