package formats

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/base/version"
)

var (
	recording = flag.Bool("record", false, "write down the formats of the group version that is not yet released")
	releasing = flag.Bool("release", false, "write down the formats of the newest group version for good")
)

const heading = "# Written by go test ./test/formats. Do not edit it: see docs/internals/formats/README.md.\n"

// book is the directory that has what is known of the formats.
type book string

func (b book) released(n int) string {
	return filepath.Join(string(b), fmt.Sprintf("released-%d.txt", n))
}
func (b book) unreleased() string { return filepath.Join(string(b), "unreleased.txt") }
func (b book) compatible() string { return filepath.Join(string(b), "compatible.txt") }

// read returns no facts for a file that does not exist.
func read(path string) (facts, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return parseFacts(string(text)), err
}

// lastRelease returns the facts of the highest released group version, and that version. It is 0 if there is none.
func (b book) lastRelease() (last facts, n int, _ error) {
	for ; ; n++ {
		next, err := read(b.released(n + 1))
		if next == nil || err != nil {
			return last, n, err
		}
		last = next
	}
}

// check returns what is wrong with a build. If it keeps the rules, record writes it down as not yet released, and release as released.
func (b book) check(build facts, record, release bool) error {
	released, last, err := b.lastRelease()
	compatible, failed := read(b.compatible())
	if err := errors.Join(err, failed); err != nil {
		return err
	}
	if last > 0 {
		if all := breaches(findable(released), build, compatible); len(all) > 0 {
			var text strings.Builder
			for _, breach := range all {
				fmt.Fprintf(&text, "%s\n\n", breach)
			}
			return fmt.Errorf("the formats differ from those of group version %d, which is released:\n\n%s"+
				"docs/internals/group-version.md has the steps. If the last release reads all that this build writes, and agrees with it on every hash,\n"+
				"copy this build's line to test/formats/%s under a comment that says why. A format's own line cannot go there", last, &text, b.compatible())
		}
	}
	newest := build.named(versionsID).number("newest")
	switch {
	case newest == last && (record || release):
		return fmt.Errorf("group version %d is released, so its record stays as it is", last)
	case newest == last:
		return nil
	case release: // the facts that were compatible with the last release are now part of this one
		return errors.Join(os.WriteFile(b.released(newest), []byte(heading+build.String()), 0o644), os.RemoveAll(b.unreleased()), os.RemoveAll(b.compatible()))
	case record:
		return os.WriteFile(b.unreleased(), []byte(heading+build.String()), 0o644)
	}
	unreleased, err := read(b.unreleased())
	if changed := differences(findable(unreleased), build); err == nil && len(changed) > 0 {
		return fmt.Errorf("group version %d is not yet released, and %d things in it have changed, such as this:\n  %s\nTo record that, run: go test ./test/formats -record", newest, len(changed), changed[0].now)
	}
	return err
}

// The model is fitted in floating point, which rounds differently on other processors.
const takesSamples = runtime.GOARCH == "amd64"

// findable leaves out the facts that this machine cannot find.
func findable(all facts) facts {
	return slices.DeleteFunc(all, func(f fact) bool { return f.kind == sample && !takesSamples })
}

func TestNoFormatChangesWithoutANewGroupVersion(t *testing.T) {
	build := append(scan(t), fact{kind: group, name: "versions", items: []string{fmt.Sprint("oldest ", version.Oldest), fmt.Sprint("newest ", version.Newest)}})
	if takesSamples {
		build = append(build, samples(t)...)
	} else if *recording || *releasing {
		t.Fatal("record the formats on amd64")
	}
	// What a fact is in a file is what counts.
	written := parseFacts(build.String())
	for i, f := range written {
		written[i].gated = build.named(f.id()).gated
	}
	if err := book("testdata").check(written, *recording, *releasing); err != nil {
		t.Error(err)
	}
}

func TestOnlyAVersionThatIsNotReleasedCanBeRecorded(t *testing.T) {
	b := book(t.TempDir())
	build := func(newest, format int) facts {
		return parseFacts(fmt.Sprintf("group versions: oldest 1; newest %d\nformat TFAB: version %d; oldest 1; since %[1]d", newest, format))
	}
	for i, step := range []struct {
		build           facts
		record, release bool
		fails           string
	}{
		{build: build(1, 1), fails: "-record"},
		{build: build(1, 1), record: true},
		{build: build(1, 1)},
		{build: build(1, 2), fails: "-record"},
		{build: build(1, 2), release: true},
		{build: build(1, 2), record: true, fails: "is released, so its record stays"},
		{build: build(1, 3), record: true, fails: "needs a new group version"},
		{build: build(1, 3), release: true, fails: "needs a new group version"},
		{build: build(1, 2)},
		{build: build(2, 4), record: true, fails: "Version 3"},
		{build: build(2, 3), fails: "-record"},
		{build: build(2, 3), record: true},
		{build: build(2, 3)},
	} {
		if err := b.check(step.build, step.record, step.release); (err != nil) != (step.fails != "") || !strings.Contains(fmt.Sprint(err), step.fails) {
			t.Fatalf("step %d gives %v, want %q", i, err, step.fails)
		}
	}
}
