package segment

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/beat"
	"tracefold/internal/node/peer"
)

// sendInOneRun appends n frames, each from a task, and returns their errors and how long they took.
func (r *region) sendInOneRun(m *machine, run *beat.Run, n int) ([]error, time.Duration) {
	ln, tasks, errs := peer.NewQueue(""), make([]*beat.Task, n), make([]error, n)
	go func() {
		_ = ln.Offer(r.Context(), new(net.TCPConn))
		synctest.Wait()
		for _, t := range tasks {
			run.Wake(t)
		}
		run.Start()
		ln.Close()
	}()
	began := time.Now()
	_ = beat.Serve(r.Context(), ln, func(_ context.Context, first *beat.Task, _ net.Conn) {
		for i := range n {
			tasks[i] = first.Go(func(t *beat.Task) {
				t.Park()
				errs[i] = r.oracle.sendIn(t.Context(context.Background()), m.running(), 10)
			})
		}
	})
	return errs, time.Since(began)
}

func TestTheTasksOfARunShareOneCommit(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		m := r.machines[0]
		syncs := r.countSyncs()
		r.mustSend(m, 1)
		syncs.take()
		time.Sleep(10*time.Millisecond - steadyCommit) // they need not wait for the last 5 ms of the beat
		if errs, took := r.sendInOneRun(m, new(beat.Run), 20); errors.Join(errs...) != nil || took > steadyCommit {
			r.Errorf("after %v: %v", took, errs)
		}
		if frames, headers := syncs.take(); frames != quorum || headers != quorum {
			r.Errorf("%d syncs of frames and %d of headers", frames, headers)
		}
		r.drain()
	})
}

func TestTheTasksOfACutOffWriterAreRefusedQuickly(t *testing.T) {
	simulate(t, 6, Options{}, func(r *region) {
		_, others := r.leader()
		m := others[0]
		r.mustSend(m, 1)
		r.net.Isolate(m.name)
		r.etcd.Cut(m.name)
		errs, took := r.sendInOneRun(m, new(beat.Run), 20)
		for _, err := range errs {
			if !errors.Is(err, ErrUnavailable) || took > 2*time.Second {
				r.Errorf("after %v: %v", took, err)
			}
		}
		m.heal()
		time.Sleep(15 * time.Second)
		r.drain()
	})
}

// D1510.
func TestLateAcknowledgementsShortenTheBeatUnlessTheRegionIsOverloaded(t *testing.T) {
	for overloaded, want := range map[bool]time.Duration{false: beat.Period, true: beat.LongestPeriod} {
		simulate(t, 3, Options{Overloaded: func() bool { return overloaded }}, func(r *region) {
			m, tuner := r.machines[0], new(beat.Tuner)
			for tuner.Begin().Period() < beat.LongestPeriod {
				tuner.End(true)
			}
			r.countSyncs()
			send := func(late time.Duration) time.Duration {
				run := tuner.Begin()
				time.Sleep(late)
				r.mustSend(m, 1) // so that the writer is not idle
				if errs, _ := r.sendInOneRun(m, run, 2); errors.Join(errs...) != nil {
					r.Error(errs)
				}
				return tuner.Begin().Period()
			}
			if period := send(0); period != beat.LongestPeriod {
				r.Errorf("after a quick one the period is %v", period)
			}
			send(50 * time.Millisecond)
			if period := send(50 * time.Millisecond); period != want {
				r.Errorf("overloaded is %t, and after two late ones the period is %v", overloaded, period)
			}
			r.drain()
		})
	}
}
