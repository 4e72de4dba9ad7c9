package shard

import (
	"cmp"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/position"
)

// pacedRegion is one worker under its own limit, a second at a time.
type pacedRegion struct {
	snap    *position.Snapshot
	control controller
	ceiling ceiling
	next    uint64
	backlog backlog
	load    float64
	used    background.Usage // in each second
	credit  int64            // bytes that the worker may still read
	limit   int64
	memory  int64 // for windows, if it is limited
	waiting bool  // for an absent node
}

const capacity = 1e6 // bytes a second

// newPacedRegion has a worker that must first replay that many full seconds.
func newPacedRegion(replay int) *pacedRegion {
	r := &pacedRegion{snap: &position.Snapshot{State: &position.State{Replay: 1}}}
	for range replay + 1 {
		r.position(capacity / 2)
	}
	r.control, r.next, r.ceiling = controller{at: time.Now(), updated: time.Now()}, 1, ceiling{window: time.Minute, seen: r.snap.Last().Seq}
	return r
}

func (r *pacedRegion) position(bytes int64) {
	r.snap.Positions = append(r.snap.Positions, &position.Position{Seq: uint64(len(r.snap.Positions) + 1), Time: int64(time.Second), Ranges: []position.Range{{To: bytes}}})
}

// run offers a load while the worker reads at a speed, and returns the mean and the least that a second took.
func (r *pacedRegion) run(seconds int, offered, speed int64) (mean, least int64) {
	least = offered
	for range seconds {
		time.Sleep(time.Second)
		taken := min(offered, cmp.Or(r.limit, offered))
		mean, least = mean+taken, min(least, taken)
		r.position(taken)
		r.snap.Last().Limit, r.snap.Last().Refused = r.limit, offered-taken
		r.credit += speed
		for c := r.snap.Position(r.next); c != nil && c.Bytes() <= r.credit; c = r.snap.Position(r.next) {
			r.credit -= c.Bytes()
			r.control.worked += time.Duration(c.Bytes()) * time.Second / time.Duration(max(speed, 1))
			if r.memory > 0 {
				r.ceiling.read(c.Bytes(), int(c.Bytes()/50), r.memory)
			}
			r.control.read, r.next = r.control.read+float64(c.Bytes()), r.next+1
		}
		r.backlog = backlog{awaits: r.waiting}
		if r.backlog.add(r.snap, r.next, 1); r.backlog.positions == 0 {
			r.credit = 0
		}
		r.limit, r.load = r.control.limit(r.backlog, r.used, time.Now())
		r.limit = position.Tighter(r.limit, r.ceiling.limit(r.snap))
	}
	return mean / int64(seconds), least
}

func TestOverloadIsTakenAtTheSpeedOfTheShard(t *testing.T) {
	for _, overload := range []struct{ times, rounds int64 }{{2, 1}, {10, 1}, {2, 40}, {10, 40}} {
		synctest.Test(t, func(t *testing.T) {
			r, times := newPacedRegion(0), overload.times
			if _, least := r.run(500, times*capacity, capacity); least < 0.75*capacity || r.backlog.positions > 13*int(times) {
				t.Errorf("at %d times the capacity, one second took only %d, and it was %d cuts behind", times, least, r.backlog.positions)
			}
			for range overload.rounds {
				mean, least := r.run(120, times*capacity, capacity)
				if lag := r.backlog.positions; mean < 0.95*capacity || least < 0.8*capacity || lag > 20 {
					t.Fatalf("at %d times the capacity: a mean of %d, a least of %d, and %d cuts behind", times, mean, least, lag)
				}
			}
			if _, least := r.run(20, capacity/2, capacity); least < capacity/2 || r.limit != 0 {
				t.Errorf("after the load fell, a second took %d, and the limit is %d", least, r.limit)
			}
		})
	}
}

func TestCatchingUpBetweenMergesLetsNoFloodIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		r.run(500, 10*capacity, capacity)
		for range 5 {
			r.run(25, 10*capacity, capacity/5)
			if mean, _ := r.run(35, 10*capacity, 2*capacity); mean > 2*capacity {
				t.Fatalf("%d bytes a second were taken", mean)
			}
		}
	})
}

func TestStuckShardStopsIntakeUntilItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		r.run(60, capacity/2, capacity)
		if _, least := r.run(20, capacity/2, 0); least < capacity/2 {
			t.Errorf("a pause of %d s was pushed back", 20)
		}
		r.run(20, capacity/2, 0)
		if mean, _ := r.run(300, capacity/2, 0); mean > 1 {
			t.Errorf("%d bytes a second were taken with nothing read", mean)
		}
		if r.run(2, capacity/2, capacity); cmp.Or(r.limit, capacity) < capacity/2 {
			t.Errorf("still limited to %d", r.limit)
		}
		if r.run(18, capacity/2, capacity); r.limit != 0 {
			t.Errorf("after 20 s the limit is %d", r.limit)
		}
	})
}

func TestReplayLimitsIntakeOnlyIfItDoesNotGain(t *testing.T) {
	for speed, limited := range map[int64]bool{capacity: false, capacity / 2: true} {
		synctest.Test(t, func(t *testing.T) {
			r := newPacedRegion(100)
			if _, least := r.run(200, capacity/2, speed); least < capacity/2 != limited {
				t.Errorf("replaying at %d, the least second took %d", speed, least)
			}
		})
	}
}

func TestWaitingForAnAbsentNodeLimitsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		r.run(60, capacity/2, capacity)
		r.waiting = true
		_, least := r.run(int(patience.Seconds())+2, capacity/2, 0)
		r.waiting = false
		if _, after := r.run(120, capacity/2, capacity); min(least, after) < capacity/2 {
			t.Errorf("a second took only %d", min(least, after))
		}
		r.waiting = true
		if _, least := r.run(100, capacity/2, 0); least > capacity/4 {
			t.Errorf("a wait without end let %d bytes in each second", least)
		}
	})
}

// On one core, intake goes first and the shard gets what is left, but a tenth at least. A merge stops the shard for a while.
func TestEveryMinuteOfAFloodTakesNearlyAllThatOneCoreCan(t *testing.T) {
	const intakeCost, shardCost, merge = 0.45, 0.4, 15 // of a core at capacity; and seconds of each minute, of what intake leaves
	for _, times := range []int64{2, 4} {
		synctest.Test(t, func(t *testing.T) {
			r := newPacedRegion(0)
			r.run(120, capacity/2, 2*capacity)
			var taken []int64
			for second := range 600 {
				offered := min(times*capacity, int64(0.9*capacity/intakeCost))
				left := 1 - intakeCost*float64(min(offered, cmp.Or(r.limit, offered)))/capacity
				if second%60 >= 60-merge {
					left = 0
				}
				took, _ := r.run(1, offered, int64(left*capacity/shardCost))
				taken = append(taken, took)
			}
			for from := 0; from+60 <= len(taken); from++ {
				var sum int64
				for _, n := range taken[from : from+60] {
					sum += n
				}
				if sum < 0.9*60*capacity {
					t.Fatalf("at %d times, the minute from second %d took %d a second", times, from, sum/60)
				}
			}
			if lag := r.backlog.positions; lag > 25 {
				t.Errorf("at %d times, the shard ends %d cuts behind", times, lag)
			}
		})
	}
}

func TestLoadIsKnownBeforeAnyLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		if r.run(300, capacity*0.9, capacity); r.limit != 0 || r.backlog.positions > 1 || math.Abs(r.load-0.9) > 0.03 {
			t.Errorf("a load of %.2f, a lag of %d and a limit of %d", r.load, r.backlog.positions, r.limit)
		}
	})
}

func TestAShardWithCPUToSpareTakesWhatFitsItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		r.memory = capacity / 50 * 60 * spanBytes
		r.run(60, capacity/2, 5*capacity)
		if _, least := r.run(8, 2*capacity, 5*capacity); least < 2*capacity {
			t.Errorf("a short burst was held to %d", least)
		}
		r.run(60, capacity/2, 5*capacity)
		for minute := range 10 {
			if mean, least := r.run(60, 4*capacity, 5*capacity); mean > 1.25*capacity || least < 0.95*capacity {
				t.Errorf("minute %d took a mean of %d, and a least of %d", minute, mean, least)
			}
		}
		if _, least := r.run(10, capacity/2, 5*capacity); least < capacity/2 || r.limit != 0 {
			t.Errorf("after the load fell, the limit is %d", r.limit)
		}
	})
}

// A shard that stands still for half of each minute, while its window is merged, reads at twice its mean in the other half.
func TestLongMergesDoNotMakeTheLimitSwing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		for minute := range 10 {
			reading, _ := r.run(30, 4*capacity, 2*capacity)
			merging, least := r.run(30, 4*capacity, 0)
			if minute >= 4 && (reading+merging < 0.9*2*capacity || reading > 1.4*capacity || least < 0.5*capacity) {
				t.Errorf("minute %d took %d a second while it read, and %d in the merge, with a least of %d", minute, reading, merging, least)
			}
		}
	})
}

// Intake has two thirds of the cores at capacity, and takes what it wants. Each window's merge costs as much as reading it,
// and comes only when the shard has got that far, so a limit that is too high shows in the shard's speed a minute later.
func TestIntakeThatStarvesTheShardDoesNotMakeTheLimitSwing(t *testing.T) {
	for _, times := range []int64{2, 4} {
		synctest.Test(t, func(t *testing.T) {
			const cores, intakeCost, readCost = 1.8, 1.2 / capacity, 0.3 / capacity
			r := newPacedRegion(0)
			var merge, window, minute float64 // seconds of a core to do, and to do at the next seal
			for second := range 1200 {
				offered := int64(capacity / 2)
				if second >= 120 {
					offered = min(times*capacity, 1.4*capacity) // all that the cores can take
				}
				core := min(cores-intakeCost*float64(min(offered, cmp.Or(r.limit, offered))), 1)
				r.used = background.Usage{Held: time.Second, OnCore: time.Duration(core * 1e9)}
				merged, before := min(merge, core), r.next
				took, _ := r.run(1, offered, int64((core-merged)/readCost))
				for merge -= merged; before < r.next; before++ {
					if window += readCost * float64(r.snap.Position(before).Bytes()); before%60 == 0 {
						merge, window = merge+window, 0
					}
				}
				if minute += float64(took); second%60 == 59 {
					if t.Log(second/60, minute/60, r.backlog.positions); second > 120 && minute < 0.9*60*capacity {
						t.Errorf("at %d times, minute %d took %.0f a second", times, second/60, minute/60)
					}
					minute = 0
				}
			}
		})
	}
}
