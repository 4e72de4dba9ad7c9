package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// list returns the distinct lines that go list prints for the binary and all that it links.
func list(t *testing.T, format string) []string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", format, ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	return slices.Compact(slices.Sorted(strings.SplitSeq(strings.TrimSpace(string(out)), "\n")))
}

func TestImportsPointOneWay(t *testing.T) {
	// A folder may import those of a lower rank. The edge and the center meet only in link.
	ranks := map[string]int{"base": 1, "span": 2, "model": 3, "node": 4, "link": 5, "edge": 6, "center": 6, "tools": 7}
	folder := func(path string) string {
		rest, ours := strings.CutPrefix(path, "tracefold/internal/")
		if !ours {
			return ""
		}
		name, _, _ := strings.Cut(rest, "/")
		return name
	}
	for _, line := range list(t, `{{.ImportPath}} {{join .Imports " "}}`) {
		paths := strings.Fields(line)
		from := folder(paths[0])
		for _, path := range paths[1:] {
			if to := folder(path); from != "" && to != "" && to != from && (ranks[to] == 0 || ranks[to] >= ranks[from]) {
				t.Errorf("%s imports %s", paths[0], path)
			}
		}
	}
}

func TestNoAGPLCodeIsLinked(t *testing.T) {
	for _, dir := range list(t, `{{with .Module}}{{if not .Main}}{{.Dir}}{{end}}{{end}}`) {
		if dir == "" {
			continue
		}
		files, _ := filepath.Glob(filepath.Join(dir, "[Ll][Ii][Cc][Ee][Nn]*")) // the pattern is valid
		if _, err := os.Stat(filepath.Join(dir, "COPYING")); err == nil {
			files = append(files, filepath.Join(dir, "COPYING"))
		}
		if len(files) == 0 {
			t.Errorf("%s has no licence", dir)
		}
		for _, file := range files {
			if text, err := os.ReadFile(file); err != nil {
				t.Error(err)
			} else if strings.Contains(string(text), "GNU AFFERO GENERAL PUBLIC LICENSE") {
				t.Errorf("%s is the AGPL", file)
			}
		}
	}
}
