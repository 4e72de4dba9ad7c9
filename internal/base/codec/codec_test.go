package codec

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Bytes of one format must not pass for another's.
func TestEachFormatHasItsOwnMagic(t *testing.T) {
	files, err := exec.Command("go", "list", "-find", "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`, "tracefold/internal/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	declaration := regexp.MustCompile(`Magic: +"([^"]*)"`)
	declared := map[string]string{}
	for file := range strings.Lines(string(files)) {
		file = filepath.Clean(strings.TrimSpace(file))
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			magic := string(match[1])
			if len(magic) != 4 || declared[magic] != "" {
				t.Errorf("%s: %q is not 4 bytes, or is in %q too", file, magic, declared[magic])
			}
			declared[magic] = file
		}
	}
	if len(declared) == 0 {
		t.Error("no format was found")
	}
}
