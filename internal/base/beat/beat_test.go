package beat

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// inRun starts a run of the given tasks, and waits for them and their children.
func inRun(fns ...func(*Task)) {
	tasks, run := &crew{idle: make(chan *Task, 2)}, new(Run)
	for _, fn := range fns {
		run.add(tasks.newTask(fn))
	}
	run.Start()
	tasks.disband()
}

func TestTasksTakeTurnsAndLaterComesLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order []string // which has no lock
		var parked *Task
		inRun(func(t *Task) {
			t.Run().Later(func() { order = append(order, "later"); t.Wake() })
			parked, order = t, append(order, "parks")
			t.Park()
			order = append(order, "woken")
			t.Park()
		}, func(t *Task) {
			t.Go(func(*Task) { order = append(order, "child") })
			t.Run().Wake(parked)
		})
		if want := []string{"parks", "child", "woken", "later"}; !slices.Equal(order, want) {
			t.Errorf("got %v", order)
		}
	})
}

func TestABlockedTaskHoldsUpOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, later := time.Now(), make(chan struct{})
		var others sync.WaitGroup
		others.Add(2)
		other := func(*Task) { others.Done(); others.Wait() }
		inRun(func(t *Task) {
			t.Run().Later(func() { close(later) })
			others.Wait()
			<-later
		}, other, other)
		if waited := time.Since(began); waited != 2*helpAfter {
			t.Errorf("they waited %v", waited)
		}
	})
}

func TestALongRunGetsHelpAndLaterStillComesLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var took time.Duration
		work := func(*Task) { time.Sleep(time.Millisecond) }
		inRun(append(slices.Repeat([]func(*Task){work}, 16), func(t *Task) {
			t.Run().Later(func() { took = time.Since(began) })
		})...)
		synctest.Wait()
		if want := 10 * time.Millisecond; took != want { // 6 alone, 6 by two, and 4 by four
			t.Errorf("it took %v", took)
		}
	})
}

func TestNoWakeIsLost(*testing.T) {
	count := func(t *Task) {
		var n atomic.Int64
		for want := range int64(2000) {
			go func() { n.Add(1); t.Wake() }()
			for n.Load() <= want {
				t.Park()
			}
		}
	}
	inRun(count, count, count, func(*Task) { count(standIn()) })
}

// connect serves one connection, and returns its client.
func connect(t *testing.T, between func() bool, serve func(net.Conn)) *net.TCPConn {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	client := must(net.Dial("tcp", ln.Addr().String())).(*net.TCPConn)
	var serving sync.WaitGroup
	serving.Go(func() {
		must(0, Serve(ctx, Listener{ln}, func(_ context.Context, task *Task, conn net.Conn) {
			defer stop()
			defer conn.Close()
			Attach(conn, task, between)
			serve(conn)
		}))
	})
	t.Cleanup(func() { serving.Wait(); client.Close() })
	return client
}

func TestBytesComeWholeWhetherOrNotTheyWaitForTheBeat(t *testing.T) {
	want := make([]byte, 24<<20) // more than the sockets hold, so writes wait too
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	client := connect(t, func() bool { return rand.N(2) == 0 }, func(conn net.Conn) { must(io.Copy(conn, conn)) })
	go func() {
		for rest := want; len(rest) > 0; {
			rest = rest[must(client.Write(rest[:min(len(rest), 1+rand.N(1<<rand.N(21)))])):]
		}
		must(0, client.CloseWrite())
	}()
	time.Sleep(5 * Period)
	if got := must(io.ReadAll(client)); !bytes.Equal(got, want) {
		t.Errorf("%d bytes came back, or others", len(got))
	}
}

func TestDeadlinesAndClosingEndAWait(t *testing.T) {
	connect(t, func() bool { return true }, func(conn net.Conn) {
		check := func(what string, err, want error) {
			if !errors.Is(err, want) {
				t.Errorf("%s: %v", what, err)
			}
		}
		must(0, conn.SetDeadline(time.Now().Add(Period)))
		_, err := conn.Write(make([]byte, 64<<20))
		check("a write that nobody reads", err, os.ErrDeadlineExceeded)
		must(0, conn.SetDeadline(time.Time{}))
		time.AfterFunc(Period, func() { _ = conn.SetReadDeadline(time.Now()) })
		_, err = conn.Read(make([]byte, 1))
		check("a deadline that is set meanwhile", err, os.ErrDeadlineExceeded)
		must(0, conn.SetDeadline(time.Time{}))
		time.AfterFunc(Period, func() { conn.Close() })
		_, err = conn.Read(make([]byte, 1))
		check("closing", err, net.ErrClosed)
	})
}
