package coord

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
)

// oldDisk stops all nodes, after b and c have committed a write without a, and puts back
// b's directory from before it. If hidden, nothing shows that the directory is a copy.
func oldDisk(t *testing.T, hidden bool, stopFirst ...string) *group {
	g := three(t)
	g.stop(append(stopFirst, "a")...)
	g.put("b", "k", "first")
	restore := g.backup("b")
	for _, key := range []string{"k", "l", "m"} {
		g.put("b", key, "second")
		g.awaitBeats("c")
	}
	g.awaitBeats("b", "c")
	g.stop("b", "c")
	if restore(); hidden {
		dir := filepath.Join(g.dataDir("b"), "coord")
		s := must(decodeState(must(os.ReadFile(filepath.Join(dir, stateFile)))))
		check(t, (&disk{dir: dir}).save(&s))
	}
	return g
}

func (g *group) expectNoGroup(names ...string) {
	g.t.Helper()
	g.launch(names...)
	time.Sleep(turnUpWait + 3*time.Second)
	for _, name := range names {
		if g.joined(name) != nil {
			g.t.Fatal("a quorum formed with an old disk")
		}
	}
}

// unproven counts the stretches that wait for a voter, and the final ones.
func (g *group) expectUnproven(name string, waiting, final int) {
	g.t.Helper()
	g.put(name, "tick", "")
	list, open := must(Unproven(g.t.Context(), g.node(name))), 0
	for _, s := range list {
		if s.Until.IsZero() {
			open++
		}
	}
	if open != waiting || len(list) != waiting+final {
		g.t.Fatalf("want %d waiting and %d final stretches: %+v", waiting, final, list)
	}
}

func TestACopiedDiskWaitsForTheVoterThatHasMore(t *testing.T) {
	g := oldDisk(t, false, "d")
	g.expectNoGroup("a", "b")
	g.start("c")
	g.expect("a", "k", "second")
	g.expectUnproven("b", 0, 0)
}

func TestAnotherNodeIsAWitnessAgainstAnOldDisk(t *testing.T) {
	g := oldDisk(t, true)
	g.expectNoGroup("a", "b")
	g.start("c")
	g.expect("d", "k", "second")
	g.expectUnproven("b", 0, 0)
}

func TestAStartFromAnUndetectablyOldDiskHidesAndDestroysNothing(t *testing.T) {
	g := oldDisk(t, true, "d")
	g.start("a", "b")
	g.expect("a", "k", "first")
	g.expectUnproven("a", 1, 0)
	check(t, vfs.OS(g.dataDir("c")).MkdirAll("segments"))
	check(t, vfs.WriteAtomic(vfs.OS(g.dataDir("c")), "segments/s", nil))
	g.start("c")
	g.expectUnproven("a", 0, 1)
	kept := must(filepath.Glob(filepath.Join(g.dataDir("c"), "kept", "*")))[0]
	must(os.Stat(filepath.Join(kept, "segments", "s")))
	if log, err := inspect(filepath.Join(kept, "coord", "etcd")); err != nil || log.end.Index == 0 {
		t.Fatalf("the log that was kept: %v, %v", log, err)
	}
}

func TestAStartByTwoIsUnprovenUntilTheThirdAnswersOrIsForgotten(t *testing.T) {
	g := three(t)
	for _, settle := range []func(){
		func() { g.start("c") },
		func() {
			eventually(t, "c is forgotten", func() bool { return g.node("a").Forget(t.Context(), "c") == nil })
		},
	} {
		g.awaitBeats("a", "b", "c")
		g.stop("b", "c")
		g.start("b")
		g.expectUnproven("b", 1, 0)
		settle()
		g.expectUnproven("d", 0, 0)
	}
}

func TestTheOperatorCanStopTheWait(t *testing.T) {
	g := oldDisk(t, false, "d")
	g.launch("a", "b")
	operator := peer.New(g.network.Host("operator"), g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "a"}))
	eventually(t, "the command is taken", func() bool {
		given, _ := StopWaiting(t.Context(), operator, "a:1", g.voters)
		return len(given.Voters) == 1 && given.Voters[0] == "c"
	})
	g.expect("a", "k", "first")
	g.expectUnproven("a", 1, 1)
	if _, err := StopWaiting(t.Context(), operator, "a:1", g.voters); err == nil || !strings.Contains(err.Error(), "not waiting") {
		t.Fatal(err)
	}
}

// A restore over the directory leaves every file in place that has not changed.
func TestAStateFileThatIsPutBackIsACopy(t *testing.T) {
	dir := t.TempDir()
	d, path := must(openDisk(dir, "a")), filepath.Join(dir, stateFile)
	old := must(os.ReadFile(path))
	time.Sleep(20 * time.Millisecond) // file systems reuse inodes, and their clocks are coarse
	check(t, d.update(func(s *state) { s.Beat++ }))
	for _, copied := range []bool{false, true, true} {
		d.close()
		if d = must(openDisk(dir, "a")); d.get().Copied != copied {
			t.Fatalf("copied is not %v: %+v", copied, d.get())
		}
		check(t, os.WriteFile(path, old, 0o600))
	}
	d.close()
}

// learner has c catch up with one more write, and returns it without having it promoted.
func (g *group) learner() *node {
	t := g.t
	b := g.node("b").node
	g.stop("d", "c")
	var ad admission
	eventually(t, "c is admitted", func() bool {
		for _, name := range []string{"a", "b"} {
			var err error
			if ad, err = g.node(name).node.serveAdmit(t.Context(), application{Voter: g.voters[2]}); err == nil {
				return true
			}
		}
		return false
	})
	c := &node{Config: b.Config, disk: must(openDisk(filepath.Join(g.dataDir("c"), "coord"), "c")), cluster: b.cluster}
	c.Name, c.Peer = "c", peer.New(g.network.Host("c"), b.Peer.Credentials())
	check(t, c.disk.setLogAside(0))
	cfg := c.etcdConfig()
	cfg.ClusterState, cfg.InitialCluster = "existing", ad.Members
	check(t, c.startServer(cfg))
	g.put("a", "k", "second")
	check(t, c.catchUp(t.Context(), false))
	return c
}

// The learner's log is as good as any once it has caught up, although it was never promoted.
func TestALearnersLogCanOpenTheGroup(t *testing.T) {
	g := three(t)
	c := g.learner()
	check(t, c.disk.update(func(s *state) { s.Joining = false }))
	c.stopServer()
	c.disk.close()
	g.stop("a", "b")
	g.wipe("a", "b")
	g.start("a", "b", "c")
	g.expect("a", "k", "second")
}

func TestAJoinThatIsCutShortLeavesTheOldLog(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	g.put("a", "k", "first")
	g.stop("a")
	d := must(openDisk(filepath.Join(g.dataDir("a"), "coord"), "a"))
	check(t, d.setLogAside(0))
	check(t, os.MkdirAll(filepath.Join(d.etcdDir(), "member"), 0o700))
	d.close()
	g.start("a")
	g.expect("a", "k", "first")
}

func TestARestartShrinksTheDatabase(t *testing.T) {
	g := three(t)
	for i := range slackBytes>>20 + 8 {
		g.put("d", "big/"+string(rune('A'+i)), string(make([]byte, 1<<20)))
	}
	eventually(t, "the large values are deleted", func() bool {
		ok, _ := g.node("d").Txn(t.Context(), nil, DeleteRange("big/", "big0"))
		return ok
	})
	for _, name := range []string{"a", "b", "c"} {
		eventually(t, "the old revisions are freed", func() bool {
			g.put("d", "tick", "")
			return g.server(name).etcd.Server.Backend().SizeInUse() < 1<<20
		})
	}
	g.stop("c")
	g.start("c")
	if size := g.server("c").etcd.Server.Backend().Size(); size > slackBytes {
		t.Fatalf("the database has %d bytes", size)
	}
}

// Y110
func TestAForgottenVoterEndsOnlyOnceTheOthersHaveAQuorumWithoutIt(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	g := newGroup(t, "a", "b", "c")
	g.refused = make(chan error, 1)
	g.start("a", "b", "c")
	g.stop("c")
	eventually(t, "c is forgotten", func() bool { return g.node("a").Forget(t.Context(), "c") == nil })
	g.stop("a", "b")
	g.launch("a", "c")
	eventually(t, "the group has started with c", func() bool { return len(g.refused) > 0 || g.joined("a") != nil })
	beat := g.saved("c").Beat
	eventually(t, "c has run on for a while", func() bool { return len(g.refused) > 0 || g.saved("c").Beat > beat+1 })
	if len(g.refused) > 0 {
		t.Fatal("c has ended, and taken the quorum with it")
	}
	g.put("a", "k", "v")
	if slices.ContainsFunc(must(g.node("a").Members(t.Context())), func(m Member) bool { return m.Name == "c" }) {
		t.Fatal("c is a member again")
	}
	opening := g.saved("a").Bootstrap
	g.start("b")
	eventually(t, "c is refused", func() bool { return len(g.refused) > 0 })
	if err := <-g.refused; !strings.Contains(err.Error(), "forget --undo c") {
		t.Fatal(err)
	}
	g.put("b", "k", "w")
	g.expect("a", "k", "w")
	if g.saved("a").Bootstrap != opening {
		t.Fatal("the group had to start again")
	}
}
