package coord

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tracefold/internal/base/version"
	"tracefold/internal/testenv"
)

// Three releases, each of which can share a group with the one before.
var first, second, third = version.Range{Oldest: 1, Newest: 1}, version.Range{Oldest: 1, Newest: 2}, version.Range{Oldest: 2, Newest: 3}

func newGroupOf(t *testing.T, build version.Range, names ...string) *group {
	testenv.Long(t)
	t.Parallel()
	g := newGroup(t, "a", "b", "c")
	g.build, g.refused = build, make(chan error, 1)
	g.start(names...)
	return g
}

// roll starts nodes again with a build, one after another.
func (g *group) roll(build version.Range, names ...string) {
	g.build = build
	for _, name := range names {
		g.stop(name)
		g.start(name)
	}
}

func (g *group) expectWrites(want version.Number, names ...string) {
	g.t.Helper()
	for _, name := range names {
		eventually(g.t, name+" writes the expected version", func() bool { at, _ := g.writes.Load(name); return at == want && g.joined(name) != nil })
	}
}

// finish returns nil once the group has the next version, or the refusal.
func (g *group) finish(name string) (err error) {
	eventually(g.t, name+" gets an answer from etcd", func() bool {
		_, _, err = g.node(name).FinishUpgrade(g.t.Context(), nil)
		return err == nil || strings.Contains(err.Error(), "every node must support")
	})
	return err
}

// files returns the content of everything in a node's directory.
func (g *group) files(name string) map[string]string {
	all := map[string]string{}
	_ = filepath.WalkDir(g.dataDir(name), func(path string, _ fs.DirEntry, err error) error {
		if err == nil { // the directory may be absent
			content, _ := os.ReadFile(path) // nothing for a folder
			all[path] = string(content)
		}
		return nil
	})
	return all
}

// expectMisfit starts a stopped node with a build that must end, and leave its directory as it was.
func (g *group) expectMisfit(name string, build version.Range, why string) {
	g.t.Helper()
	before := g.files(name)
	g.build = build
	g.launch(name)
	eventually(g.t, name+" is refused", func() bool { return len(g.refused) > 0 })
	if err := <-g.refused; !strings.Contains(err.Error(), why) {
		g.t.Errorf("%s says: %v", name, err)
	}
	if g.stop(name); !maps.Equal(before, g.files(name)) {
		g.t.Errorf("the directory of %s has changed", name)
	}
}

func TestAGroupKeepsItsVersionUntilEveryMemberSupportsTheNextAndItIsFinished(t *testing.T) {
	g := newGroupOf(t, first, "a", "b", "c", "d")
	check(t, g.finish("a")) // there is nothing to finish
	g.stop("d")
	g.roll(second, "a", "b")
	g.roll(first, "a")
	if err := g.finish("b"); err == nil || !strings.Contains(err.Error(), "but a supports version 1; c supports version 1; d") {
		t.Errorf("a mixed group: %v", err)
	}
	g.roll(second, "a", "c")
	eventually(t, "only the absent node is named", func() bool {
		err := g.finish("b")
		return err != nil && strings.Contains(err.Error(), "but d, which is away, supports version 1.")
	})
	g.start("d")
	g.stop("c")
	notYet := errors.New("not yet")
	eventually(t, "the role's own check is heeded", func() bool {
		_, _, err := g.node("d").FinishUpgrade(t.Context(), func(context.Context, version.Number) error { return notYet })
		return errors.Is(err, notYet)
	})
	g.expectWrites(1, "a", "b", "d")

	check(t, g.finish("d"))
	check(t, g.finish("a"))
	g.expectWrites(2, "a", "b", "d")
	const why = "the group has reached version 2"
	g.expectMisfit("c", first, why) // its disk has not seen version 2
	g.expectMisfit("e", first, why) // nor has an empty one
	g.stop("a", "b", "d")
	g.expectMisfit("d", first, why) // with nobody to ask
	g.build = second
	g.start("a", "b", "c")
	g.expectWrites(2, "a", "b", "c")
}

func TestANodeThatJoinsDuringAFinishIsNotLeftBehind(t *testing.T) {
	g := newGroupOf(t, first, "a", "b", "c")
	g.roll(second, "a", "b", "c")
	g.build = first
	var err error
	eventually(t, "a finish gets as far as its check", func() bool {
		_, _, err = g.node("a").FinishUpgrade(t.Context(), func(context.Context, version.Number) error {
			if g.joined("d") == nil {
				g.start("d")
			}
			return nil
		})
		return g.joined("d") != nil
	})
	if err == nil {
		t.Error("the group has finished with a member of the old build")
	}
	g.expectWrites(1, "a", "b", "c", "d")
}

func TestTheVersionOutlivesTheDataOfEtcd(t *testing.T) {
	g := newGroupOf(t, first, "a", "b", "c", "d")
	g.roll(second, "a", "b", "c", "d")
	loseEtcd := func() {
		g.stop("a", "b", "c", "d")
		for _, name := range []string{"a", "b", "c", "d"} {
			check(t, os.RemoveAll(filepath.Join(g.dataDir(name), "coord")))
		}
	}
	loseEtcd()
	g.start("a", "b", "c", "d")
	g.expectWrites(1, "a", "b", "c", "d") // so the nodes can still go back

	g.stop("a", "b", "c")
	restore := g.backup("a", "b", "c")
	g.start("a", "b", "c")
	check(t, g.finish("a"))
	g.expectWrites(2, "a", "b", "c", "d")
	g.stop("a", "b", "c", "d")
	restore()
	g.build = first
	g.start("a", "b", "c")
	g.build = second
	g.launch("d")
	g.expectWaiting("d", "this node needs group version 2, but a supports version 1")
	g.stop("d")
	g.roll(second, "a", "b", "c")
	g.expectWrites(1, "a", "b", "c")
	g.start("d")
	g.expectWrites(2, "a", "b", "c", "d")

	loseEtcd()
	g.expectMisfit("a", first, "the group has reached version 2")
}

func TestANewGroupHasTheNewestVersion(t *testing.T) {
	newGroupOf(t, second, "a", "b", "c").expectWrites(2, "a", "b", "c")
}

func TestABuildThatSkipsAReleaseStartsOnlyOnceTheGroupHasStopped(t *testing.T) {
	g := newGroupOf(t, first, "a", "b", "c")
	g.stop("a")
	g.expectMisfit("a", third, "the group is at version 1")
	g.stop("b", "c")
	g.start("a", "b", "c")
	g.expectWrites(2, "a", "b", "c")
}

func TestWhatIsLeftOfAnUpgrade(t *testing.T) {
	old, mended, next := NodeBuild{Build: "v1", Supports: first}, NodeBuild{Build: "v1.1", Supports: first}, NodeBuild{Build: "v2", Supports: second}
	for want, u := range map[string]Upgrade{
		"":                        {Version: 2, Nodes: []NodeBuild{next, next, {Away: true}}},
		"with 2 different builds": {Version: 1, Nodes: []NodeBuild{old, mended}},
		"1 of 2 nodes support 2":  {Version: 1, Nodes: []NodeBuild{old, next}},
		"every node supports 2":   {Version: 1, Nodes: []NodeBuild{next, next}},
	} {
		if got := u.Unfinished(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%+v gives %q", u, got)
		}
	}
}
