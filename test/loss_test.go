package test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

// These tests lose more than the copies cover. What is missing must show as missing, and the system must carry on.

var mayLose = audit.Config{Terms: audit.Terms{MayLose: true}}

// awaitHandover waits until the region has let go of a window that it has yet to commit, so that only the center has it.
func (s *system) awaitHandover() {
	next := s.regionStatus().NextWindow
	eventually(s.t, "the center has confirmed another window", func() bool { return s.confirmedUntil().After(next) })
}

// confirmedUntil returns a time such that the center has confirmed all that the region acknowledged before it.
func (s *system) confirmedUntil() time.Time {
	status := s.regionStatus()
	spooled := time.Duration(status.SpoolWindows+1) * window // the count may lag by one
	return status.NextWindow.Add(-spooled)
}

func TestRegionRebuiltFromNothing(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	requireLoss(t, s.audited(mayLose, func(a *audit.Audit) {
		safe := s.confirmedUntil()
		s.kill(s.edges()...)
		s.wipe(s.edges()...)
		a.Destroyed(safe)
		s.restart(s.edges()...)
		trafficFlows(2 * window)
	}))
}

func TestRegionRestoredFromABackup(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	requireLoss(t, s.audited(mayLose, func(a *audit.Audit) {
		safe := s.confirmedUntil()
		s.kill(s.edges()...)
		restore := s.backUp(s.edges()...)
		s.restart(s.edges()...)
		s.trafficArrives(settle)
		s.kill(s.edges()...)
		restore()
		a.Destroyed(safe)
		s.restart(s.edges()...)
	}))
}

func TestCenterRebuiltFromNothing(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	requireLoss(t, s.audited(mayLose, func(a *audit.Audit) {
		s.awaitHandover()
		s.kill(s.centers()...)
		a.CenterRestored()
		s.wipe(s.centers()...)
		a.Destroyed(time.Time{})
		s.restart(s.centers()...)
	}))
}

func TestCenterRestoredFromABackup(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	requireLoss(t, s.audited(mayLose, func(a *audit.Audit) {
		safe := s.confirmedUntil()
		s.kill(s.centers()...)
		restore := s.backUp(s.centers()...)
		s.restart(s.centers()...)
		trafficFlows(window)
		s.awaitHandover()
		s.kill(s.centers()...)
		a.CenterRestored()
		restore()
		a.Destroyed(safe)
		s.restart(s.centers()...)
	}))
}

func TestTwoOfThreeDisksLostInRegionAndCenter(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	s.audited(mayLose, func(a *audit.Audit) {
		victims := slices.Concat(s.edges()[:2], s.centers()[1:])
		safe := s.confirmedUntil().Add(-window) // third copies may lag
		s.kill(victims...)
		a.CenterRestored()
		s.wipe(victims...)
		a.Destroyed(safe)
		s.restart(victims...)
		trafficFlows(settle)
	})
}

// The third edge is paused first, so that only the two that are destroyed have the last acknowledged spans.
func TestBothCopiesLostWhileTheThirdNodeWasPaused(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	requireLoss(t, s.audited(mayLose, func(a *audit.Audit) {
		victims, survivor, safe := s.edges()[:2], s.edges()[2], s.confirmedUntil()
		s.must(s.Signal(survivor, syscall.SIGSTOP))
		faultLasts(settle)
		s.kill(victims...)
		s.wipe(victims...)
		a.Destroyed(safe)
		s.must(s.Signal(survivor, syscall.SIGCONT))
		s.restart(victims...)
		trafficFlows(settle)
	}))
}

// The voters of seven edges are the first three or five. With the link cut, some spooled models die too.
func TestThreeNodesOfSevenDeclaredLost(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 7, Centers: 1})
	s.audited(mayLose, func(a *audit.Audit) {
		safe := s.confirmedUntil()
		s.cutUntilSpooled(settle)
		s.kill(s.edges()[4:]...)
		a.Destroyed(safe)
		s.link("r1", "heal")
		faultLasts(settle + grace)
		s.run("declare-lost", "--config", configPath(s.edges()[0]))
		trafficFlows(settle)
	})
}

// The region is restored first and delivers, so the restored center never sees where the two histories part.
func TestRegionAndCenterRestoredFromBackups(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	requireLoss(t, s.audited(mayLose, func(a *audit.Audit) {
		safe := s.confirmedUntil()
		var restores []func()
		for _, group := range [][]cluster.Process{s.edges(), s.centers()} {
			s.kill(group...)
			restores = append(restores, s.backUp(group...))
			s.restart(group...)
			s.trafficArrives(settle)
		}
		s.kill(s.edges()...)
		restores[0]()
		s.restart(s.edges()...)
		betweenFaults(window)
		s.kill(s.centers()...)
		a.CenterRestored()
		restores[1]()
		a.Destroyed(safe)
		s.restart(s.centers()...)
	}))
}

// Neither end remembers anything that the other has lost, so their chain of windows is whole.
func TestEverythingRestoredFromOneBackup(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	record := s.audited(mayLose, func(a *audit.Audit) {
		all, safe := append(s.edges(), s.centers()...), s.confirmedUntil()
		s.kill(all...)
		restore := s.backUp(all...)
		s.restart(all...)
		s.trafficArrives(settle)
		s.kill(all...)
		a.CenterRestored()
		restore()
		a.Destroyed(safe)
		s.restart(all...)
	})
	if first := finalWindows(record)[0]; len(first.Incomplete) == 0 {
		t.Errorf("%+v may have had late spans after the backup", first)
	}
}

// loseEtcd leaves stopped voters their files, but nothing that names them.
func (s *system) loseEtcd(nodes ...cluster.Process) {
	for _, n := range nodes {
		s.must(os.RemoveAll(filepath.Join(n.DataDir, "coord", "etcd")))
	}
}

func TestRegionThatLosesAllItsEtcdDataCountsItsSegments(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	var killed time.Time
	record := s.audited(mayLose, func(*audit.Audit) {
		s.kill(s.edges()...)
		killed = time.Now()
		s.loseEtcd(s.edges()...)
		faultLasts(2 * window)
		s.restart(s.edges()...)
	})
	if !slices.ContainsFunc(finalWindows(record), func(w audit.Window) bool { return w.Epoch == 2 && w.Start.Before(killed) }) {
		t.Errorf("the second epoch has no window from before the loss: %+v", finalWindows(record))
	}
	for _, w := range finalWindows(record) {
		if w.State == "lost" {
			t.Errorf("%+v", w)
		}
	}
	record.MayLose = false
	for _, v := range audit.Judge(record) {
		if v.Rule == audit.NothingLost || v.Rule == audit.NeverMore {
			t.Error(v)
		}
	}
}

func TestCenterLosesAllItsEtcdDataButNoWindow(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 3})
	record := s.audited(audit.Config{}, func(a *audit.Audit) {
		trafficFlows(2 * window)
		s.kill(s.centers()...)
		a.CenterRestored()
		s.loseEtcd(s.centers()...)
		s.restart(s.centers()...)
	})
	if slices.ContainsFunc(finalWindows(record), func(w audit.Window) bool { return w.State == "lost" }) {
		t.Error(finalWindows(record))
	}
}
