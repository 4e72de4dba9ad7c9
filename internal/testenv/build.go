package testenv

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// Build builds tracefold from the source under root, and returns the program's path.
func Build(t testing.TB, root string) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "tracefold")
	mustRun(t, "go", "build", "-C", root, "-trimpath", "-o", program, "./cmd/tracefold")
	return program
}

// BuildRelease builds a commit from the history of the repository at root.
func BuildRelease(t testing.TB, root, commit string) string {
	t.Helper()
	dir := t.TempDir()
	archive := filepath.Join(dir, "source.tar")
	mustRun(t, "git", "-C", root, "archive", "--output", archive, commit, "go.mod", "go.sum", "cmd", "internal")
	mustRun(t, "tar", "-C", dir, "-xf", archive)
	return Build(t, dir)
}

func mustRun(t testing.TB, program string, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), Program(t, program), args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", program, err, out)
	}
}
