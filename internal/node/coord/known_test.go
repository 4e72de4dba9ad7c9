package coord

import (
	"os"
	"testing"

	"tracefold/internal/testenv"
)

// A device's snapshot keeps the state file's birth, and here no other node remembers more.
func TestASnapshotOfEveryDeviceIsNoticed(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "B8")
	g := newGroup(t, "a")
	g.start("a")
	g.stop("a")
	restore := g.backup("a")
	g.start("a")
	g.put("a", "k", "first")
	g.stop("a")
	restore()
	s := must(decodeState(must(os.ReadFile(g.coordDir("a", stateFile)))))
	check(t, (&disk{dir: g.coordDir("a")}).save(&s))
	if g.start("a"); must(g.node("a").Get(t.Context(), RestoredKey)).Rev == 0 {
		t.Fatal("the restore is not noticed")
	}
}
