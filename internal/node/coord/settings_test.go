package coord

import (
	"testing"
	"time"
)

func TestOnlyTheSettingsOfMostVotersJoin(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a", "b", "c")
	launch := func(settings string, names ...string) {
		g.settings = settings
		g.launch(names...)
	}
	expectOut := func(names ...string) {
		t.Helper()
		time.Sleep(beatEvery)
		for _, name := range names {
			if g.joined(name) != nil {
				t.Fatalf("%s is a member", name)
			}
		}
	}
	launch("short", "a", "d")
	launch("long", "b", "c")
	g.put("b", "k", "first")
	g.expect("c", "k", "first")
	expectOut("a", "d")

	// A voter that is away counts as it was.
	g.stop("b", "c")
	launch("long", "b")
	g.expect("b", "k", "first")
	expectOut("a", "d")

	launch("short", "c")
	g.expect("d", "k", "first")
	expectOut("b")
}
