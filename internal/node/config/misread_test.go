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
	for _, line := range []string{"sample_one_in: 0.01", "stop_delay: 0s", "window: 30", "retain_models: 2d", `sample_one_in: "100"`} {
		key, _, _ := strings.Cut(line, ":")
		if n, err := with(line); err == nil && reflect.DeepEqual(n, defaults) {
			t.Errorf("%q is taken, and does nothing", line)
		} else if err != nil && !strings.Contains(err.Error(), key) {
			t.Errorf("the error for %q does not name the key: %v", line, err)
		}
	}
}
