package coord

import (
	"path/filepath"
	"testing"

	"tracefold/internal/testenv"
)

// grownFromOne has grown from the voter a to three, and is stopped. restore gives a its disk from before that.
func grownFromOne(t *testing.T, notes bool) (g *group, restore func()) {
	t.Parallel()
	if g = newGroup(t, "a"); notes {
		g.notes = filepath.Join(t.TempDir(), "known")
	}
	g.start("a")
	g.stop("a")
	restore = g.backup("a")
	g.start("a", "b", "c")
	g.expectVoters("a", "a", "b", "c")
	g.put("b", "k", "value")
	g.awaitBeats("b", "c")
	g.stop("a", "b", "c")
	return g, restore
}

// expectWaiting waits until a node that does not join gives a reason with some text.
func (g *group) expectWaiting(name, text string) {
	g.t.Helper()
	eventually(g.t, name+" says "+text, func() bool {
		if g.joined(name) != nil {
			g.t.Fatalf("%s serves", name)
		}
		return g.says(name, text)
	})
}

// M8
func TestAFirstVoterThatLostItsDiskWaitsForTheLaterOnes(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, c := range map[string]struct{ old, sameMachine bool }{
		"an empty disk": {false, true}, "an old disk": {true, true}, "a new machine": {}, "a new machine with an old disk": {old: true},
	} {
		t.Run(name, func(t *testing.T) {
			g, restore := grownFromOne(t, c.sameMachine)
			if g.wipe("a"); c.old {
				restore()
			}
			if !c.sameMachine { // it has its directory from init
				g.peers = map[string]string{"b": "b:1", "c": "c:1"}
			}
			g.launch("a")
			g.expectWaiting("a", "b and c may be voters")
			g.start("b", "c")
			g.expect("a", "k", "value")
			g.expectUnproven("a", 0, 0)
		})
	}
}

func TestAFirstVoterBeginsAnewOnceNobodyCanHaveData(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	t.Run("the others are empty too", func(t *testing.T) {
		g, _ := grownFromOne(t, true)
		g.wipe("a", "b", "c")
		g.start("a", "b", "c")
	})
	t.Run("the operator gives them up", func(t *testing.T) {
		g, _ := grownFromOne(t, true)
		g.wipe("a")
		g.launch("a")
		g.stopWaiting("b", "c")
		g.put("a", "k", "anew")
		g.stop("a")
		g.start("a")
		g.expect("a", "k", "anew")
	})
	t.Run("it is the first start", func(t *testing.T) {
		t.Parallel()
		g := newGroup(t, "a")
		g.peers = map[string]string{"b": "b:1", "c": "c:1"}
		g.start("a", "b", "c")
	})
}
