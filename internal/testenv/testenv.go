// Package testenv finds the programs that tests run.
package testenv

import (
	"os"
	"os/exec"
	"testing"
)

// Program returns the path of a program. Without it the test is skipped, or in CI fails.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") != "" {
		t.Fatalf("%v; .ci/run should have installed it", err)
	} else if err != nil {
		t.Skip(name, " is not in PATH")
	}
	return path
}
