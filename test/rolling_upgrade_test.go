package test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
)

const nextRelease = "testdata/next-release.patch"

// buildNextRelease builds today's source with that patch. It changes only copies of the files that the patch names.
func buildNextRelease(t *testing.T) string {
	dir := t.TempDir()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	patch, err := os.ReadFile(nextRelease)
	must(err)
	replace := map[string]string{}
	for _, match := range regexp.MustCompile(`(?m)^\+\+\+ b/(.*)$`).FindAllSubmatch(patch, -1) {
		original, copied := filepath.Join("..", string(match[1])), filepath.Join(dir, string(match[1]))
		replace[original] = copied
		if source, err := os.ReadFile(original); err == nil { // the patch also adds files
			must(os.MkdirAll(filepath.Dir(copied), 0o700))
			must(os.WriteFile(copied, source, 0o600))
		}
	}
	apply := exec.CommandContext(t.Context(), "git", "-C", dir, "--git-dir", os.DevNull, "apply", "--unidiff-zero", "--recount", "--ignore-whitespace")
	apply.Stdin = bytes.NewReader(patch)
	if out, err := apply.CombinedOutput(); err != nil {
		t.Fatalf("a line that %s names has changed, so change it there too: %v\n%s", nextRelease, err, out)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	overlayFile, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "tracefold")
	must(os.WriteFile(overlayFile, overlay, 0o600))
	output(t, exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayFile, "-o", program, "../cmd/tracefold"))
	return program
}

// upgrading is a system whose nodes run one of two builds. Its groups are the center, r1 and r2.
type upgrading struct {
	*system
	groups [][]cluster.Process
	began  time.Time
}

func withBuild(n cluster.Process, program string) cluster.Process {
	n.Command = slices.Concat([]string{program}, n.Command[1:])
	return n
}

// roll moves the nodes at some places of each group to a build. The groups go side by side, but each one node at a time.
func (r upgrading) roll(groups [][]cluster.Process, stop syscall.Signal, program string, places ...int) {
	var wg sync.WaitGroup
	for _, group := range groups {
		wg.Go(func() {
			for _, i := range places {
				r.must(r.Signal(group[i], stop))
				await(r.t, group[i].Name+" to end", func() bool { return r.Signal(group[i], 0) != nil })
				group[i] = withBuild(group[i], program)
				r.restartIn(group, group[i])
			}
		})
	}
	wg.Wait()
}

// restartIn starts a node, and then waits as the guide says: until its whole group is ready, and no region is behind.
func (r upgrading) restartIn(group []cluster.Process, n cluster.Process) {
	r.restart(n)
	for _, other := range group {
		r.must(r.AwaitReady(r.t.Context(), other))
	}
	if due := time.Now().Add(-grace - 3*window); due.After(r.began) {
		r.awaitDecided(due)
	}
}

// expect runs one of the upgrade commands through a node, with the build that the node has.
func (r upgrading) expect(n cluster.Process, command string, succeeds bool, says string) {
	r.t.Helper()
	file := n.Command[slices.Index(n.Command, "--config")+1]
	var out []byte
	var err error
	if !comesTrue(time.Minute, time.Second, func() bool { // etcd may be between two leaders
		out, err = exec.CommandContext(r.t.Context(), n.Command[0], "upgrade", command, "--config", file).CombinedOutput()
		return err == nil || !succeeds && bytes.Contains(out, []byte(says))
	}) || (err == nil) != succeeds || !bytes.Contains(out, []byte(says)) {
		r.t.Errorf("upgrade %s on %s should say %q: %v\n%s", command, n.Name, says, err, out)
	}
}

// newFormats names the formats of the next release that a group has written so far.
func (r upgrading) newFormats(group []cluster.Process) (found []string) {
	has := func(path, text string) bool {
		content, _ := os.ReadFile(path) // a running node deletes files
		return bytes.Contains(content, []byte(text))
	}
	if slices.ContainsFunc(group, func(n cluster.Process) bool {
		return slices.ContainsFunc(filesAt(filepath.Join(n.DataDir, "coord/etcd")), func(path string) bool { return has(path, "TFSR\x02") })
	}) {
		found = append(found, "record")
	}
	if slices.ContainsFunc(group, func(n cluster.Process) bool { return has(n.Log, "Read a slice of the next release") }) {
		found = append(found, "message")
	}
	if models := r.rows("windows", period{r.began.Unix(), time.Now().Unix()}, "region", "model_version"); strings.Contains(models, "windows "+group[0].Region+" 9") {
		found = append(found, "model")
	}
	return found
}

// Two regions and the center go halfway to a build with other formats, come back, and then go all the way.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	old, next := binary, buildNextRelease(t)
	s := start(t, cluster.Local{Regions: 2, Edges: 3, Centers: 3, Settings: config.Node{Window: window, Grace: grace}})
	stopLoad := sync.OnceFunc(s.loadBeside())
	defer stopLoad()
	trafficFlows(2 * window) // a region's first window says that it was down
	r := upgrading{s, [][]cluster.Process{s.centers(), s.Select(pki.Edge, "r1"), s.Select(pki.Edge, "r2")}, time.Now()}
	center, r1, r2 := r.groups[0], r.groups[1], r.groups[2]
	expectFormats := func(group []cluster.Process, want ...string) {
		t.Helper()
		var got []string
		if !comesTrue(3*time.Minute, time.Second, func() bool { got = r.newFormats(group); return len(got) >= len(want) }) || !slices.Equal(got, want) {
			t.Errorf("the group of %s has written %v in the new formats, and should have written %v", group[0].Name, got, want)
		}
	}

	r.roll(r.groups, syscall.SIGTERM, next, 0, 1)
	for _, group := range r.groups {
		r.expect(group[2], "status", true, "at version 1, and 2 of 3 nodes support 2")
		r.expect(group[0], "finish", false, group[2].Name+" supports version 1")
	}
	r.roll(r.groups, syscall.SIGINT, old, 1, 0) // in a hurry, with no delay for senders
	r.expect(r1[0], "status", true, "at version 1, and has nothing to finish")

	r.roll(r.groups, syscall.SIGTERM, next, 2, 1)
	leader := s.leader()
	leader = r1[slices.IndexFunc(r1, func(n cluster.Process) bool { return n.Name == leader.Name })] // with its build
	s.kill(leader)
	faultLasts(2 * window)
	r.restartIn(r1, leader)

	r.roll(r.groups[1:], syscall.SIGTERM, next, 0)
	s.trafficArrives(window) // from regions that are all new, at a center that is not
	r.roll(r.groups[:1], syscall.SIGTERM, next, 0)
	eventually(t, "status shows three unfinished groups", func() bool {
		return strings.Count(s.run("status", "--center", s.center), "every node supports 2") == len(r.groups)
	})
	r.expect(r1[1], "finish", false, "the center must go first")
	for _, group := range r.groups {
		expectFormats(group)
	}

	r.expect(center[1], "finish", true, "at version 2")
	r.expect(center[2], "finish", true, "nothing to finish")
	r.expect(r1[2], "finish", true, "at version 2")
	expectFormats(center, "record")
	expectFormats(r1, "record", "message", "model")
	expectFormats(r2)
	r.expect(r2[0], "finish", true, "at version 2")

	s.kill(center[2])
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if out, err := exec.CommandContext(ctx, old, center[2].Command[1:]...).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("the group has reached version 2")) {
		t.Errorf("the old build, after the finish: %v\n%s", err, out)
	}
	r.restartIn(center, center[2])
	expectFormats(r2, "record", "message", "model")

	stopLoad()
	upgrade := period{r.began.Unix(), time.Now().Unix()}
	s.check(check.Config{})
	s.awaitApplied(upgrade)
	if marks := s.rows("windows", upgrade, "region", "start", "incomplete"); strings.Contains(marks, "was down") {
		t.Errorf("some windows are marked as down:\n%s", marks)
		s.keep(nil)
	}
}
