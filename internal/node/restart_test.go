package node

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStuckNodeSaysWhereAndStartsAgainInPlace(t *testing.T) {
	const stage = "TRACEFOLD_TEST_STAGE"
	switch os.Getenv(stage) {
	case "stuck":
		t.Setenv(stage, "restarted")
		synctest.Test(t, func(t *testing.T) {
			membership, leave := context.WithCancel(t.Context())
			leave()
			restartIfStuck(t.Context(), membership)() // this one stops in time
			time.Sleep(time.Hour)
			fmt.Println("still the first run")
			restartIfStuck(t.Context(), membership)
			time.Sleep(time.Hour)
		})
		return
	case "restarted":
		fmt.Println("restarted as", os.Getpid())
		return
	}
	cmd := exec.Command(os.Args[0], "-test.run", t.Name())
	cmd.Env = append(os.Environ(), stage+"=stuck")
	out, err := cmd.CombinedOutput()
	for _, want := range []string{"still the first run", "goroutine profile", errStuck.Error(), fmt.Sprintln("restarted as", cmd.Process.Pid)} {
		if err != nil || !strings.Contains(string(out), want) {
			t.Fatalf("%v; %q is missing from:\n%s", err, want, out)
		}
	}
}
