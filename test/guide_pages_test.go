package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

const guideDir = "../docs/guide"

// codeBlock is a fenced block of the guide. The words after its opening fence are its kind:
//
//	sh               is run, and must succeed
//	sh background    is started, and left running
//	sh download      needs a package registry, so it is run before the test leaves the network
//	sh untested      needs a program that CI cannot have; the text before it must say so
//	text             is what the block before it prints, among other lines; … stands for anything
//	text varies      is the same, but only the first word of each line counts
//	promql, traceql  is asked of the demo, and must find something
//	go, js, python   is quoted from a program in examples/
//
// A command that is followed by its output is repeated until it prints that, so it must be safe to repeat.
type codeBlock struct {
	page, heading string
	line          int
	kind, text    string
	before        string         // the prose since the last block
	prints        *regexp.Regexp // or nil
}

func (b codeBlock) String() string { return fmt.Sprintf("%s:%d (%s)", b.page, b.line, b.heading) }

// in reports whether the block is in a part of the guide, which is a page or PAGE#HEADING.
func (b codeBlock) in(part string) bool { return part == b.page || part == b.page+"#"+b.heading }

func readText(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func guidePages(t *testing.T) []string {
	pages, err := filepath.Glob(guideDir + "/*.md")
	if err != nil || len(pages) == 0 {
		t.Fatal("the guide has no pages: ", err)
	}
	return pages
}

func guideBlocks(t *testing.T) (blocks []codeBlock) {
	headings := regexp.MustCompile(`(?m)^#+ (.*)$`)
	for _, path := range guidePages(t) {
		b := codeBlock{page: filepath.Base(path), line: 1}
		for i, piece := range strings.Split(readText(t, path), "```") {
			if i%2 == 0 {
				b.before = piece
				for _, m := range headings.FindAllStringSubmatch(piece, -1) {
					b.heading = m[1]
				}
			} else if b.kind, b.text, _ = strings.Cut(piece, "\n"); b.kind != "text" && b.kind != "text varies" {
				blocks = append(blocks, b)
			} else if n := len(blocks) - 1; n >= 0 && blocks[n].in(b.page+"#"+b.heading) && blocks[n].prints == nil && blocks[n].isCommand() {
				blocks[n].prints = b.pattern()
			} else {
				t.Fatalf("%v is the output of no command", b)
			}
			b.line += strings.Count(piece, "\n")
		}
	}
	return blocks
}

func (b codeBlock) isCommand() bool { return b.kind == "sh" || b.kind == "sh background" }

// pattern matches any output that has the block's lines, whole and in order.
func (b codeBlock) pattern() *regexp.Regexp {
	var lines []string
	for line := range strings.Lines(b.text) {
		if b.kind == "text varies" {
			line = "…" + strings.Fields(line)[0] + " …\n"
		}
		lines = append(lines, "^"+strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*"))
	}
	return regexp.MustCompile("(?m)" + strings.Join(lines, `(?s:.*)`))
}

func TestEveryBlockOfTheGuideIsRunOrChecked(t *testing.T) {
	examples := map[string]string{"go": "go/main.go", "js": "node/shop.js", "python": "python/shop.py"}
	followed := slices.Concat(guideToTheDemo, guideToHosts, guideToKubernetes, guideToAlerting)
	for _, b := range guideBlocks(t) {
		switch b.kind {
		case "sh", "sh background", "sh download", "promql", "traceql":
			if !slices.ContainsFunc(followed, b.in) {
				t.Errorf("no test runs %v", b)
			}
		case "sh untested":
			output(t, exec.Command("bash", "-n", "-c", b.text))
			if !regexp.MustCompile(`^docker |^pip |-javaagent:| port-forward `).MatchString(b.text) {
				t.Errorf("%v needs nothing that CI lacks, so a test must run it", b)
			}
			if !strings.Contains(b.before, "The tests do not run this command") {
				t.Errorf("the text before %v does not say that it is not run", b)
			}
		case "go", "js", "python":
			program := strings.ReplaceAll(readText(t, "../examples/"+examples[b.kind]), "\n\t", "\n")
			if !strings.Contains(program, b.text) {
				t.Errorf("%v is not in examples/%s", b, examples[b.kind])
			}
		default:
			t.Errorf("%v is of the kind %q, which is neither run nor checked", b, b.kind)
		}
	}
}

// Some commands, such as those that give up data, are only named in a sentence.
func TestTheCommandsThatTheGuideNamesExist(t *testing.T) {
	named := regexp.MustCompile("`tracefold ([^`\n]+)`")
	for _, path := range guidePages(t) {
		for _, m := range named.FindAllStringSubmatch(readText(t, path), -1) {
			output(t, exec.Command(binary, append(strings.Fields(m[1]), "--help")...))
		}
	}
}

func TestEachAlertLinksToItsRunbookInTheGuide(t *testing.T) {
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert       string
				Annotations map[string]string
			}
		}
	}
	if err := yaml.Unmarshal([]byte(readText(t, "../deploy/alerts.yaml")), &file); err != nil {
		t.Fatal(err)
	}
	runbooks, alerts := readText(t, guideDir+"/runbooks.md"), 0
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			alerts++
			if got, want := rule.Annotations["runbook_url"], "docs/guide/runbooks.md#"+strings.ToLower(rule.Alert); got != want {
				t.Errorf("%s links to %q, want %q", rule.Alert, got, want)
			}
			if !strings.Contains(runbooks, "\n### "+rule.Alert+"\n") {
				t.Errorf("%s has no runbook", rule.Alert)
			}
		}
	}
	if n := strings.Count(runbooks, "\n### "); n != alerts {
		t.Errorf("there are %d runbooks for %d alerts", n, alerts)
	}
}
