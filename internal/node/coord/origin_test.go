package coord

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

func (g *group) stopWaiting(want ...string) { g.stopWaitingFor(want) }

func (g *group) giveUp(names ...string) { g.stopWaitingFor(names, names...) }

func (g *group) stopWaitingFor(want []string, remove ...string) {
	operator := peer.New(g.network.Host("operator"), g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "a"}))
	eventually(g.t, "the command is taken", func() bool {
		given, err := StopWaiting(g.t.Context(), operator, "a:1", g.voters, remove...)
		return err == nil && slices.Equal(given.Voters, want)
	})
}

// takeDirectory gives a's place in g to the directory of a's namesake in a group that was opened later.
func (g *group) takeDirectory(authority *pki.Authority) {
	trial := newGroup(g.t, "a", "b", "c")
	trial.authority = authority
	trial.start("a", "b", "c")
	trial.put("a", "k", "foreign")
	trial.awaitBeats("a")
	trial.stop("a", "b", "c")
	g.stop("a")
	g.wipe("a")
	check(g.t, os.Rename(trial.dataDir("a"), g.dataDir("a")))
}

func TestAnotherInstallationsDirectoryIsRefused(t *testing.T) {
	g := three(t)
	g.takeDirectory(must(pki.NewAuthority()))
	g.refused = make(chan error, 1)
	for _, running := range []bool{true, false} {
		if !running {
			g.stop("a", "b", "c")
			g.launch("b", "c")
		}
		g.launch("a")
		eventually(t, "a is refused or joins", func() bool { return len(g.refused) > 0 || g.joined("a") != nil })
		g.expect("b", "k", "first")
		if err := <-g.refused; !strings.Contains(err.Error(), "another installation") {
			t.Fatal(err)
		}
	}
}

func TestALaterGroupOfTheSameInstallationDoesNotOutrankTheMajority(t *testing.T) {
	g := three(t)
	g.takeDirectory(g.authority)
	g.start("a")
	g.expect("a", "k", "first")
	g.expectKept("a")
}

func (g *group) expectKept(name string) {
	g.t.Helper()
	kept := must(filepath.Glob(filepath.Join(g.dataDir(name), "kept", "*", "coord", "etcd")))
	if len(kept) != 1 {
		g.t.Fatalf("kept: %v", kept)
	}
	must(inspect(kept[0]))
}

func TestAGroupCanChangeItsAuthority(t *testing.T) {
	g := three(t)
	g.awaitBeats("a", "b", "c", "d")
	g.stop("a", "b", "c", "d")
	g.authority = must(pki.NewAuthority())
	g.start("a", "b", "c", "d")
	g.expect("d", "k", "first")
}

func TestAStartByEmptyVotersKeepsTheThirdsData(t *testing.T) {
	g := three(t)
	g.stop("a", "b", "c", "d")
	g.wipe("a", "b")
	g.launch("a", "b")
	g.stopWaiting("c")
	g.expect("a", "k", "")
	g.start("c")
	g.expectKept("c")
}

func TestTheFirstOpeningAfterAnUpgradeMayBeCutShort(t *testing.T) {
	g := three(t)
	id := g.id("a")
	g.leaveAWithTheBestLog()
	for _, name := range []string{"a", "b", "c"} {
		g.downgrade(name, func(s *state) { s.Group, s.Seated = 0, 0 })
	}
	port := g.failBootstrap()
	g.start("b", "c")
	if check(t, port.Close()); g.id("a") != id {
		t.Fatal("a joined as a new disk")
	}
}

func TestAStateOfTheFirstReleaseThatIsPutBackIsACopy(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "lock"), nil, 0o600))
	first := state{Name: "a", ID: "a-1", Birth: must(birth(filepath.Join(dir, "lock")))}.encode()
	for _, copied := range []bool{false, true} {
		check(t, os.WriteFile(filepath.Join(dir, stateFile), first, 0o600))
		time.Sleep(20 * time.Millisecond) // file systems' clocks are coarse
		d := must(openDisk(dir, "a"))
		if d.close(); d.get().Copied != copied {
			t.Fatalf("copied is not %v: %+v", copied, d.get())
		}
	}
}
