package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestASettingWorksOrItsErrorNamesIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	with := func(line string) (Node, error) {
		if err := os.WriteFile(path, []byte(edgeFile+line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		return Load(path, "")
	}
	defaults, _ := with("")
	for _, line := range []string{"sample_one_in: 0.01", "stop_delay: 0s", "window: 30", "retain_models: 2d", `sample_one_in: "100"`, "max_error: 0", "recall_bytes: 0"} {
		key, _, _ := strings.Cut(line, ":")
		if n, err := with(line); err == nil && reflect.DeepEqual(n, defaults) {
			t.Errorf("%q is taken, and does nothing", line)
		} else if err != nil && !strings.Contains(err.Error(), key) {
			t.Errorf("the error for %q does not name the key: %v", line, err)
		}
	}
}

func TestAShareIsNoSize(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	for _, line := range []string{"disk_bytes: 0.8", "memory_bytes: .5", "spool_bytes: 0.5", "recall_bytes: 0.1"} {
		if err := os.WriteFile(path, []byte(edgeFile+line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		key, _, _ := strings.Cut(line, ":")
		if _, err := Load(path, ""); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("%q gives %v", line, err)
		}
	}
}

func TestALeadingZeroChangesNoNumber(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	with := func(zero, line string) Node {
		if err := os.WriteFile(path, []byte(edgeFile+strings.Replace(line, " ", " "+zero, 1)+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		n, err := Load(path, "")
		if err != nil {
			t.Error(err)
		}
		return n
	}
	for _, line := range []string{
		"sample_one_in: 100", "sample_one_in: 900", "sample_one_in: 1_000", "max_error: 0.1", "window: 10s", "stop_delay: 10s",
		"disk_bytes: 1000000", "recall_bytes: 10MB",
	} {
		if !reflect.DeepEqual(with("0", line), with("", line)) {
			t.Errorf("%q means something else with a leading zero", line)
		}
	}
}
