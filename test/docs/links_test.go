// Package docs checks the manual: that its links lead somewhere, and that its generated tables match the code.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const root = "../.."

var (
	repository = os.DirFS(root)

	codeBlock = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan  = regexp.MustCompile("`[^`\n]*`")
	link      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInSlug = regexp.MustCompile(`[^\pL\pN _-]`)
	pageName  = regexp.MustCompile(`(?:^|[^\w/]|\./)(docs/[\w/-]+\.md(?:#[\w-]+)?)`)
)

func TestEveryRelativeLinkResolves(t *testing.T) {
	pages := sources(t, ".md")
	if !slices.Contains(pages, "docs/reference/promises.md") {
		t.Fatalf("the manual is not among %q", pages)
	}
	for _, page := range pages {
		prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(read(t, page), ""), "")
		for _, m := range link.FindAllStringSubmatch(prose, -1) {
			switch target := m[1]; {
			case strings.Contains(target, ":"): // a URL
			case target[0] == '#':
				checkTarget(t, page, page+target)
			default:
				checkTarget(t, page, path.Join(path.Dir(page), target))
			}
		}
	}
}

func TestEveryPageThatCodeNamesExists(t *testing.T) {
	for _, file := range sources(t, ".go", ".yaml", ".service", ".ts", ".tsx") {
		for line := range strings.Lines(read(t, file)) {
			if strings.Contains(line, "docs/") {
				for _, m := range pageName.FindAllStringSubmatch(line, -1) {
					checkTarget(t, file, m[1])
				}
			}
		}
	}
}

// checkTarget checks a path from the repository's root, which may end with the anchor that GitHub gives a heading.
func checkTarget(t *testing.T, from, target string) {
	t.Helper()
	file, anchor, _ := strings.Cut(target, "#")
	if _, err := fs.Stat(repository, file); err != nil {
		t.Errorf("%s points to %s, which does not exist", from, file)
		return
	}
	if anchor == "" {
		return
	}
	for _, m := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(read(t, file), ""), -1) {
		if anchor == strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-") {
			return
		}
	}
	t.Errorf("%s points to #%s, and %s has no such heading", from, anchor, file)
}

// sources lists the project's own files with these extensions. The journal is left out, as it describes the past.
func sources(t *testing.T, extensions ...string) []string {
	t.Helper()
	var files []string
	for _, top := range []string{"README.md", "CHANGELOG.md", "bench", "cmd", "deploy", "docs", "internal", "test"} {
		err := fs.WalkDir(repository, top, func(name string, d fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case d.IsDir() && (d.Name() == "node_modules" || d.Name() == "testdata"):
				return fs.SkipDir
			case d.Type().IsRegular() && slices.Contains(extensions, path.Ext(name)):
				files = append(files, name)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return files
}

func read(t *testing.T, name string) string {
	t.Helper()
	b, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}
