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
func (r *region) sendInOneRun(m *machine, n int) ([]error, time.Duration) {
	ln, tasks, errs := peer.NewQueue(""), make([]*beat.Task, n), make([]error, n)
	go func() {
		_ = ln.Offer(r.Context(), new(net.TCPConn))
		synctest.Wait()
		run := new(beat.Run)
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
		if errs, took := r.sendInOneRun(m, 20); errors.Join(errs...) != nil || took > steadyCommit {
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
		errs, took := r.sendInOneRun(m, 20)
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
