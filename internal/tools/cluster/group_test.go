package cluster

import (
	"path/filepath"
	"syscall"
	"testing"
)

// K40: in the caller's group, a paused node was stopped when the shell that had started the tests ended.
func TestANodeHasAProcessGroupOfItsOwn(t *testing.T) {
	r := &Running{children: map[string]*child{}}
	defer r.Stop()
	pid, err := r.Start(Process{Name: "node", Command: []string{"sleep", "600"}, Log: filepath.Join(t.TempDir(), "log")})
	if err != nil {
		t.Fatal(err)
	}
	if group, err := syscall.Getpgid(pid); group != pid {
		t.Errorf("process %d is in group %d: %v", pid, group, err)
	}
}
