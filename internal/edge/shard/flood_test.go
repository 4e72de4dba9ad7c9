package shard

import (
	"cmp"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/background"
)

// A window and its grace take 80 s of the three minutes that data may be old.
func TestAFloodLeavesDataUnderThreeMinutesOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, worst := newPacedRegion(0), 0
		for range 600 {
			r.run(1, 10*capacity, capacity)
			worst = max(worst, r.backlog.positions)
		}
		if worst > 100 {
			t.Errorf("the shard fell %d s behind", worst)
		}
	})
}

// As after a long outage, or a commit that was slow.
func TestALongBacklogIsShortAgainWithinThreeMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(300)
		_, least := r.run(180, capacity*0.95, capacity)
		if work := r.backlog.bytes / capacity; work > 100 || least < capacity/4 {
			t.Errorf("%.0f s of work are left, and a second took only %d", work, least)
		}
	})
}

func TestDetailGoesBeforeAnyRequestIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		run := func(seconds int, offered int64) (shed int) {
			for second := range seconds {
				speed := int64(capacity)
				if r.shed {
					speed, shed = capacity*1.15, shed+1
				}
				if took, _ := r.run(1, offered, speed); took < offered {
					t.Fatalf("second %d took %d of %d", second, took, offered)
				}
			}
			return shed
		}
		if shed := run(300, capacity*0.85); shed > 0 {
			t.Errorf("under its capacity, it gave up detail for %d s", shed)
		}
		if run(900, capacity*1.08) == 0 {
			t.Error("over its capacity, it gave up no detail")
		}
		if run(30, capacity*0.8); run(300, capacity*0.8) > 0 {
			t.Error("it gave up detail long after the overload")
		}
	})
}

func TestAReplayOrAStallCostsNoDetail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(80)
		for second := range 400 {
			speed := int64(capacity)
			if second/100 == 2 {
				speed = 0
			}
			if r.run(1, capacity*0.7, speed); r.shed {
				t.Fatalf("it gave up detail in second %d, with %+v", second, r.backlog)
			}
		}
	})
}

// A node whose cores are 85% busy stops for 24 s of each minute, and its load comes unevenly.
func TestABusyNodeThatKeepsUpGivesUpNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		for second := range 600 {
			offered, speed := int64(capacity*0.45), int64(capacity)
			if second%10 < 5 {
				offered = capacity * 0.55
			}
			if second >= 60 && second%60 < 24 {
				speed = 0
			}
			if took, _ := r.run(1, offered, speed); r.shed || took < offered {
				t.Fatalf("second %d took %d of %d, and shed: %v", second, took, offered, r.shed)
			}
		}
	})
}

// A new shard first learns the dictionaries, and may ask a node that has just stopped.
func TestASlowStartOfAReplayRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(30)
		_, slow := r.run(8, capacity/2, capacity*0.3)
		if _, after := r.run(60, capacity/2, 2*capacity); min(slow, after) < capacity/2 {
			t.Errorf("a second took only %d", min(slow, after))
		}
	})
}

// The speed of the last minute is then far too low, and so little comes that it would rise only slowly.
func TestALimitEndsSoonAfterAStarvedNodeGetsItsCoreBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		r.run(600, capacity/20, capacity/200)
		r.run(15, capacity/20, capacity)
		if _, least := r.run(60, capacity/20, capacity); least < capacity/20 {
			t.Errorf("a second took only %d", least)
		}
	})
}

// As after a death, when fewer nodes merge. The shard then reads its backlog well before the next commit is late.
func TestOneLongMergeRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		for minute, merge := range []int{1, 12, 12, 40, 20, 20} {
			r.used = background.Usage{Held: time.Second, OnCore: time.Second}
			_, merging := r.run(merge, capacity/5, 0)
			if _, reading := r.run(60-merge, capacity/5, capacity); min(merging, reading) < capacity/5 {
				t.Errorf("a second of minute %d took only %d", minute, min(merging, reading))
			}
		}
	})
}

// On one core, intake has over half of it at capacity, and a limit takes effect only after some seconds.
func TestAFloodIsTakenEvenlyThoughIntakeSharesTheCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fixed, intakeCost, readCost = 0.15, 0.45 / capacity, 0.2 / capacity
		r, limits := newPacedRegion(0), make([]int64, 3)
		var merge, window float64 // seconds of a core to do, and to do at the next seal
		var taken []int64
		for second := range 720 {
			offered := int64(0.7 * capacity)
			if second >= 120 {
				offered = 1.8 * capacity // all that the core can take
			}
			r.limit, limits = limits[0], append(limits[1:], r.limit)
			core := 1 - fixed - intakeCost*float64(min(offered, cmp.Or(r.limit, offered)))
			r.used = background.Usage{Held: time.Second, OnCore: time.Duration(core * 1e9), Process: time.Second}
			merged, before := min(merge, core), r.next
			took, _ := r.run(1, offered, int64((core-merged)/readCost))
			for merge -= merged; before < r.next; before++ {
				if window += readCost * float64(r.snap.Position(before).Bytes()); before%60 == 20 {
					merge, window = merge+window, 0
				}
			}
			taken = append(taken, took)
		}
		mean := func(from, seconds int) float64 {
			return float64(sum(taken[from:][:seconds])) / float64(seconds) / capacity
		}
		for from := 180; from < len(taken); from += 5 {
			if few := mean(from, 5); few < 0.6 {
				t.Fatalf("the 5 s from second %d took %.2f of the capacity", from, few)
			}
			if minute := mean(from/60*60, 60); math.Abs(minute-1) > 0.05 {
				t.Fatalf("minute %d took %.2f of the capacity", from/60, minute)
			}
		}
	})
}

// A new rate limit lets a burst of some seconds pass. If its limit ended meanwhile, the next would let another pass.
func TestALimitStaysThoughItHasYetToRefuseAnything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(0)
		for r.run(60, capacity/2, capacity); r.limit == 0; {
			r.run(1, 2*capacity, capacity)
		}
		for second := range 5 {
			r.limit = 0
			if r.run(1, 2*capacity, capacity); r.limit == 0 {
				t.Fatalf("it ended after %d s", second+1)
			}
		}
	})
}

// twoCores is a node whose merge takes both of its turns, which then share what intake leaves.
// Each window's merge costs as much as reading it.
type twoCores struct {
	*pacedRegion
	merge, window float64 // seconds of a core to do, and to do at the next seal
}

// second returns how much of the offered load the node takes.
func (n *twoCores) second(offered int64) int64 {
	const cores, intakeCost, readCost = 1.2, 0.4 / capacity, 0.4 / capacity
	core := min(cores-intakeCost*float64(min(offered, cmp.Or(n.limit, offered))), 1)
	merged, before := min(n.merge, core), n.next
	n.used = background.Usage{Held: time.Duration((1 + merged/core) * 1e9), OnCore: time.Duration(core * 1e9), Process: cores * 1e9}
	took, _ := n.run(1, offered, int64((core-merged)/readCost))
	for n.merge -= merged; before < n.next; before++ {
		if n.window += readCost * float64(n.snap.Position(before).Bytes()); before%60 == 0 {
			n.merge, n.window = n.merge+n.window, 0
		}
	}
	return took
}

func TestANodeThatCatchesUpAfterEachMergeGivesUpNothing(t *testing.T) {
	for _, load := range []float64{0.8, 0.85, 0.9, 0.95} {
		synctest.Test(t, func(t *testing.T) {
			n, offered := twoCores{pacedRegion: newPacedRegion(0)}, int64(load*capacity)
			for second := range 600 {
				if took := n.second(offered); n.shed || took < offered {
					t.Fatalf("at %.2f of its capacity, second %d took %d, and shed: %v", load, second, took, n.shed)
				}
			}
		})
	}
}

func TestAFloodIsTakenEvenlyWheneverItBegins(t *testing.T) {
	for begins := 120; begins < 180; begins += 10 {
		synctest.Test(t, func(t *testing.T) {
			n := twoCores{pacedRegion: newPacedRegion(0)}
			for range begins {
				n.second(0.6 * capacity)
			}
			for minute := range 8 {
				var taken, most float64
				for range 60 {
					took := float64(n.second(2*capacity)) / capacity
					taken, most = taken+took/60, max(most, took)
				}
				if minute > 0 && (math.Abs(taken-1) > 0.1 || most > 1.3) {
					t.Errorf("from second %d, minute %d took %.2f of the capacity, and one second %.2f", begins, minute, taken, most)
				}
			}
		})
	}
}
