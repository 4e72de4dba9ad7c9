package leader

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

func TestAProbeCountsOnlyIfSendersWouldHaveWaitedForIt(t *testing.T) {
	const quick, patience, slow = 10 * time.Millisecond, 500 * time.Millisecond, 700 * time.Millisecond
	keepGivingUp := func(w *AvailabilityLog, waited time.Duration) {
		for range 3 {
			time.Sleep(time.Second)
			w.GaveUp(waited)
		}
	}
	for name, c := range map[string]struct {
		before func(*AvailabilityLog)
		took   time.Duration
		counts bool
	}{
		"no sender has given up":        {func(*AvailabilityLog) {}, slow, true},
		"some gave up at one moment":    {func(w *AvailabilityLog) { w.GaveUp(patience); w.GaveUp(patience) }, slow, true},
		"they keep giving up":           {func(w *AvailabilityLog) { keepGivingUp(w, patience) }, slow, false},
		"but wait longer than a probe":  {func(w *AvailabilityLog) { keepGivingUp(w, 2*slow) }, slow, true},
		"but do not wait at all":        {func(w *AvailabilityLog) { keepGivingUp(w, 0) }, quick, true},
		"and have since left":           {func(w *AvailabilityLog) { keepGivingUp(w, patience); time.Sleep(3 * time.Second) }, slow, true},
		"and one has been answered":     {func(w *AvailabilityLog) { keepGivingUp(w, patience); w.Stored() }, slow, true},
		"they give up on another node":  {func(w *AvailabilityLog) { w.Hear(Poll{Patience: patience}) }, slow, false},
		"which is the only slow one":    {func(w *AvailabilityLog) { w.Hear(Poll{Patience: patience}) }, quick, true},
		"but no longer says":            {func(w *AvailabilityLog) { w.Hear(Poll{Patience: patience}); w.Hear(Poll{}) }, slow, true},
		"as a leader said that is gone": {func(w *AvailabilityLog) { w.Hear(Poll{Patience: patience}); time.Sleep(3 * time.Second) }, slow, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := NewAvailabilityLog(time.Now)
			c.before(w)
			time.Sleep(c.took)
			if w.Probed(c.took); (w.Idle() == 0) != c.counts {
				t.Errorf("%s: the node last showed that it takes data %v ago", name, w.Idle())
			}
		})
	}
}

// Slow disks also slow the leader, so its next poll can be seconds away.
func TestNodesHearOfSendersThatGiveUpInThePollThatFindsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &roster{
			peer: peer.New(peer.NewMem().Host("n"), nil), starts: map[string][]time.Time{},
			cluster: coord.NewMem(1).Join(t.Context(), coord.Member{Name: "n", ID: "n", Addr: "n"}),
		}
		var heard atomic.Int64
		ServeReports(r.peer, func(p Poll) Report {
			heard.Store(int64(p.Patience))
			return Report{Testimony: Testimony{Patience: time.Second}}
		})
		if err := r.peer.Start(t.Context(), "n"); err != nil {
			t.Fatal(err)
		}
		if r.poll(t.Context(), time.Now(), 0); time.Duration(heard.Load()) != time.Second {
			t.Errorf("the node last heard that senders wait %v", time.Duration(heard.Load()))
		}
	})
}

func TestTheCenterIsToldOfAnOutageBetweenAWindowsEndAndItsSeal(t *testing.T) {
	play(t, "appends fail from 11 s to 15 s", func(s *script) {
		s.pass(11)
		s.each(func(n *actor) { n.failing = true })
		s.pass(4)
		s.each(func(n *actor) { n.failing = false })
		s.pass(21)
		told := func(m spool.Marks) bool {
			return slices.ContainsFunc(m.Notes, func(n spool.Note) bool { return n.Reason == spool.LateTurnedAway && n.From.Equal(n.To) })
		}
		if !told(s.marks[0]) || slices.ContainsFunc(s.marks[1:], told) {
			s.Errorf("the models have %+v", s.marks)
		}
	})
}
