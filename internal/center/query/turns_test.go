package query

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheRequestThatHasHadLeastGoesFirstAndHeavyOnesLeaveCoresToADelivery(t *testing.T) {
	for applying, want := range map[bool]int32{false: 4, true: 1} {
		synctest.Test(t, func(t *testing.T) {
			e := &Engine{turns: turns{cores: 4, applying: func() bool { return applying }, behind: func() time.Duration { return 0 }}}
			ctx, stop := context.WithCancel(t.Context())
			var heavy sync.WaitGroup
			var running atomic.Int32
			const task = 20 * time.Millisecond
			for range 20 {
				heavy.Go(func() {
					for ctx := withEffort(ctx); ctx.Err() == nil; {
						_ = e.Work(ctx, func() error { running.Add(1); time.Sleep(task); running.Add(-1); return nil })
					}
				})
			}
			time.Sleep(time.Minute + task/2)
			if running.Load() != want {
				t.Errorf("%d heavy tasks run, want %d", running.Load(), want)
			}
			for tasks, wait := range map[time.Duration]time.Duration{3: 0, 20: 15 * task} {
				began, own := time.Now(), withEffort(ctx)
				for range tasks {
					_ = e.Work(own, func() error { time.Sleep(task); return nil })
				}
				if waited := time.Since(began) - tasks*task; waited > wait {
					t.Errorf("a request of %d tasks waited %s", tasks, waited)
				}
			}
			stop()
			if heavy.Wait(); e.turns.running != 0 || len(e.turns.waiting) != 0 {
				t.Errorf("%d turns were not given back", e.turns.running)
			}
		})
	}
}

func TestRequestsInALoopKeepTheUsualPriorityForOnlyAQuarterOfTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const task, cores, length = 10 * time.Millisecond, 4, 10 * time.Minute
		all := turns{cores: cores}
		var urgent time.Duration
		for range length / task {
			for range cores {
				if all.urgent(lightEffort) {
					all.charge(task)
					urgent += task
				}
			}
			time.Sleep(task)
		}
		if urgent < length || urgent > length+burstPeriod+task {
			t.Errorf("in %v, they had %v", length, urgent)
		}
		if time.Sleep(burstPeriod); !all.urgent(lightEffort) || all.urgent(heavyEffort) {
			t.Error("after a pause, only a request that is not heavy should have it again")
		}
	})
}

// D563: requests that were not yet heavy took every core from the models.
func TestRequestsOfASecondLeaveHalfOfTheCoresToADelivery(t *testing.T) {
	for behind, most := range map[time.Duration]int32{0: 2, time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			e := &Engine{turns: turns{cores: 4, applying: func() bool { return true }, behind: func() time.Duration { return behind }}}
			var requests sync.WaitGroup
			var running atomic.Int32
			for range 20 {
				requests.Go(func() {
					ctx := withEffort(t.Context())
					_ = e.Work(ctx, func() error { time.Sleep(lightEffort); return nil })
					_ = e.WorkOnEach(ctx, 50, func(int) error {
						if n := running.Add(1); n > most {
							t.Errorf("%d tasks run at once on a node that is %v behind", n, behind)
						}
						time.Sleep(20 * time.Millisecond)
						running.Add(-1)
						return nil
					})
				})
			}
			requests.Wait()
		})
	}
}
