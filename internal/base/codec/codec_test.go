package codec

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tracefold/internal/base/version"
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

func TestANewVersionIsWrittenOnlyOnceTheGroupHasReachedIt(t *testing.T) {
	defer version.Set(version.Group())
	format := Format{Name: "thing", Magic: "TEST", Version: 3, Oldest: 2, Since: 5}
	version.Set(4)
	begun := format.Now()
	for group, want := range map[version.Number]byte{4: 2, 5: 3, 6: 3} {
		version.Set(group)
		for _, b := range [][]byte{format.Wrap(nil), format.Join(), format.WrapJSON(1), format.At(group).Wrap(nil)} {
			if _, err := format.Unwrap(b); err != nil || VersionOf(b) != want {
				t.Errorf("a group of version %d writes version %d, not %d: %v", group, VersionOf(b), want, err)
			}
		}
		if old, later := VersionOf(begun.Wrap(nil)), VersionOf(format.As(3).Wrap(nil)); old != 2 || later != 3 {
			t.Errorf("versions that were chosen as 2 and 3 are %d and %d in a group of version %d", old, later, group)
		}
	}
}
