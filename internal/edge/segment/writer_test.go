package segment

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

func (r *region) records() []record {
	r.Helper()
	entries, err := r.oracle.repairer().cluster.List(r.Context(), keyPrefix)
	if err != nil {
		r.Fatal(err)
	}
	var records []record
	for _, e := range entries {
		rec, err := parseRecord(e)
		if err != nil {
			r.Fatal(err)
		}
		records = append(records, rec)
	}
	return records
}

// active returns the segment that m appends to, and its holders, m first.
func (r *region) active(m *machine) (id ID, holders []*machine) {
	w := m.running().writer
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, replica := range w.active.replicas {
		holders = append(holders, r.machineOf(replica.holder.ID))
	}
	return w.active.id, holders
}

func (r *region) mustSend(m *machine, frames int) {
	r.Helper()
	for range frames {
		if err := r.oracle.send(m.running(), 100); err != nil {
			r.Fatal(err)
		}
	}
}

func (r *region) expectNoFlags() {
	r.Helper()
	if flagged := r.oracle.flags(); len(flagged) > 0 {
		r.Errorf("flagged: %+v", flagged[0])
	}
}

func TestNoSingleFaultDelaysAcknowledgements(t *testing.T) {
	faults := map[string]func(*machine){
		"kill":        (*machine).kill,
		"pause":       (*machine).pause,
		"hung disk":   (*machine).freeze,
		"slow disk":   func(m *machine) { m.set(func() { m.syncTime = 700 * time.Millisecond }) },
		"failed sync": func(m *machine) { m.set(func() { m.syncFails = true }) },
		"full disk":   func(m *machine) { m.disk.SetCapacity(0) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, size := range []int{3, 5} {
				simulate(t, size, Options{}, func(r *region) {
					leader, senders := r.leader()
					if strings.Contains(name, " ") { // a node with a bad disk still takes spans
						senders = r.machines
					}
					tr := r.load(30*time.Millisecond, senders...)
					time.Sleep(3 * time.Second)
					fault(leader)
					time.Sleep(25 * time.Second)
					leader.heal()
					leader.start()
					time.Sleep(3 * time.Second)
					r.expect(tr, 50*time.Millisecond)
					r.drain()
					r.expectNoFlags()
				})
			}
		})
	}
}

func TestAcknowledgementsGoOnWithoutEtcd(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		tr := r.load(50*time.Millisecond, r.machines[:2]...)
		time.Sleep(time.Second)
		for _, m := range r.machines {
			r.etcd.Cut(m.name)
		}
		time.Sleep(35 * time.Second)
		r.machines[2].kill()
		time.Sleep(10 * time.Second)
		r.expect(tr, 50*time.Millisecond)
		r.drain()
		r.expectNoFlags()
	})
}

// Spares are placed at random. In a few runs of a hundred, both the one that is ready
// and the one that is starting need a paused holder.
func TestWriterLeavesTwoPausedHoldersWhateverTheRandomPlacement(t *testing.T) {
	testenv.Long(t)
	for range 100 {
		TestWriterLeavesTwoPausedHolders(t)
	}
}

func TestWriterLeavesTwoPausedHolders(t *testing.T) {
	simulate(t, 6, Options{}, func(r *region) {
		m := r.machines[0]
		r.mustSend(m, 1)
		_, holders := r.active(m)
		tr := r.load(20*time.Millisecond, m)
		holders[1].pause()
		holders[2].pause()
		time.Sleep(5 * time.Second)
		r.expect(tr, 1500*time.Millisecond)
		r.drain()
	})
}

func TestDisksThatAreAllSlowAreWaitedFor(t *testing.T) {
	simulate(t, 8, Options{}, func(r *region) {
		for _, m := range r.machines {
			m.set(func() { m.syncTime = 500 * time.Millisecond })
		}
		tr := r.load(100*time.Millisecond, r.machines...)
		time.Sleep(40 * time.Second)
		r.expect(tr, 4*time.Second)
		r.drain()
		r.expectNoFlags()
	})
}

func TestFramesAreWrittenOnceWhenAllDisksTurnSlow(t *testing.T) {
	simulate(t, 8, Options{}, func(r *region) {
		r.oracle.ignoreFrames()
		for _, m := range r.machines {
			m.set(func() { m.syncTime = 450 * time.Millisecond })
		}
		attempts := 0
		err := r.machines[0].running().Append(r.Context(), func(dst []byte, _ bool) []byte { attempts++; return append(dst, 1) })
		if err != nil || attempts != 1 {
			r.Errorf("after %d attempts: %v", attempts, err)
		}
	})
}

func TestOneCopyAcknowledgesOnlyInARegionOfOne(t *testing.T) {
	simulate(t, 1, Options{}, func(r *region) {
		r.mustSend(r.machines[0], 5)
		r.machines[0].cutPower(0)
		r.drain()
		r.expectNoFlags()
	})
	simulate(t, 3, Options{}, func(r *region) {
		r.mustSend(r.machines[0], 5)
		r.machines[1].kill()
		r.machines[2].kill()
		for range 4 {
			if err := r.oracle.send(r.machines[0].running(), 1); !errors.Is(err, ErrUnavailable) {
				r.Fatalf("with one node of three, Append returned %v", err)
			}
		}
		r.machines[1].start()
		time.Sleep(time.Second)
		r.mustSend(r.machines[0], 5)
		if _, holders := r.active(r.machines[0]); len(holders) != 2 {
			r.Errorf("%d holders with two nodes alive", len(holders))
		}
		r.machines[2].start()
		time.Sleep(time.Second)
		r.mustSend(r.machines[0], 1)
		if _, holders := r.active(r.machines[0]); len(holders) != 3 {
			r.Errorf("%d holders a second after the third node returned", len(holders))
		}
		r.drain()
	})
}

func TestHoldersAreInDifferentZonesAndNotDraining(t *testing.T) {
	simulate(t, 7, Options{}, func(r *region) {
		leader, _ := r.leader()
		if err := leader.running().cluster.SetDraining(r.Context(), "n3", true); err != nil {
			r.Fatal(err)
		}
		time.Sleep(15 * time.Second)
		for _, rec := range r.records() {
			zones := map[string]bool{}
			for _, id := range rec.Holders {
				zones[r.machineOf(id).zone] = true
			}
			if len(zones) != 3 || slices.Contains(rec.Holders, "n3/1") {
				r.Errorf("holders %v", rec.Holders)
			}
		}
	})
}

// The cost of an acknowledgement is its syncs, and that of idleness its writes to etcd.
func TestSyncsFollowTheBeatAndIdleWritersDoNothing(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		syncs := r.countSyncs()
		tr := r.load(time.Millisecond, r.machines[0])
		time.Sleep(6 * time.Second)
		r.expect(tr, 20*time.Millisecond)
		if frames, headers := syncs.take(); frames > 2*400+30+10 || headers > frames {
			r.Errorf("%d syncs of frames and %d of headers for 400 beats; the third copy should take 30", frames, headers)
		}
		r.drain()
		syncs.take()
		var txns atomic.Int64
		r.etcd.SetFault(func(string, bool) error { txns.Add(1); return nil })
		time.Sleep(10 * time.Minute)
		if frames, headers := syncs.take(); frames+headers > 0 || txns.Load() > 0 {
			r.Errorf("%d syncs and %d transactions while idle", frames+headers, txns.Load()/2)
		}
	})
}

func TestBufferTowardAStalledHolderIsBounded(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		leader, others := r.leader()
		r.oracle.ignoreFrames()
		r.mustSend(leader, 1)
		others[0].pause()
		w, most := leader.running().writer, 0
		for range maxLag>>20 + 12 {
			if err := r.oracle.send(leader.running(), 1<<20); err != nil {
				r.Fatal(err)
			}
			w.mu.Lock()
			most = max(most, len(w.active.buf))
			w.mu.Unlock()
		}
		if most > maxLag+4<<20 {
			r.Errorf("the writer buffered %d bytes", most)
		}
	})
}

func TestBudgetPushesBackUntilSegmentsAreDropped(t *testing.T) {
	const budget = 64 << 10
	simulate(t, 3, Options{MaxBytes: budget}, func(r *region) {
		m := r.machines[0]
		var err error
		for i := 0; err == nil && i < 1000; i++ {
			err = r.oracle.send(m.running(), 500)
		}
		if used := m.running().Bytes(); !errors.Is(err, ErrUnavailable) || used > budget+budget/16 {
			r.Fatalf("with %d bytes used, Append returned %v", used, err)
		}
		r.drain()
		r.mustSend(m, 5)
		r.expectNoFlags()
	})
}

func TestFramesOfAnySizeComeBack(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		p := r.machines[0].running()
		r.oracle.ignoreFrames()
		var want [][]byte
		for i, size := range []int{0, 1, readAhead - frameHeader - 20, 7, 3*readAhead + 5, 0, 100} {
			want = append(want, bytes.Repeat([]byte{byte(i)}, size))
			if err := p.Append(r.Context(), func(dst []byte, _ bool) []byte { return append(dst, want[i]...) }); err != nil {
				r.Fatal(err)
			}
		}
		time.Sleep(2 * time.Second)
		s := r.oracle.latest()[0]
		for _, m := range r.machines {
			var got [][]byte
			for frame, err := range m.running().Frames(s.ID, 0, s.Length) {
				if err != nil {
					r.Fatal(err)
				}
				got = append(got, bytes.Clone(frame))
			}
			if !slices.EqualFunc(got, want, bytes.Equal) {
				r.Errorf("%s has other frames", m.name)
			}
		}
		for _, bounds := range [][2]int64{{0, s.Length + 1}, {1, s.Length}, {0, s.Length - 1}, {-1, 8}} {
			if readError(p.Node, s.ID, bounds[0], bounds[1]) == nil {
				r.Errorf("read %v without an error", bounds)
			}
		}
		if state, _ := p.holder.get(s.ID).snapshot(); state.Final || state.Intact != s.Length {
			r.Errorf("bad bounds were taken for damage: %+v", state)
		}
	})
}

func readError(n *Node, id ID, from, to int64) error {
	for _, err := range n.Frames(id, from, to) {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestAFrameThatIsNotWrittenEndsItsSegment(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		m := r.machines[0]
		r.mustSend(m, 2)
		func() {
			defer func() { _ = recover() }()
			_ = m.running().Append(context.Background(), func([]byte, bool) []byte { m.running().last = 1 << 60; panic("in encode") })
		}()
		r.mustSend(m, 2) // the oracle checks that these do not follow the missing frame
		r.drain()
	})
}

func TestPlacePrefersTrustThenZones(t *testing.T) {
	members := []coord.Member{{ID: "a", Zone: "1"}, {ID: "b", Zone: "1"}, {ID: "c", Zone: "2"}, {ID: "bad", Zone: "3"}}
	penalty := func(m coord.Member) int { return len(m.ID) }
	got := place(members[:1:1], members, 3, penalty)
	if want := []coord.Member{members[0], members[2], members[1]}; !slices.Equal(got, want) {
		t.Errorf("placed on %v", got)
	}
}

// Neither the writers nor repair may take the room that etcd and the spool need.
func TestReserveIsLeftFree(t *testing.T) {
	const reserve = 1 << 20
	simulate(t, 3, Options{Reserve: reserve}, func(r *region) {
		small := r.machines[2].disk
		small.SetCapacity(reserve + 20<<10)
		tr := r.load(50*time.Millisecond, r.machines...)
		time.Sleep(40 * time.Second)
		r.expect(tr, 50*time.Millisecond)
		if free, _, _ := small.Space(); free < reserve-8<<10 {
			r.Errorf("%d bytes of the reserve are used", reserve-free)
		}
		r.drain()
		r.expectNoFlags()
	})
}

func TestCutOffWriterRefusesQuickly(t *testing.T) {
	for _, size := range []int{3, 6} {
		simulate(t, size, Options{}, func(r *region) {
			_, others := r.leader()
			m := others[0]
			tr := r.load(20*time.Millisecond, m)
			time.Sleep(time.Second)
			r.net.Isolate(m.name)
			r.etcd.Cut(m.name)
			time.Sleep(30 * time.Second)
			if tr.stop(); tr.failed == 0 || tr.slowest > 500*time.Millisecond {
				r.Errorf("%d appends failed, and the slowest took %v", tr.failed, tr.slowest)
			}
			m.heal()
			time.Sleep(15 * time.Second)
			r.mustSend(m, 3)
			r.drain()
		})
	}
}

// An election leaves the Repairer with a gap in its polls, in which nobody was asked.
func TestPauseOfEtcdFencesNoWriter(t *testing.T) {
	simulate(t, 3, Options{RollAfter: time.Hour}, func(r *region) {
		m := r.machines[0]
		r.mustSend(m, 1)
		before, _ := r.active(m)
		tr := r.load(20*time.Millisecond, r.machines...)
		for range 3 {
			for _, m := range r.machines {
				r.etcd.Cut(m.name)
			}
			time.Sleep(3 * time.Second)
			for _, m := range r.machines {
				r.etcd.Heal(m.name)
			}
			time.Sleep(8 * time.Second)
		}
		r.expect(tr, 50*time.Millisecond)
		if after, _ := r.active(m); after != before {
			r.Errorf("the writer had to leave %s for %s", before, after)
		}
	})
}

// A holder is suspected when it fences one copy, although it may already hold a newer spare.
func TestSparesOnSuspectsAloneAreReplacedUrgently(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		r.mustSend(r.machines[0], 1)
		time.Sleep(time.Second)
		w := r.machines[0].running().writer
		w.mu.Lock()
		for _, m := range w.live {
			if m.ID != w.cluster.Self().ID {
				w.suspects[m.ID] = time.Now()
			}
		}
		w.mu.Unlock()
		if _, urgent := w.plan(); !urgent {
			r.Error("a new spare may wait, though no spare can take over")
		}
		r.drain()
	})
}

// In a rolling restart one node is away, and its senders make the others slow for a moment.
func TestAStallOfTheOnlyOtherHolderRefusesNothing(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		writer, others := r.leader()
		tr := r.load(20*time.Millisecond, writer)
		others[0].kill()
		for range 5 {
			time.Sleep(3 * time.Second)
			others[1].freeze()
			time.Sleep(1200 * time.Millisecond)
			others[1].thaw()
		}
		r.expect(tr, 1500*time.Millisecond)
		r.drain()
	})
}
