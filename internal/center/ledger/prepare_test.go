package ledger_test

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

// Profiles are at a file's end, and the seconds in which they cross the link are for summing its trees.
func TestTreesAreReadBeforeProfilesHaveCrossed(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		f := model.NewFitter(model.Config{})
		f.AddTrace(span.TraceID{1}, []span.Span{{ID: 1, Op: span.NewOp("shop", "pay", span.KindServer), Start: at(0).UnixNano(), End: at(0).UnixNano() + 1}})
		profile, err := stacks.ParseFolded([]byte("main 1"), stacks.Meta{})
		if err != nil || f.AddProfile(profile.Body, at(0).UnixNano()) != nil {
			t.Fatal(err)
		}
		file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		var mu sync.Mutex
		unread := map[int64]bool{}
		m, err := model.OpenAt(int64(len(file)), func(offset, n int64) ([]byte, error) {
			mu.Lock()
			defer mu.Unlock()
			unread[offset] = true
			return file[offset : offset+n], nil
		})
		if err != nil || m.Sums(func(model.Sum) {}) != nil {
			t.Fatal(err)
		}
		forSums, crossed := maps.Clone(unread), make(chan struct{})
		defer close(crossed)
		go c.Ledger.Prepare(t.Context(), "r1", c.chain(0, "", spool.Window{Start: at(0), Model: file})[0].Entry, func(offset, n int64) ([]byte, error) {
			if !forSums[offset] {
				<-crossed
			}
			mu.Lock()
			defer mu.Unlock()
			delete(unread, offset)
			return file[offset : offset+n], nil
		})
		synctest.Wait()
		mu.Lock()
		defer mu.Unlock()
		if len(unread) > 0 {
			t.Errorf("%d of the %d parts that sums need wait for the file's end", len(unread), len(forSums))
		}
	})
}

// There is memory for two models, of which half is for those that are still crossing a link.
func TestASecondRegionIsPreparedUntilAWholeModelNeedsItsMemory(t *testing.T) {
	w := ownNames(t, 0)
	m, err := model.Open(w.Model)
	must(t, err)
	for name, slow := range map[string]time.Duration{"quick links": 10 * time.Second, "stalled links": time.Hour} {
		t.Run(name, func(t *testing.T) {
			run(t, ledger.Config{MemoryBytes: 2 * m.TallyBytes()}, func(t *testing.T, c center) {
				p, crossed := c.chain(0, "", w)[0], time.Now().Add(slow)
				var last, prepared atomic.Int64 // the last read waits, as no other can be waiting for its lock
				c.Ledger.Prepare(t.Context(), "r2", p.Entry, func(offset, n int64) ([]byte, error) { last.Add(1); return w.Model[offset : offset+n], nil })
				var links sync.WaitGroup
				for _, region := range []string{"r2", "r3"} {
					var reads atomic.Int64
					links.Go(func() {
						if c.Ledger.Prepare(t.Context(), region, p.Entry, func(offset, n int64) ([]byte, error) {
							if reads.Add(1) == last.Load() {
								time.Sleep(time.Until(crossed))
							}
							return w.Model[offset : offset+n], nil
						}) != nil {
							prepared.Add(1)
						}
					})
				}
				time.Sleep(time.Second)
				began := time.Now()
				if c.send(p); time.Since(began) > 40*time.Second {
					t.Errorf("a whole model waited %v", time.Since(began))
				}
				if links.Wait(); prepared.Load() != map[bool]int64{true: 2, false: 1}[slow < time.Minute] {
					t.Errorf("%d models were prepared", prepared.Load())
				}
				time.Sleep(time.Until(crossed))
			})
		})
	}
}

// D1530: each half of the memory is too small for the model. The second try shows that the first gave back all that it took.
func TestAModelThatNeedsOverHalfOfTheMemoryIsPreparedToo(t *testing.T) {
	w := ownNames(t, 0)
	m, err := model.Open(w.Model)
	must(t, err)
	for memory, want := range map[int64]bool{m.TallyBytes() * 3 / 2: true, m.TallyBytes() * 3 / 4: false} {
		t.Run(fmt.Sprint(want), func(t *testing.T) {
			run(t, ledger.Config{MemoryBytes: memory}, func(t *testing.T, c center) {
				p := c.chain(0, "", w)[0]
				for range 2 {
					if got := c.Ledger.Prepare(t.Context(), "r1", p.Entry, sums.InMemory(w.Model)) != nil; got != want {
						t.Errorf("with %d bytes for a model that needs %d, prepared: %v", memory, m.TallyBytes(), got)
					}
				}
				c.send(p)
			})
		})
	}
}

// D410: the region waits five seconds for each reply, and the node needs longer than that to store one answer.
func TestAnAnswerThatOutlastsItsCallIsNotBegunAgain(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		caller := withheld(t, 2, half(span.KindClient))
		c.Deliver("r2", caller)
		c.Deliver("r1", halfOfACall(t, 2, span.KindServer))
		reply := c.replyOf("r2", caller)
		c.Disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpCreate {
				time.Sleep(4 * time.Second)
			}
			return nil
		})
		err := context.DeadlineExceeded
		for try := 0; try < 5 && err != nil; try++ {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			err = c.Ledger.Reply(ctx, "r2", new(*reply))
			cancel()
		}
		c.Disk.SetFault(nil)
		time.Sleep(time.Minute)
		must(t, err)
		c.requireOneWholeCall()
	})
}

// D563: a region had moved on to another node, and both did all the work.
func TestWorkOnAModelEndsOnceAnotherDeliveryHasAppliedIt(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		w := ownNames(t, 0)
		p := c.chain(0, "", w)[0]
		var reads atomic.Int64
		prepare := func(at int64, meanwhile func()) any {
			reads.Store(0)
			return c.Ledger.Prepare(t.Context(), "r1", p.Entry, func(offset, n int64) ([]byte, error) {
				if reads.Add(1) == at {
					meanwhile()
				}
				return w.Model[offset : offset+n], nil
			})
		}
		if prepare(0, nil) == nil {
			t.Fatal("the model was not prepared")
		}
		all := reads.Load()
		if prepare(2, func() { c.send(p); synctest.Wait() }) != nil || reads.Load() > 2 {
			t.Errorf("it went on to read %d of the model's %d parts", reads.Load(), all)
		}
	})
}

// The later deliveries of a window wait for the memory that the first has.
func TestADeliveryThatIsOvertakenIsConfirmedAsARepeat(t *testing.T) {
	run(t, ledger.Config{MemoryBytes: 2}, func(t *testing.T, c center) {
		p := c.chain(0, "", ownNames(t, 0))[0]
		c.Disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpCreate {
				time.Sleep(time.Second)
			}
			return nil
		})
		var tries sync.WaitGroup
		for range 3 {
			tries.Go(func() {
				if err := c.Ledger.Deliver(t.Context(), "r1", []link.SentWindow{p}); err != nil {
					t.Error(err)
				}
			})
		}
		tries.Wait()
		if n := c.count("r1", 0); n != 100 {
			t.Errorf("the window has %d spans", n)
		}
	})
}

// D563
func TestANodeIsBehindIfAModelTakesLong(t *testing.T) {
	run(t, ledger.Config{MemoryBytes: 2}, func(t *testing.T, c center) {
		w := ownNames(t, 0)
		p := c.chain(0, "", w)[0]
		c.Disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpCreate {
				time.Sleep(12 * time.Second)
			}
			return nil
		})
		var all sync.WaitGroup
		for _, region := range []string{"r1", "r2", "r3", "r4"} { // they have the memory in turn
			all.Go(func() { _ = c.Ledger.Deliver(t.Context(), region, []link.SentWindow{p}) })
		}
		for _, want := range []bool{false, true} {
			if time.Sleep(11 * time.Second); c.Ledger.Behind() > 0 != want {
				t.Errorf("behind: %v", !want)
			}
		}
		if all.Wait(); c.Ledger.Behind() > 0 {
			t.Error("it is behind with nothing to do")
		}
		c.Disk.SetFault(nil)
		time.Sleep(time.Minute) // for the writes that are under way
	})
}

func TestANodeThatWaitsForALinkIsNotBehind(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		w := ownNames(t, 0)
		var last, reads atomic.Int64
		for range 2 { // the first run finds the last read, which alone can wait in virtual time
			c.Ledger.Prepare(t.Context(), "r1", c.chain(0, "", w)[0].Entry, func(offset, n int64) ([]byte, error) {
				if reads.Add(1) == last.Load() {
					if time.Sleep(time.Minute); c.Ledger.Behind() > 0 {
						t.Error("it is behind while it waits for a link")
					}
				}
				return w.Model[offset : offset+n], nil
			})
			last.Store(reads.Swap(0))
		}
	})
}
