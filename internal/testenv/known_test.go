package testenv

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestMarked is the subject of the test below, which tells it how to end.
func TestMarked(t *testing.T) {
	end := os.Getenv("MARKED_TEST_ENDS")
	if end == "" {
		t.Skip("another test runs this one")
	}
	t.Run("a (sub) test", func(t *testing.T) {
		limit := knownLimit
		if end == "hang" || end == "freeze" {
			limit = time.Second
		}
		if os.Getenv("MARKED_AS_A_RACE") != "" {
			KnownRace(t, "first, second", `wrong by \d`)
		} else {
			KnownBugWithin(t, limit, "first, second", `wrong by \d`)
		}
		switch end {
		case "fail":
			t.Error("wrong by 1")
		case "other":
			t.Error("no room")
		case "exit":
			t.Error("wrong by 1")
			os.Exit(1)
		case "skip":
			t.Skip()
		case "panic":
			t.Error("wrong by 1")
			go panic("elsewhere")
			time.Sleep(time.Hour)
		case "hang":
			time.Sleep(time.Hour)
		case "freeze": // its own limit cannot end it
			t.Log(syscall.Kill(os.Getpid(), syscall.SIGSTOP))
			time.Sleep(time.Hour)
		}
	})
}

func TestOnlyTheExpectedFailurePassesForAKnownBug(t *testing.T) {
	for _, c := range []struct {
		env    string
		passes bool
		says   string
	}{
		{"fail", true, "known bug first, second still shows"},
		{"skip", true, "skipped itself"},
		{"other", false, "is not why its test failed"},
		{"pass", false, "remove its mark"},
		{"exit", false, "did not run to its end"},
		{"panic", false, "crashed or hung"},
		{"hang", false, "crashed or hung"},
		{"freeze", false, "crashed or hung"},
		{"fail MARKED_AS_A_RACE=1", true, "known bug first, second still shows"},
		{"pass MARKED_AS_A_RACE=1", true, "known bug first, second did not show in this run"},
		{"other MARKED_AS_A_RACE=1", false, "is not why its test failed"},
		{"fail " + strictSwitch + "=1", false, "wrong by 1"},
		{"pass " + strictSwitch + "=1", true, "--- PASS: TestMarked/"},
	} {
		path := filepath.Join(t.TempDir(), "report")
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^TestMarked$")
		cmd.Env = append(append(os.Environ(), strictSwitch+"=", reportSwitch+"="+path), strings.Fields("MARKED_TEST_ENDS="+c.env)...)
		if out, err := cmd.CombinedOutput(); (err == nil) != c.passes || !strings.Contains(string(out), c.says) {
			t.Errorf("%s: %v\n%s", c.env, err, out)
		}
		if got, err := os.ReadFile(path); strings.HasPrefix(c.says, "known bug") && !strings.HasPrefix(string(got), c.says) {
			t.Errorf("%s: the report is %q, %v", c.env, got, err)
		}
	}
}
