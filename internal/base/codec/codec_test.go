package codec

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Bytes of one format must not pass for another's.
func TestEachFormatHasItsOwnMagic(t *testing.T) {
	files, err := exec.Command("go", "list", "-find", "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`, "../../...").Output()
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

func TestOlderVersionsOpenDownToTheOldest(t *testing.T) {
	reader := Format{Name: "thing", Magic: "TEST", Version: 3, Oldest: 2}
	for version, opens := range map[byte]bool{1: false, 2: true, 3: true, 4: false} {
		b := Format{Magic: "TEST", Version: version}.Wrap(nil, []byte("body"))
		if _, err := reader.Unwrap(b); (err == nil) != opens || err != nil && !errors.Is(err, ErrVersion) || VersionOf(b) != version {
			t.Errorf("version %d: %v", version, err)
		}
	}
}
