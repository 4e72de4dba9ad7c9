package shard

import (
	"cmp"
	"slices"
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

// floodOneCore offers multiples of what one core can do, for 15 minutes. Intake goes first.
// A byte is fitted 15 s after it is read, and merged once its window is sealed. It returns what each minute took, and the longest time from a seal to its commit.
func floodOneCore(offer func(second int) float64) (minutes []float64, worst int) {
	const intakeCost, readCost, fitCost, mergeCost = 0.4 / capacity, 0.06 / capacity, 0.32 / capacity, 0.22 / capacity
	const idle, window, grace = 15, 60, 20
	r := newPacedRegion(0)
	bytesOf := func(seq uint64) float64 {
		if c := r.snap.Position(seq); c != nil {
			return float64(c.Bytes())
		}
		return 0
	}
	var credit, merge, minute float64 // the first two in seconds of the core
	sealed := 0
	for second := range 900 {
		time.Sleep(time.Second)
		offered := int64(min(offer(second)*capacity, 0.9/intakeCost))
		taken := min(offered, cmp.Or(r.limit, offered))
		r.position(taken)
		r.snap.Last().Limit, r.snap.Last().Refused = r.limit, offered-taken
		core := 1 - intakeCost*float64(taken)
		for credit += core; credit > 0 && (merge > 0 || r.snap.Position(r.next) != nil); {
			if merged := min(merge, credit); merged > 0 {
				merge, credit, worst = merge-merged, credit-merged, max(worst, second-sealed)
				continue
			}
			read, fitted := bytesOf(r.next), bytesOf(r.next-idle)
			cpu := read*readCost + fitted*fitCost
			r.control.cost.add(effort{cpu * (1 + mergePart), read, read / 100, fitted / 100}, time.Now())
			r.control.read, r.control.worked, credit = r.control.read+read, r.control.worked+time.Duration(cpu/core*1e9), credit-cpu
			if r.next%window == grace {
				for i := range uint64(window) {
					merge, sealed = merge+bytesOf(r.next-grace-i)*mergeCost, int(r.next)
				}
			}
			r.next++
		}
		held := 1 - max(credit, 0)/core
		credit, r.backlog = min(credit, 0), backlog{}
		r.backlog.add(r.snap, r.next, 1)
		r.limit, _ = r.control.limit(r.backlog, background.Usage{Held: time.Duration(held * 1e9), OnCore: time.Duration(held * core * 1e9)}, time.Now())
		if minute += float64(taken) / capacity / window; second%window == window-1 {
			minutes, minute = append(minutes, minute), 0
		}
	}
	return minutes, worst
}

// D14+.
func TestAFloodThatIsQuickToReadIsTakenAtTheCapacity(t *testing.T) {
	for begins := 120; begins < 180; begins += 10 {
		synctest.Test(t, func(t *testing.T) {
			minutes, worst := floodOneCore(func(second int) float64 {
				if second >= begins && second < 720 {
					return 4
				}
				return 0.5
			})
			if t.Logf("%.2f %d", minutes, worst); worst > 60 || slices.Min(minutes[3:12]) < 0.85 || minutes[12] < 0.499 {
				t.Errorf("from second %d, the minutes took %.2f of the capacity, and a commit took %d s", begins, minutes, worst)
			}
		})
	}
}

func TestALoadThatACoreCanCarryIsNotRefused(t *testing.T) {
	for name, offer := range map[string]func(int) float64{
		"a step to 85%": func(second int) float64 { return 0.05 + 0.8*float64(min(second/130, 1)) },
		"bursts":        func(second int) float64 { return 0.4 + 1.6*float64(second%70/60) },
	} {
		synctest.Test(t, func(t *testing.T) {
			minutes, _ := floodOneCore(offer)
			for minute, took := range minutes {
				for second := range 60 {
					took -= offer(60*minute+second) / 60
				}
				if took < -1e-4 {
					t.Errorf("with %s, minute %d refused %.3f of the capacity", name, minute, -took)
				}
			}
		})
	}
}
