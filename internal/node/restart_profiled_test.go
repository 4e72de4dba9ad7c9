package node

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"strings"
	"testing"
)

func TestANodeStartsAgainWhileItIsBeingProfiled(t *testing.T) {
	const stage = "TRACEFOLD_TEST_STAGE"
	switch os.Getenv(stage) {
	case "profiled":
		t.Setenv(stage, "restarted")
		runtime.KeepAlive(bytes.Repeat([]byte{1}, 256<<20)) // the timer runs while the kernel frees this
		restart(t.Context(), pprof.StartCPUProfile(io.Discard))
	case "restarted":
		fmt.Println("restarted")
		return
	}
	cmd := exec.Command(os.Args[0], "-test.run", t.Name())
	cmd.Env = append(os.Environ(), stage+"=profiled")
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "restarted") {
		t.Fatalf("%v:\n%s", err, out)
	}
}
