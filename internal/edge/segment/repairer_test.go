package segment

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
)

func is(id ID, match func(State) bool) func(State) bool {
	return func(s State) bool { return s.ID == id && match(s) }
}

func (r *region) awaitState(limit time.Duration, id ID, what string, match func(State) bool) (s State) {
	r.Helper()
	r.await(limit, string(id)+" is "+what, func() (ok bool) {
		s, ok = r.oracle.find(is(id, match))
		return ok
	})
	return s
}

func closed(s State) bool { return s.Closed }

// intactCopies counts the running nodes that can read all of s.
func (r *region) intactCopies(s State) int {
	return count(r.machines, func(m *machine) bool {
		p := m.running()
		if p == nil || p.holder.get(s.ID) == nil {
			return false
		}
		for _, err := range p.holder.get(s.ID).read(0, s.Length) { // without telling the node
			if err != nil {
				return false
			}
		}
		return true
	})
}

// written returns a segment whose last frames are on its first two holders
// only, and which the Repairer has not yet heard of.
func (r *region) written(m *machine) (ID, []*machine) {
	r.Helper()
	r.mustSend(m, 1)
	id, holders := r.active(m)
	time.Sleep(time.Second)
	r.net.Cut(m.name, holders[2].name)
	r.mustSend(m, 10)
	return id, holders
}

func TestCloseCopiesTheTailOfADestroyedWriter(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		_, others := r.leader()
		id, _ := r.written(others[0])
		others[0].destroy()
		s := r.awaitState(4500*time.Millisecond, id, "closed", closed)
		if n := r.intactCopies(s); n != 2 {
			r.Errorf("closed with %d whole copies", n)
		}
		r.drain()
		r.expectNoFlags()
	})
}

func TestPausedWriterCannotAppendToItsOldSegments(t *testing.T) {
	for _, restartHolders := range []bool{false, true} {
		simulate(t, 3, Options{}, func(r *region) {
			leader, others := r.leader()
			writer := others[0]
			r.oracle.setKeep(0)
			r.mustSend(writer, 3)
			name := writer.running().writer.name
			writer.pause()
			r.await(15*time.Second, "its segments and spares are gone", func() bool {
				return !slices.ContainsFunc(r.records(), func(rec record) bool { return rec.Writer == name })
			})
			if restartHolders {
				leader.cutPower(0)
				others[1].cutPower(0)
				leader.start()
				others[1].start()
			}
			writer.heal()
			r.mustSend(writer, 3)
			r.drain()
		})
	}
}

// The fence must hold on a node that the writer's first message reaches late.
func TestHolderRefusesToStartAFencedOrDroppedSegment(t *testing.T) {
	simulate(t, 1, Options{}, func(r *region) {
		p := r.machines[0].running()
		for seq, c := range []struct {
			record
			registered, starts bool
		}{{record{}, true, true}, {record{Fenced: true}, true, false}, {record{Closed: true}, true, false}, {record{}, false, false}} {
			c.Writer, c.Seq, c.Holders = "w", uint64(seq), []string{p.id}
			if c.registered {
				if err := c.put(r.Context(), p.cluster); err != nil {
					r.Fatal(err)
				}
			}
			for attempt := range 2 {
				conn, err := p.peers.DialStream(r.Context(), "n0", streamPath)
				if err != nil {
					r.Fatal(err)
				}
				if err = writeHello(conn, target{c.id(), p.id}); err == nil {
					_, err = readMark(conn, streamFormat)
				}
				conn.Close()
				if want := c.starts && attempt == 0; (err == nil) != want {
					r.Errorf("%+v, attempt %d: %v", c, attempt, err)
				}
			}
		}
	})
}

func TestCoversAdvancesWhileTheLeaderCannotReachABusyWriter(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		leader, others := r.leader()
		tr := r.load(20*time.Millisecond, others[0])
		r.net.Cut(leader.name, others[0].name)
		r.net.Cut(others[0].name, leader.name)
		for range 40 {
			time.Sleep(time.Second)
			if s, ok := r.oracle.find(func(s State) bool { return time.Since(s.Covers) > 8*time.Second }); ok {
				r.Fatalf("at %v: %+v", time.Now(), s)
			}
		}
		r.expect(tr, 1500*time.Millisecond)
		r.drain()
		r.expectNoFlags()
	})
}

func TestRegionRestartRaisesNoFlag(t *testing.T) {
	simulate(t, 5, Options{}, func(r *region) {
		tr := r.load(30*time.Millisecond, r.machines...)
		time.Sleep(20 * time.Second)
		for i, m := range r.machines {
			m.cutPower(uint64(i))
		}
		time.Sleep(5 * time.Minute)
		for _, m := range r.machines {
			m.start()
			time.Sleep(4 * time.Second)
		}
		tr.stop()
		r.drain()
		r.expectNoFlags()
	})
}

// stuck leaves a segment with acknowledged frames on two nodes that are down.
func stuck(r *region) (ID, []*machine) {
	r.Helper()
	id, holders := r.written(r.machines[1])
	holders[0].cutPower(0)
	holders[1].cutPower(0)
	r.net.Heal()
	s := r.awaitState(35*time.Second, id, "stuck", func(s State) bool { return s.Stuck })
	if s.Current || s.Closed || s.Lost {
		r.Errorf("%+v", s)
	}
	return id, holders
}

func TestStuckEndsWhenAHolderReturns(t *testing.T) {
	simulate(t, 5, Options{}, func(r *region) {
		id, holders := stuck(r)
		if err := r.oracle.repairer().Drop(r.Context(), id); err == nil {
			r.Error("dropped an open segment")
		}
		holders[0].destroy()
		holders[1].start()
		r.awaitState(4*time.Second, id, "closed", closed)
		r.drain()
	})
}

func TestStuckBecomesLost(t *testing.T) {
	for name, lose := range map[string]func(*region, ID, []*machine){
		"when the operator gives up": func(r *region, id ID, _ []*machine) {
			if err := r.oracle.repairer().Abandon(r.Context(), id); err != nil {
				r.Fatal(err)
			}
		},
		"when both return with empty disks": func(_ *region, _ ID, holders []*machine) {
			for _, m := range holders[:2] {
				m.destroy()
				m.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 5, Options{}, func(r *region) {
				id, holders := stuck(r)
				r.oracle.allowLoss()
				lose(r, id, holders)
				if s := r.awaitState(25*time.Second, id, "closed", closed); !s.Lost || s.Stuck || s.Readable == 0 {
					r.Errorf("%+v", s)
				}
				r.drain()
			})
		})
	}
}

// closedSegment returns a closed segment and its three holders.
func closedSegment(r *region) (State, []*machine) {
	r.Helper()
	r.mustSend(r.machines[1], 20)
	id, holders := r.active(r.machines[1])
	return r.awaitState(20*time.Second, id, "closed", closed), holders
}

func TestAwayEndsWhenAHolderReturnsOrIsLost(t *testing.T) {
	simulate(t, 7, Options{}, func(r *region) {
		s, holders := closedSegment(r)
		for _, m := range holders {
			m.kill()
		}
		if s = r.awaitState(35*time.Second, s.ID, "away", func(s State) bool { return s.Away }); s.Lost || s.Readable > 0 {
			r.Errorf("%+v", s)
		}
		holders[2].start()
		s = r.awaitState(3*time.Second, s.ID, "back", func(s State) bool { return !s.Away && s.Readable == s.Length })
		r.await(5*time.Second, "it has three copies again", func() bool { return r.intactCopies(s) == 3 })

		time.Sleep(2 * time.Second)
		s, _ = r.oracle.find(is(s.ID, closed))
		r.oracle.allowLoss()
		for _, id := range s.Holders {
			r.machineOf(id).destroy()
			r.machineOf(id).start()
		}
		if lost := r.awaitState(35*time.Second, s.ID, "lost", func(s State) bool { return s.Lost }); !lost.Away || lost.Length != s.Length {
			r.Errorf("%+v", lost)
		}
		r.drain()
	})
}

func TestCopyOfADeadHolderIsReplaced(t *testing.T) {
	simulate(t, 5, Options{}, func(r *region) {
		s, holders := closedSegment(r)
		holders[1].destroy()
		r.await(15*time.Second, "it has three copies again", func() bool { return r.intactCopies(s) == 3 })
		r.drain()
		r.expectNoFlags()
	})
}

func TestDamagedCopiesRepairEachOther(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		s, holders := closedSegment(r)
		for i, m := range holders {
			m.disk.Flip(m.file(s.ID), int64(100+500*i))
			if err := readError(m.running().Node, s.ID, 0, s.Length); !errors.Is(err, codec.ErrCorrupt) {
				r.Errorf("read a flipped bit with error %v", err)
			}
		}
		r.await(4*time.Second, "all copies are whole", func() bool { return r.intactCopies(s) == 3 })

		holders[2].disk.Flip(holders[2].file(s.ID), 200)
		if err := holders[1].disk.Remove(holders[1].file(s.ID)); err != nil {
			r.Fatal(err)
		}
		r.await(6*time.Minute, "the scrub finds what nothing read", func() bool { return r.intactCopies(s) == 3 })
		r.drain()
		r.expectNoFlags()
	})
}

// The writer's disk is replaced, the lazy holder is behind, and the other one's copy ends
// in a bad frame. If that frame was never synced, the segment can be closed.
// If it was, closing it there would lose acknowledged frames.
func TestTornTailIsToldFromDamage(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		simulate(t, 3, Options{}, func(r *region) {
			id, holders := r.written(r.machines[1])
			holders[0].destroy()
			holders[1].cutPower(0)
			f, err := holders[1].disk.Append(holders[1].file(id))
			if err != nil {
				r.Fatal(err)
			}
			if damaged {
				r.oracle.allowLoss()
				holders[1].disk.Flip(holders[1].file(id), markSize+11*(frameHeader+116)-1) // the last frame's last byte
			} else if _, err := f.Write(make([]byte, 40)); err != nil {
				r.Fatal(err)
			}
			holders[1].start()
			if damaged {
				r.awaitState(35*time.Second, id, "stuck while the writer may return", func(s State) bool { return s.Stuck })
				holders[0].start()
			}
			if s := r.awaitState(25*time.Second, id, "closed", closed); s.Lost != damaged || !damaged && s.Length != 11*sentFrame {
				r.Errorf("damaged is %v: %+v", damaged, s)
			}
			r.drain()
		})
	}
}

// A frame whose sync failed is still readable after a restart. It may be closed
// into the segment, but then it has to survive a power loss.
func TestFailedSyncIsNeverTakenForSuccess(t *testing.T) {
	simulate(t, 1, Options{}, func(r *region) {
		m := r.machines[0]
		r.mustSend(m, 3)
		id, _ := r.active(m)
		r.etcd.Cut(m.name) // so that the segment stays open
		m.set(func() { m.syncFails = true })
		if err := r.oracle.send(m.running(), 100); err == nil {
			r.Error("acknowledged a frame that was not synced")
		}
		m.kill()
		m.heal()
		m.start()
		s := r.awaitState(10*time.Second, id, "closed", closed)
		if s.Length != 4*(frameHeader+116) {
			r.Fatalf("the fourth frame is not in %+v", s)
		}
		m.cutPower(0)
		m.start()
		time.Sleep(time.Second)
		if r.intactCopies(s) != 1 {
			r.Errorf("a power loss damaged %+v", s)
		}
		r.drain()
	})
}

func TestAbandoningASoundSegmentLosesNothing(t *testing.T) {
	simulate(t, 7, Options{}, func(r *region) {
		s, holders := closedSegment(r)
		if err := r.oracle.repairer().Abandon(r.Context(), s.ID); err != nil {
			r.Fatal(err)
		}
		time.Sleep(3 * time.Second)
		for _, m := range holders {
			m.kill()
		}
		time.Sleep(15 * time.Second)
		r.drain()
	})
}

func TestDeposedKeeperChangesNothing(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		s, _ := closedSegment(r)
		old := r.machines[0].running().Repairer(coord.Unchanged("never written", 1))
		if _, err := old.Poll(r.Context()); err != nil {
			r.Fatal(err)
		}
		if old.Drop(r.Context(), s.ID) == nil || old.Abandon(r.Context(), s.ID) == nil {
			r.Error("wrote past the fence")
		}
		r.drain()
	})
}

func TestPollDoesNotWaitForPausedNodes(t *testing.T) {
	simulate(t, 5, Options{}, func(r *region) {
		leader, others := r.leader()
		k := leader.running().Repairer(coord.Unchanged("never written", 1))
		others[0].pause()
		others[1].freeze()
		for range 10 {
			began := time.Now()
			if _, err := k.Poll(r.Context()); err != nil || time.Since(began) > 300*time.Millisecond {
				r.Errorf("Poll took %v: %v", time.Since(began), err)
			}
			time.Sleep(time.Second)
		}
	})
}
