package coord

import (
	"os"
	"testing"
	"time"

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

// etcd reads its version from the file every 4 s, in a goroutine whose panics nothing can catch.
func TestAnIdleVoterOutlivesDamageToItsRootPage(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "B7")
	g := newGroup(t, "a")
	g.start("a")
	g.put("a", "k", "first")
	g.rot("a", func(b []byte) {
		for size, at := os.Getpagesize(), 2*os.Getpagesize(); at < len(b); at += size {
			b[at+7] ^= 1 // a page begins with its number
		}
	})
	time.Sleep(10 * time.Second)
	g.expect("a", "k", "first")
}
