package segment

import (
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/testenv"
)

// As TestTornTailIsToldFromDamage, but the writer returns with its disk. So nothing is lost either way.
func TestABadTailWaitsForAWriterThatReturns(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		simulate(t, 3, Options{}, func(r *region) {
			id, holders := r.written(r.machines[1])
			holders[0].kill()
			holders[1].cutPower(0) // the header lags the last frame
			if damaged {
				holders[1].disk.Flip(holders[1].file(id), markSize+11*sentFrame-1) // the last frame's last byte
			} else {
				holders[1].rewrite(id, func(b []byte) []byte { return append(b, make([]byte, 40)...) })
			}
			holders[1].start()
			s := r.awaitState(35*time.Second, id, "settled", func(s State) bool { return s.Closed || s.Stuck })
			if s.Closed || s.Lost || (s.Length == 11*sentFrame) == damaged { // sound frames count meanwhile
				r.Errorf("damaged is %v, and the writer is down: %+v", damaged, s)
			}
			r.net.Heal()
			holders[0].start()
			if s := r.awaitState(10*time.Second, id, "closed", closed); s.Lost || s.Length != 11*sentFrame {
				r.Errorf("damaged is %v, and the writer is back: %+v", damaged, s)
			}
			r.drain()
		})
	}
}

func (m *machine) rewrite(id ID, change func([]byte) []byte) {
	content, err := vfs.ReadFile(m.disk, m.file(id))
	if err == nil {
		err = vfs.WriteAtomic(m.disk, m.file(id), change(content))
	}
	if err != nil {
		m.r.Fatal(err)
	}
}

// Power is lost in a write, and the file system shows old blocks in its place.
func TestGarbageInATornTailIsNoLoss(t *testing.T) {
	for _, headerArrived := range []bool{false, true} {
		for _, nodes := range []int{1, 3} {
			simulate(t, nodes, Options{}, func(r *region) {
				r.mustSend(r.machines[0], 3)
				id, holders := r.active(r.machines[0])
				time.Sleep(time.Second)
				r.cutPower()
				tail := make([]byte, 8000)
				_, _ = rand.NewChaCha8([32]byte{}).Read(tail)
				if headerArrived {
					sealFrame(id, 3*sentFrame, tail[:1000])
					tail[500]++
				}
				for _, m := range holders[:min(nodes, 2)] {
					m.rewrite(id, func(b []byte) []byte { return append(b[:markSize+3*sentFrame], tail...) })
				}
				for _, m := range r.machines {
					m.start()
				}
				if s := r.awaitState(35*time.Second, id, "closed", closed); s.Lost {
					r.Errorf("%d nodes: %+v", nodes, s)
				}
				r.drain()
			})
		}
	}
}

func TestTheLossOfAFilesLastFramesIsReported(t *testing.T) {
	testenv.KnownBug(t, "A18")
	simulate(t, 1, Options{}, func(r *region) {
		r.oracle.allowLoss()
		m := r.machines[0]
		r.mustSend(m, 5)
		id, _ := r.active(m)
		r.cutPower()
		m.cut(id, markSize+4*sentFrame)
		m.start()
		if s := r.awaitState(35*time.Second, id, "closed", closed); !s.Lost {
			r.Errorf("5 frames were acknowledged: %+v", s)
		}
	})
}
