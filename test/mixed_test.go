package test

import (
	"flag"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/workload"
	"tracefold/test/audit"
)

var (
	mixFor  = flag.Duration("mix-for", 45*time.Second, "how long TestMixedFaults draws faults")
	mixSeed = flag.Uint64("mix-seed", 1, "the seed of its draws")
)

// TestMixedFaults draws faults for the region, the center and the link at the same time.
// Both the audit and the load send late spans, and spans with bad clocks.
func TestMixedFaults(t *testing.T) { mix{seed: *mixSeed, lasts: *mixFor}.run(t) }

// This seed's tenth fault among the edges kills two voters for 9 s, which once marked no window.
func TestTheMixOfSeed51877(t *testing.T) { mix{seed: 51877, skip: 9, lasts: 20 * time.Second}.run(t) }

type mix struct {
	seed  uint64
	skip  int // of each group's first faults
	lasts time.Duration
}

func (m mix) run(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 4, Centers: 3, Delay: 75 * time.Millisecond})
	s.variant = workload.Messy
	s.audited(audit.Config{}, func(*audit.Audit) {
		end := time.Now().Add(m.lasts)
		var wg sync.WaitGroup
		wg.Go(func() { s.harass(s.edges(), m, 1, end) })
		wg.Go(func() { s.harass(s.centers(), m, 2, end) })
		for draw := rand.New(rand.NewPCG(m.seed, 3)); time.Now().Before(end); betweenFaults(upTo(draw, 4*window)) {
			s.link("r1", "cut")
			faultLasts(upTo(draw, 2*window))
			s.link("r1", "heal")
		}
		wg.Wait()
	})
}

func upTo(draw *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(draw.Int64N(int64(d)))
}

type drawnFault struct {
	kind                 string
	victims              []cluster.Process
	away, rest, stopping time.Duration
}

func drawFault(draw *rand.Rand, group []cluster.Process) (f drawnFault) {
	f.victims = []cluster.Process{group[draw.IntN(len(group))]}
	f.kind = []string{"kill", "pause", "kill two", "kill all", "wipe", "roll back", "damage", "stop"}[draw.IntN(8)]
	f.away, f.rest = upTo(draw, 3*window), upTo(draw, 2*window)
	switch f.kind {
	case "kill two":
		first := draw.IntN(len(group) - 1)
		f.victims = group[first : first+2]
	case "kill all":
		f.victims = group
	case "stop":
		f.stopping = upTo(draw, time.Second)
	}
	return f
}

// harass fails nodes of one group until end. The next fault often hits the last one's recovery, but
// after a disk is lost its copies get time to be replaced, as the promises cover one lost disk at a time.
func (s *system) harass(group []cluster.Process, m mix, stream uint64, end time.Time) {
	draw, between := rand.New(rand.NewPCG(m.seed, stream)), rand.New(rand.NewPCG(m.seed, 10+stream))
	for range m.skip {
		drawFault(draw, group)
	}
	for time.Now().Before(end) {
		s.strikeWholeGroup(group, between)
		f := drawFault(draw, group)
		fault, victims, away, rest := f.kind, f.victims, f.away, f.rest
		s.t.Log(time.Now().UTC().Format(time.TimeOnly), fault, victims[0].Name, "for", away.Round(time.Second))
		if fault == "pause" {
			s.pause(away, victims...)
			betweenFaults(rest)
			continue
		}
		switch fault {
		case "stop":
			s.must(s.Signal(victims[0], syscall.SIGTERM))
			betweenFaults(f.stopping) // the kill may catch it shutting down
		case "roll back":
			s.kill(victims...)
			restore := s.backUp(victims...)
			s.restart(victims...)
			betweenFaults(rest)
			s.kill(victims...)
			restore()
			rest = settle
		}
		if fault == "stop" || fault == "roll back" {
			s.killIfRunning(victims...)
		} else {
			s.kill(victims...)
		}
		switch fault {
		case "wipe":
			s.wipe(victims...)
			rest = settle
		case "damage":
			s.damage(victims[0])
			rest = settle
		}
		faultLasts(away)
		s.restart(victims...)
		betweenFaults(rest)
	}
}

// strikeWholeGroup sometimes pauses every node, or leaves the newest data to one voter that starts last.
// It has draws of its own, so that a seed's other faults stay as they were.
func (s *system) strikeWholeGroup(group []cluster.Process, draw *rand.Rand) {
	kind, d, voters := draw.IntN(8), upTo(draw, 4*window), draw.Perm(3)
	lagging, old, intact := group[voters[0]], group[voters[1]], group[voters[2]]
	switch kind {
	case 0:
		s.t.Log(time.Now().UTC().Format(time.TimeOnly), "pause all of", group[0].Role, "for", d.Round(time.Second))
		s.pause(d, group...)
	case 1:
		s.t.Log(time.Now().UTC().Format(time.TimeOnly), "old disk on", old.Name, "and a late start of", intact.Name, "by", d.Round(time.Second))
		s.kill(lagging)
		s.must(s.Signal(old, syscall.SIGSTOP))
		restore := s.backUp(old)
		s.must(s.Signal(old, syscall.SIGCONT))
		faultLasts(settle)
		s.kill(old, intact)
		restore()
		for _, n := range []cluster.Process{lagging, old} {
			_, err := s.Start(n)
			s.must(err)
		}
		faultLasts(d)
		s.restart(intact)
		betweenFaults(settle)
	}
}

// pause stops processes for a while.
func (s *system) pause(d time.Duration, nodes ...cluster.Process) {
	for _, n := range nodes {
		s.must(s.Signal(n, syscall.SIGSTOP))
	}
	faultLasts(d)
	for _, n := range nodes {
		s.must(s.Signal(n, syscall.SIGCONT))
	}
}
