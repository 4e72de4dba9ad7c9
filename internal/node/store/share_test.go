package store

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
)

const (
	shareFile  = 10_000
	shareFiles = 30 // on each node
	testShare  = (shareFiles + 2) * shareFile
)

// atTheLimit keeps as many files as the shares hold three times, and turns them over.
type atTheLimit struct {
	*sim
	oldest, next int
}

func (l *atTheLimit) add(files int) {
	for _, n := range l.nodes {
		n.SetShare(testShare)
	}
	for range files {
		l.put(0, fmt.Sprint(l.next), shareFile)
		if l.next++; l.next-l.oldest > shareFiles*len(l.nodes)/wantedCopies {
			l.commit(0, DeleteOp(fmt.Sprint(l.oldest)))
			delete(l.files, fmt.Sprint(l.oldest))
			l.oldest++
		}
		time.Sleep(5 * time.Second)
	}
	time.Sleep(3 * time.Minute)
}

// check wants each running node within its share, and each file on at least so many of them.
func (l *atTheLimit) check(copies int) {
	l.t.Helper()
	for _, n := range l.nodes {
		if n.stop != nil && (n.Bytes() > testShare || n.Filled() != nil) {
			l.t.Errorf("%s has %d bytes, its share is %d, and it says: %v", n.member.Name, n.Bytes(), testShare, n.Filled())
		}
	}
	for name := range l.files {
		if holders := l.holders(must(l.nodes[0].lookup(l.t.Context(), name)).Object); len(holders) < copies {
			l.t.Errorf("%s is on %v", name, holders)
		}
	}
}

func TestSurvivorsKeepWithinTheirShares(t *testing.T) {
	simulate(t, "aaaa", func(g *sim) {
		l := atTheLimit{sim: g}
		l.add(50)
		g.crash(3, 0)
		l.add(0)
		l.check(2)
		l.add(50)
		l.check(2)
		g.replace(2, vfs.NewMem())
		l.add(0)
		l.check(2)
		g.start(3)
		time.Sleep(4 * ticketEvery) // until it has deleted the files that went meanwhile
		l.add(50)
		l.check(2)
	})
}

func TestCopiesMoveToAnAddedNode(t *testing.T) {
	simulate(t, "aaa", func(g *sim) {
		l := atTheLimit{sim: g}
		l.add(40)
		l.check(3)
		g.nodes = append(g.nodes, &testNode{member: coord.Member{Name: "n3", ID: "n3", Addr: "n3", Zone: "a"}, disk: vfs.NewMem()})
		g.start(3)
		l.add(10)
		l.check(3)
	})
}

func TestANodeAloneInItsZoneKeepsWithinItsShare(t *testing.T) {
	simulate(t, "aaabbbc", func(g *sim) {
		l := atTheLimit{sim: g}
		l.add(100)
		l.check(3)
	})
}

func TestNeededCopiesPassTheShare(t *testing.T) {
	simulate(t, "aaa", func(g *sim) {
		g.nodes[2].SetShare(1)
		g.fill(10)
		time.Sleep(time.Minute)
		g.verify(2)
		g.crash(1, 0)
		time.Sleep(time.Minute)
		g.verify(2)
	})
}

func TestAFailedStageLeavesNoCopy(t *testing.T) {
	simulate(t, "aaa", func(g *sim) {
		for _, n := range g.nodes[:2] {
			n.disk.SetFault(func(vfs.Op, string) error { return syscall.ENOSPC })
		}
		for _, n := range g.nodes {
			if _, err := n.Stage(g.t.Context(), "f", content(100)); err == nil {
				g.t.Fatal("one copy was enough")
			}
		}
		if time.Sleep(3 * time.Second); g.nodes[2].Bytes() > 0 {
			g.t.Errorf("%d bytes are left", g.nodes[2].Bytes())
		}
	})
}
