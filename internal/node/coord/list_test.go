package coord

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
)

// leaveBehind has a go on alone while b and c are dead.
func (g *group) leaveBehind() {
	g.awaitBeats("a", "b", "c")
	g.stop("a", "b", "c", "d")
	g.launch("a")
	g.configure("a")
	g.giveUp("b", "c")
	g.configure("a", "b", "c")
	g.put("a", "k", "second")
}

func TestTheOperatorCanGiveUpAMajority(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.change("a", "+d", "-d")
	g.stop("b", "c") // a runs on, and has no leader
	g.configure("a") // as in a file from before the group grew
	operator := peer.New(g.network.Host("operator"), g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "a"}))
	eventually(t, "it is refused without their names", func() bool {
		_, err := StopWaiting(t.Context(), operator, "a:1", g.voters)
		if err == nil {
			t.Fatal("one voter of three went on alone")
		}
		return strings.Contains(err.Error(), "--remove b,c")
	})
	eventually(t, "it is taken with them", func() bool {
		given, _ := StopWaiting(t.Context(), operator, "a:1", g.voters, "b", "c")
		return given.Removed
	})
	g.expect("d", "k", "first")
	g.expectVoters("d", "a")
	g.expectUnproven("a", 2, 1)
}

func TestVotersThatWereGivenUpReturnAsMembers(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.leaveBehind()
	g.start("b")
	g.expect("b", "k", "second")
	g.stop("a", "b") // what b heard outlasts both
	g.expectNoGroup("b", "c")
	g.start("a")
	g.expect("c", "k", "second")
	g.expectVoters("c", "a", "b", "c") // as any group with one voter grows
	g.expectUnproven("a", 0, 1)
}

// The two are a majority of the list that they know, so they must ask a before they open.
func TestVotersThatWereGivenUpAndReturnTogetherOpenNothing(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.leaveBehind()
	g.start("b", "c")
	g.expect("b", "k", "second")
	g.expect("c", "k", "second")
	g.expectUnproven("a", 0, 1) // a second history would be one more
}

func TestALoneVoterThatRestartsWithALongerListLosesNothing(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	g.put("a", "k", "first")
	g.stop("a")
	g.configure("a", "b", "c")
	g.start("a", "c")
	g.expect("c", "k", "first")
	g.expectUnproven("c", 0, 0)
	g.start("b")
	g.expect("b", "k", "first")
	g.expectUnproven("b", 0, 0)
}

// To b and c this is a power cut that a did not survive, so nothing can keep them from serving.
func TestVotersThatWereGivenUpAndOpenedUnseenGiveWay(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.leaveBehind()
	g.stop("a")
	g.start("b", "c", "d")
	g.put("b", "k", "fork")
	g.awaitBeats("b", "c", "d")
	forks := []*Cluster{g.node("b"), g.node("c"), g.node("d")}
	g.start("a")
	for _, c := range forks {
		eventually(t, "it gives way", func() bool { return c.Context().Err() != nil })
		g.expect(c.Self().Name, "k", "second")
	}
	g.expectKept("b")
	g.expectUnproven("a", 0, 2)
	g.stop("a", "b", "c", "d")
	g.start("a", "b", "c", "d")
	g.expect("b", "k", "second")
}

func TestTheLaterOfTwoGivingUpsCounts(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.leaveBehind()
	g.stop("a")
	g.launch("b")
	g.configure("b")
	g.giveUp("a", "c")
	g.put("b", "k", "third")
	g.launch("a")
	eventually(t, "a follows b", func() bool { c := g.joined("a"); return c != nil && !c.Self().Voter })
	g.expect("a", "k", "third")
	g.expectKept("a")
}

func TestOldVotersLeaveARebuiltGroupAlone(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.awaitBeats("a", "b", "c")
	g.stop("a", "b", "c", "d")
	g.wipe("a")
	g.configure("a")
	g.start("a")
	g.put("a", "k", "second")
	g.configure("a", "b", "c")
	g.start("b", "c")
	for _, name := range []string{"a", "b", "c"} {
		g.expect(name, "k", "second")
	}
	g.expectKept("b")
}

func TestAnEmptyVoterWithAListOfItsOwnJoinsItsGroup(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.stop("a")
	g.wipe("a")
	g.configure("a")
	g.start("a")
	g.expect("a", "k", "first")
	g.expectVoters("a", "a", "b", "c")
}

func TestAGrownGroupsFirstVoterRejoinsAfterLosingItsDisk(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a", "b", "c", "d")
	g.expectVoters("a", "a", "b", "c")
	for _, commands := range [][]string{nil, {"+d", "-a"}} {
		g.change("b", commands...)
		g.put("b", "k", fmt.Sprint(commands))
		g.stop("a")
		g.wipe("a")
		g.start("a")
		g.expect("a", "k", fmt.Sprint(commands))
	}
}

func TestAGrownGroupsFirstVoterGivesWayIfItOpenedUnseen(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, "a")
			g.start("a")
			g.stop("a")
			restore := g.backup("a")
			g.start("a", "b", "c")
			g.expectVoters("b", "a", "b", "c")
			g.put("b", "k", "second")
			g.awaitBeats("b", "c")
			g.stop("a", "b", "c")
			if g.wipe("a"); disk == "old" {
				restore()
			}
			g.start("a")
			alone := g.node("a")
			g.start("b", "c")
			eventually(t, "a gives way", func() bool { return alone.Context().Err() != nil })
			g.expect("a", "k", "second")
			g.expectKept("a")
		})
	}
}

func TestAChangedGroupIsRebuiltWhileAMemberRuns(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.change("a", "+d", "-d")
	g.stop("a", "b", "c")
	g.wipe("a", "b", "c")
	g.start("a", "b", "c")
	g.put("a", "k", "second")
	g.expect("d", "k", "second")
	g.change("d", "+d")
	g.expectVoters("d", "a", "b", "c", "d")
	g.expectUnproven("a", 0, 0)
}

// downgrade gives a stopped voter's state the form of 732badbd, and then changes it.
func (g *group) downgrade(name string, change func(*state)) {
	d := must(openDisk(g.coordDir(name), name))
	defer d.close()
	check(g.t, d.update(func(s *state) {
		s.Seat, s.Seated = fmt.Sprint(g.raftAddr(name), s.List.names()), max(s.List.Bootstrap, s.Group)
		s.List = voterList{}
		change(s)
	}))
}

func TestAGroupThatGrewInAnEarlierReleaseKeepsItsVoters(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.stop("a", "b", "c", "d")
	g.downgrade("a", func(s *state) { s.Grown = &struct{ To []Voter }{g.voters} })
	g.downgrade("b", func(*state) {})
	g.downgrade("c", func(*state) {})
	g.configure("a")
	g.refused = make(chan error, 1)
	g.expectNoGroup("a")
	g.configure("a", "b", "d") // a change that the earlier release did not finish
	g.launch("b")
	if err := <-g.refused; !strings.Contains(err.Error(), "c was a voter") {
		t.Fatal(err)
	}
	g.stop("b")
	g.configure("a", "b", "c")
	g.start("b", "c")
	g.expect("a", "k", "first")
	g.expectVoters("a", "a", "b", "c")
	g.expectUnproven("a", 0, 0)
}

// writtenOff returns a group whose voter a has lost its etcd data, given up b and c, and forgotten b.
func writtenOff(t *testing.T) *group {
	testenv.Long(t)
	g := newGroup(t, "a", "b", "c")
	g.start("a", "b", "c")
	g.awaitBeats("a", "b", "c")
	g.stop("a", "b", "c")
	check(t, os.RemoveAll(g.coordDir("a", "etcd")))
	g.launch("a")
	g.giveUp("b", "c")
	g.put("a", "k", "v")
	eventually(t, "b is forgotten", func() bool { return g.node("a").Forget(t.Context(), "b") == nil })
	eventually(t, "b counts as written off", func() bool { return g.node("a").WrittenOff() == 1 })
	return g
}

func TestAForgottenVotersDirectoryIsRefusedThoughEtcdHadLostItsRecord(t *testing.T) {
	t.Parallel()
	g := writtenOff(t)
	g.refused = make(chan error, 1)
	try := func(what string, welcome bool) {
		t.Helper()
		g.launch("b")
		eventually(t, what+" is judged", func() bool { return len(g.refused) > 0 || g.joined("b") != nil })
		if g.stop("b"); welcome != (len(g.refused) == 0) {
			t.Fatalf("%s is admitted: %v", what, !welcome)
		}
		if !welcome && !strings.Contains((<-g.refused).Error(), "forget --undo b") {
			t.Fatalf("%s is refused for another reason", what)
		}
	}
	restoreOld := g.backup("b")
	try("the old directory", false)
	try("its next start", false)
	g.wipe("b")
	try("an empty directory", true)
	restoreNew := g.backup("b")
	for range 2 { // each takes a new identity
		restoreNew()
		try("a backup of the new directory", true)
	}
	restoreOld()
	try("the old directory, after the new one", false)
	check(t, g.node("a").Readmit(t.Context(), "b"))
	try("the readmitted directory", true)
}

func TestVotersThatWereGivenUpCanBeForgottenThoughEtcdLostItsData(t *testing.T) {
	g := writtenOff(t)
	if g.node("a").Forget(t.Context(), "stranger") == nil {
		t.Error("a node that never was is forgotten")
	}
	g.wipe("b")
	g.launch("b")
	eventually(t, "b is back", func() bool { return g.node("a").WrittenOff() == 0 })
}

// L130
func TestARemovedVoterCanBeForgottenThoughEtcdHasNoRecordOfIt(t *testing.T) {
	testenv.Long(t)
	g := newGroup(t, "a", "b", "c")
	g.start("a", "b", "c")
	g.awaitBeats("a", "b", "c")
	g.stop("c")
	eventually(t, "c's record is gone", func() bool {
		ok, _ := g.node("a").Txn(t.Context(), nil, Delete(knownPrefix+"c"))
		return ok
	})
	eventually(t, "c is removed", func() bool {
		_ = g.node("a").RemoveVoter(t.Context(), "c")
		return len(g.node("a").Voters()) == 2
	})
	eventually(t, "c counts as written off", func() bool {
		_ = g.node("a").Forget(t.Context(), "c")
		return g.node("a").WrittenOff() == 1
	})
}
