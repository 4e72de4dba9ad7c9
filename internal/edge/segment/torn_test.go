package segment

import (
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
)

// As TestTornTailIsToldFromDamage, but the writer returns with its disk. So nothing is lost either way.
func TestABadTailWaitsForAWriterThatReturns(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		simulate(t, 3, Options{}, func(r *region) {
			id, holders := r.written(r.machines[1])
			holders[0].kill()
			holders[1].cutPower(0)
			if damaged {
				holders[1].disk.Flip(holders[1].file(id), markSize+11*sentFrame-1) // the last frame's last byte
			} else {
				holders[1].rewrite(id, func(b []byte) []byte { return append(b, make([]byte, 40)...) })
			}
			holders[1].start()
			s := r.awaitState(35*time.Second, id, "settled", func(s State) bool { return s.Closed || s.Stuck })
			if s.Closed == damaged || s.Lost || (s.Length == 11*sentFrame) == damaged { // a torn tail hides nothing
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
	const last = markSize + 4*sentFrame
	for name, lose := range map[string]func([]byte) []byte{
		"cut before the last frame": func(b []byte) []byte { return b[:last] },
		"cut inside it":             func(b []byte) []byte { return b[:last+sentFrame-1] },
		"zeros from it on":          func(b []byte) []byte { clear(b[last:]); return b },
		"it and the header damaged": func(b []byte) []byte { b[markSize-1]++; b[last+50]++; return b },
	} {
		simulate(t, 1, Options{}, func(r *region) {
			r.oracle.allowLoss()
			if s := r.closedAfter(lose); !s.Lost {
				r.Errorf("%s: 5 frames were acknowledged: %+v", name, s)
			}
		})
	}
}

func TestDamageBesideTheFramesIsNoLoss(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"no padding":         func(b []byte) []byte { return b[:markSize+5*sentFrame] },
		"the trailer":        func(b []byte) []byte { b[len(b)-1]++; return b },
		"the header":         func(b []byte) []byte { b[markSize-1]++; return b },
		"a header that lags": func(b []byte) []byte { appendMark(b[:0], fileFormat, sentFrame); return b }, // as earlier releases left it
	} {
		simulate(t, 1, Options{}, func(r *region) {
			if s := r.closedAfter(damage); s.Lost || s.Length != 5*sentFrame {
				r.Errorf("%s: %+v", name, s)
			}
			r.drain()
		})
	}
}

// closedAfter has a lone node acknowledge five frames, lose power, and start with a changed file.
func (r *region) closedAfter(change func([]byte) []byte) State {
	m := r.machines[0]
	r.mustSend(m, 5)
	id, _ := r.active(m)
	r.cutPower()
	m.rewrite(id, change)
	m.start()
	return r.awaitState(35*time.Second, id, "closed", closed)
}
