package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInitSaysWhenEdgesMustRestartTogether(t *testing.T) {
	for flags, together := range map[string]bool{"--grace 7s": true, "--grace 7s --link 1mbit": true, "--grace 5s --link 1mbit": false} {
		dir := initialised(t, firstHosts+"--grace 5s")
		out, err := os.Create(filepath.Join(t.TempDir(), "out"))
		if err != nil {
			t.Fatal(err)
		}
		stdout := os.Stdout
		os.Stdout = out
		err = runInit(dir, firstHosts+flags)
		os.Stdout = stdout
		_ = out.Close()
		said, _ := os.ReadFile(out.Name())
		if err != nil || strings.Contains(string(said), "edges together") != together || strings.Contains(string(said), "restart them one at a time") == together {
			t.Errorf("%s: got %v, and it said:\n%s", flags, err, said)
		}
	}
}
