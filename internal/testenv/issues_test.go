package testenv

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const root = "../.."

var (
	bugID = regexp.MustCompile(`\b[A-Z]\d+\b\+*`)
	// A call that marks a test, up to the end of its ids.
	mark = regexp.MustCompile(`testenv\.Known\w+\([^"]*"[^"]*"`)
	// A row of test/cases/table.txt that is expected to fail, up to its outcome.
	failingCase = regexp.MustCompile(`(?m)^[A-Z].*? \| (fails|may fail): `)
	// The first cell of a table's row.
	firstCell = regexp.MustCompile(`(?m)^\|[^|]*\|`)
)

// A bug is open unless its file in journal/bugs has the status "fixed" or "no bug". An open bug has a row in the README's
// known issues, and a marked test unless its file says "**Tests.** None". No other bug has either.
func TestKnownIssuesAgree(t *testing.T) {
	_, section, _ := strings.Cut(read(t, filepath.Join(root, "README.md")), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	listed, marked := map[string]bool{}, map[string]bool{}
	collect(listed, firstCell, section)
	collect(marked, failingCase, read(t, filepath.Join(root, "test/cases/table.txt")))
	err := filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.Name() == "node_modules" || d.Name() == ".git" || path == filepath.Join(root, "bin"):
			if d.IsDir() {
				return fs.SkipDir
			}
		case strings.HasSuffix(path, "_test.go"):
			collect(marked, mark, read(t, path))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}

	seen, open, tested := map[string]bool{}, map[string]bool{}, map[string]bool{}
	files, err := filepath.Glob(filepath.Join(root, "journal/bugs/*-*.md"))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range files {
		id, _, _ := strings.Cut(filepath.Base(path), "-")
		if seen[id] {
			t.Errorf("%s has two files in journal/bugs", id)
		}
		seen[id] = true
		_, status, ok := strings.Cut(read(t, path), "**Status:** ")
		if !ok {
			t.Errorf("%s has no line that begins with **Status:**", path)
		} else if !strings.HasPrefix(status, "fixed") && !strings.HasPrefix(status, "no bug") {
			open[id] = true
			if !strings.Contains(status, "**Tests.** None") {
				tested[id] = true
			}
		}
	}

	each := func(ids, among map[string]bool, problem string) {
		for id := range ids {
			if !among[id] {
				t.Errorf("%s %s", id, problem)
			}
		}
	}
	each(open, listed, "is open in journal/bugs, but is not in the README's known issues")
	each(listed, open, "is in the README's known issues, but has no open file in journal/bugs")
	each(tested, marked, "is open in journal/bugs, but has no marked test")
	each(marked, tested, "has a marked test, but no open file in journal/bugs that has a test")
}

// collect adds the ids in the parts of text that match.
func collect(ids map[string]bool, parts *regexp.Regexp, text string) {
	for _, part := range parts.FindAllString(text, -1) {
		for _, id := range bugID.FindAllString(part, -1) {
			ids[id] = true
		}
	}
}

func read(t *testing.T, path string) string {
	t.Helper()
	b, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}
