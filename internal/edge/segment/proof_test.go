package segment

import (
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
)

// cut shortens a file to size bytes, or deletes it if that is negative.
func (m *machine) cut(id ID, size int) {
	content, err := vfs.ReadFile(m.disk, m.file(id))
	if err == nil && size < 0 {
		err = m.disk.Remove(m.file(id))
	} else if err == nil {
		err = vfs.WriteAtomic(m.disk, m.file(id), content[:size])
	}
	if err != nil {
		m.r.Fatal(err)
	}
}

func (m *machine) failReads() {
	m.disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			return syscall.EIO
		}
		return nil
	})
}

func (r *region) cutPower() {
	for _, m := range r.machines {
		m.cutPower(0)
	}
	r.net.Heal()
}

const sentFrame = frameHeader + 116 // what mustSend appends

var shortFiles = map[string]int{"deleted": -1, "empty": 0, "shorter than its header says": markSize + 50, "cut past that": markSize + 5*sentFrame/2}

// The last frames were on two nodes. One has lost them, and the other starts late.
func TestAShortCopyDoesNotCloseASegment(t *testing.T) {
	for name, size := range shortFiles {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, Options{}, func(r *region) {
				id, holders := r.written(r.machines[1])
				r.cutPower()
				holders[0].cut(id, size)
				holders[0].start()
				holders[2].start()
				time.Sleep(time.Minute)
				r.drain()
			})
		})
	}
}

func TestADeletedLastCopyIsReportedLost(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		simulate(t, nodes, Options{}, func(r *region) {
			r.oracle.allowLoss()
			r.mustSend(r.machines[0], 3)
			id, holders := r.active(r.machines[0])
			r.cutPower()
			holders[0].cut(id, -1)
			if nodes > 1 {
				holders[1].destroy()
			}
			for _, m := range r.machines {
				m.start()
			}
			r.awaitState(35*time.Second, id, "lost", func(s State) bool { return s.Lost })
			r.drain()
		})
	}
}

func TestReadErrorsThatPassLoseNothing(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		for _, restart := range []bool{false, true} {
			simulate(t, nodes, Options{}, func(r *region) {
				m := r.machines[0]
				r.mustSend(m, 5)
				id, _ := r.active(m)
				s := r.awaitState(20*time.Second, id, "closed", closed)
				time.Sleep(2 * rememberFor)
				r.mustSend(m, 5)
				if restart {
					r.cutPower()
				}
				for _, m := range r.machines {
					m.failReads()
					m.start()
					if readError(m.running().Node, id, 0, s.Length) == nil {
						r.Error("the read did not fail")
					}
				}
				time.Sleep(2 * time.Minute)
				for _, m := range r.machines {
					m.disk.SetFault(nil)
				}
				r.drain()
			})
		}
	}
}

func TestAnOperatorCanGiveUpACopyThatNeverReads(t *testing.T) {
	simulate(t, 1, Options{}, func(r *region) {
		m := r.machines[0]
		r.mustSend(m, 5)
		id, _ := r.active(m)
		s := r.awaitState(20*time.Second, id, "closed", closed)
		r.mustSend(m, 5)
		open, _ := r.active(m)
		r.cutPower()
		m.failReads()
		m.start()
		r.awaitState(35*time.Second, s.ID, "away", func(s State) bool { return s.Away && !s.Lost })
		r.awaitState(5*time.Second, open, "stuck", func(s State) bool { return s.Stuck })
		r.oracle.allowLoss()
		for _, id := range []ID{s.ID, open} {
			if err := r.oracle.repairer().Abandon(r.Context(), id); err != nil {
				r.Fatal(err)
			}
			r.awaitState(10*time.Second, id, "lost", func(s State) bool { return s.Lost })
		}
	})
}

func TestCopiesCountUnderANewIdentity(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		simulate(t, nodes, Options{}, func(r *region) {
			r.oracle.allowLoss() // nothing shows that the disks are not old copies
			m := r.machines[0]
			r.mustSend(m, 5)
			id, _ := r.active(m)
			r.awaitState(20*time.Second, id, "closed", closed)
			r.mustSend(m, 5)
			open, _ := r.active(m)
			r.cutPower()
			for _, m := range r.machines {
				m.set(func() { m.generation++ })
				m.start()
			}
			time.Sleep(time.Minute)
			for _, id := range []ID{id, open} {
				if s := r.awaitState(time.Second, id, "closed", closed); s.Readable != 5*sentFrame || s.Away || s.Lost != (id == open) {
					r.Errorf("%d nodes: %+v", nodes, s)
				}
			}
			r.drain()
		})
	}
}

func TestADeletedDirectoryIsMadeAgain(t *testing.T) {
	disk := vfs.OS(t.TempDir())
	c, _ := newHolder(disk, Options{}.withDefaults()).add(sampleID)
	f, err := c.create()
	if err != nil {
		t.Fatal(err)
	}
	f.Close()
}

// The Repairer last heard of the copies when they were empty.
func TestFramesThatCameAfterTheLastPollOutliveBeingGivenUp(t *testing.T) {
	simulate(t, 4, Options{}, func(r *region) {
		leader, holders := r.leader()
		if err := leader.running().cluster.SetDraining(r.Context(), leader.name, true); err != nil { // so that it gets no copy
			r.Fatal(err)
		}
		time.Sleep(10*time.Second + 100*time.Millisecond)
		r.mustSend(holders[0], 1)
		id, _ := r.active(holders[0])
		for _, m := range holders {
			m.kill()
		}
		r.oracle.allowLoss()
		if err := r.oracle.repairer().Abandon(r.Context(), id); err != nil {
			r.Fatal(err)
		}
		r.awaitState(10*time.Second, id, "lost", func(s State) bool { return s.Lost })
		locked(r.oracle, func() any { c := r.oracle.segments[id]; c.dropped, c.givenUp = true, true; return nil })
		if err := r.oracle.repairer().Drop(r.Context(), id); err != nil {
			r.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		for _, m := range holders {
			m.start()
		}
		r.awaitState(10*time.Second, id, "readable", func(s State) bool { return s.Closed && s.Readable > 0 })
	})
}
