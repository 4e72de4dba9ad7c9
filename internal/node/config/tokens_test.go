package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANodeStartsWithAnEmptiedTokenFileIfItAdmitsAnybody(t *testing.T) {
	for settings, starts := range map[string]bool{
		"node.key, serve: true}\ntoken_file: empty": true,
		"node.key}\nmonitor_token_file: empty":      true,
		"node.key}\ntoken_file: empty":              false,
	} {
		dir := t.TempDir()
		for name, text := range map[string]string{"empty": "\n", "node.yaml": strings.Replace(edgeFile, "node.key}", settings, 1)} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := Load(filepath.Join(dir, "node.yaml"), ""); (err == nil) != starts {
			t.Errorf("%q: %v", settings, err)
		}
	}
}
