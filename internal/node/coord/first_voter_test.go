package coord

import (
	"testing"

	"tracefold/internal/testenv"
)

func TestAGrownGroupsFirstVoterNeverAnswersFromAnEmptyDisk(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	testenv.KnownBug(t, "M8", "it answers that the key is absent")
	g := newGroup(t, "a")
	g.start("a", "b", "c")
	g.expectVoters("b", "a", "b", "c")
	g.put("b", "k", "value")
	g.stop("a", "b", "c")
	g.wipe("a")
	g.start("a")
	if e, err := g.node("a").Get(t.Context(), "k"); err == nil && e.Rev == 0 {
		t.Error("it answers that the key is absent")
	}
}
