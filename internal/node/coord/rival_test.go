package coord

import "testing"

// leaveBehind makes a the only voter while b and c are dead, and returns the list that those still have.
func (g *group) leaveBehind() (old []Voter) {
	old = g.voters
	g.awaitBeats("a", "b", "c")
	g.stop("a", "b", "c", "d")
	g.seat("a")
	g.launch("a")
	g.stopWaiting("b", "c")
	g.put("a", "k", "second")
	return old
}

// with runs do while nodes are started with the given list.
func (g *group) with(voters []Voter, do func()) {
	defer func(own []Voter) { g.voters = own }(g.voters)
	g.voters = voters
	do()
}

func (g *group) awaitSuspect(names ...string) {
	for _, name := range names {
		eventually(g.t, name+" stands back", func() bool { return g.saved(name).Trust == suspect && g.joined(name) == nil })
	}
}

func TestFormerVotersThatReturnStayOut(t *testing.T) {
	g := three(t)
	old := g.leaveBehind()
	pledged := g.saved("b").Pledged
	g.with(old, func() { g.launch("b", "c") })
	g.awaitSuspect("b", "c")
	g.stop("a", "b", "c") // what they heard outlasts both ends
	if g.with(old, func() { g.expectNoGroup("b", "c") }); g.saved("b").Pledged != pledged {
		t.Fatal("b and c began an opening")
	}
	g.start("a")
	g.expect("a", "k", "second")
}

func TestFormerVotersThatOpenedUnseenGiveWay(t *testing.T) {
	t.Parallel()
	for _, list := range [][]string{{"a"}, {"a", "b", "c"}} {
		t.Run(list[len(list)-1], func(t *testing.T) {
			g := three(t)
			old := g.leaveBehind()
			g.stop("a")
			g.with(old, func() { g.start("b", "c") })
			g.put("b", "k", "fork")
			g.start("a")
			g.awaitSuspect("b", "c")
			g.stop("a", "b", "c")
			g.with(old, func() { g.seat(list...); g.start("a", "b", "c") })
			g.expect("b", "k", "second")
		})
	}
}

func TestOldVotersLeaveARebuiltGroupAlone(t *testing.T) {
	g := three(t)
	old := g.voters
	g.awaitBeats("a", "b", "c")
	g.stop("a", "b", "c", "d")
	g.wipe("a")
	g.seat("a")
	g.start("a")
	g.put("a", "k", "second")
	g.with(old, func() { g.expectNoGroup("b", "c") })
	g.expect("a", "k", "second")
}

func TestAVoterWithAListOfItsOwnDoesNotOpenBesideItsGroup(t *testing.T) {
	g := three(t)
	g.stop("a")
	g.wipe("a")
	g.seat("a")
	g.expectNoGroup("a")
	g.expect("b", "k", "first")
}

func TestAGrownGroupsFirstVoterRejoinsAfterLosingItsDisk(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	g.put("a", "k", "first")
	g.with(g.voters, func() { g.seat("a", "b", "c"); g.start("b", "c") })
	g.put("b", "k", "second")
	g.awaitBeats("b", "c")
	g.stop("a")
	g.wipe("a")
	g.start("a")
	g.expect("a", "k", "second")
}

func TestAGrownGroupsFirstVoterGivesWayIfItOpenedUnseen(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, "a")
			g.start("a")
			g.stop("a")
			restore, lone := g.backup("a"), g.voters
			g.start("a")
			g.seat("a", "b", "c")
			g.start("b", "c")
			g.put("b", "k", "second")
			g.awaitBeats("b", "c")
			g.stop("a", "b", "c")
			if g.wipe("a"); disk == "old" {
				restore()
			}
			g.with(lone, func() { g.start("a") })
			g.start("b", "c")
			g.expect("a", "k", "second")
		})
	}
}

func TestAVoterThatStoppedLastStillWaitsForTheFormerOnes(t *testing.T) {
	g := three(t)
	g.stop("d", "b", "c")
	for range 4 {
		g.awaitOwnBeat("a")
	}
	g.stop("a")
	g.start("b", "c")
	g.put("b", "k", "second")
	g.stop("b", "c")
	g.seat("a")
	g.expectNoGroup("a")
	g.start("b", "c")
	g.expect("a", "k", "second")
	g.expectUnproven("a", 0, 0)
}

func (g *group) awaitOwnBeat(name string) {
	beat := g.saved(name).Beat
	eventually(g.t, name+" beats", func() bool { return g.saved(name).Beat > beat })
}

func TestAGrowthWhoseVotersCannotJoinIsTakenBack(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a", "d")
	g.put("d", "k", "first")
	g.seat("a", "b", "c")
	g.launch("b", "c")
	eventually(t, "a grows", func() bool { return g.saved("a").Grown != nil })
	g.stop("b", "c")
	eventually(t, "a gives up", func() bool { return g.saved("a").Grown == nil })
	g.expect("d", "k", "first")
	g.expectUnproven("a", 0, 0)
}

func TestTheFirstOpeningAfterAnUpgradeMayBeCutShort(t *testing.T) {
	g := three(t)
	id := g.id("a")
	g.leaveAWithTheBestLog()
	for _, name := range []string{"a", "b", "c"} {
		d := must(openDisk(g.coordDir(name), name))
		check(t, d.update(func(s *state) { s.Group, s.Seated = 0, 0 }))
		d.close()
	}
	port := g.failOpening()
	g.start("b", "c")
	if check(t, port.Close()); g.id("a") != id {
		t.Fatal("a joined as a new disk")
	}
}

func TestAGrownGroupShrinksToItsFirstList(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	g.with(g.voters, func() { g.seat("a", "b", "c"); g.start("b", "c") })
	g.put("b", "k", "first")
	g.awaitBeats("a", "b", "c")
	g.stop("a", "b", "c")
	if g.start("a", "b", "c"); g.node("b").Self().Voter {
		t.Fatal("b still votes")
	}
	g.stop("b", "c")
	g.expect("a", "k", "first")
}

func TestARivalThatWasGivenUpYields(t *testing.T) {
	g := three(t)
	old := g.leaveBehind()
	g.with(old, func() { g.launch("b", "c") })
	g.awaitSuspect("b", "c")
	g.stop("a")
	g.with(old, func() { g.stopWaiting("a") })
	g.put("b", "k", "third")
	g.launch("a")
	g.awaitSuspect("a")
	g.expect("b", "k", "third")
}
