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
		KnownBugWithin(t, limit, "first", "second")
		switch end {
		case "fail":
			t.Error("wrong")
		case "skip":
			t.Skip()
		case "panic":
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

func TestAMarkedTestFailsOnlyWhenAsked(t *testing.T) {
	run := func(env ...string) error {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestMarked$")
		cmd.Env = append(os.Environ(), env...)
		return cmd.Run()
	}
	for end, want := range map[string]string{
		"fail": "still shows", "pass": "DID NOT SHOW", "skip": "was not tried", "panic": "ended its test", "hang": "ended its test",
		"freeze": "ended its test",
	} {
		path := filepath.Join(t.TempDir(), "report")
		if err := run("MARKED_TEST_ENDS="+end, strictSwitch+"=", reportSwitch+"="+path); err != nil {
			t.Errorf("%s: %v", end, err)
		}
		if got, err := os.ReadFile(path); !strings.HasPrefix(string(got), "known bug first, second "+want) {
			t.Errorf("%s: the report is %q, %v", end, got, err)
		}
	}
	if run("MARKED_TEST_ENDS=fail", strictSwitch+"=1") == nil {
		t.Error("the switch did not make the test fail")
	}
	if err := run("MARKED_TEST_ENDS=pass", strictSwitch+"=1"); err != nil {
		t.Errorf("with the switch, a test that passes: %v", err)
	}
}
