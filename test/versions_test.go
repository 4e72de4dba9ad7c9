package test

import (
	"bytes"
	encoding "encoding/binary"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
)

const laterVersion = "unknown format version"

// upgrade rewrites the wrapped value that cut finds in each file that matches pattern, as a later build
// would have written it. The function that it returns requires that the files are still so.
func (s *system) upgrade(pattern string, cut func(file []byte) []byte) (requireKept func()) {
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		s.t.Fatal("no file matches ", pattern)
	}
	files := map[string][]byte{}
	for _, path := range paths {
		file, err := os.ReadFile(path)
		s.must(err)
		files[path] = bytes.ReplaceAll(file, cut(file), testenv.ShiftVersion(cut(file), 100))
		s.must(os.WriteFile(path, files[path], 0o600))
	}
	return func() {
		for path, want := range files {
			if got, err := os.ReadFile(path); !bytes.Equal(got, want) {
				s.t.Errorf("%s was changed: %v", path, err)
			}
		}
	}
}

func header(size int) func([]byte) []byte { return func(file []byte) []byte { return file[:size] } }

func (s *system) requireRefusal(command ...string) {
	if out, err := exec.CommandContext(s.t.Context(), command[0], command[1:]...).CombinedOutput(); err == nil || !bytes.Contains(out, []byte(laterVersion)) {
		s.t.Errorf("%v: %v\n%s", command, err, out)
	}
}

func (s *system) awaitLog(n cluster.Process, text string) {
	eventually(s.t, n.Name+" logs "+text, func() bool {
		log, _ := os.ReadFile(n.Log)
		return bytes.Contains(log, []byte(text))
	})
}

// Records in etcd have their test in package sim.
func TestFilesOfALaterFormatAreRefusedAndKept(t *testing.T) {
	t.Parallel()
	s, p := thaw(t, frozen)
	edge, center := s.edges()[0], s.centers()[0]

	kept := s.upgrade(center.DataDir+"/store/????????????????", header(41))
	s.restart(center)
	resp, err := http.Get(s.center + "/tracefold/v1/operations?" + p.query())
	s.must(err)
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(body), laterVersion) {
		t.Errorf("%s: %s", resp.Status, body)
	}
	s.kill(center)
	kept()

	kept = s.upgrade(edge.DataDir+"/ring/*.requests", func(file []byte) []byte { return file[4:][:int(file[0])+int(file[1])<<8] })
	s.restart(edge)
	s.awaitLog(edge, laterVersion)
	s.kill(edge)
	kept()

	kept = s.upgrade(edge.DataDir+"/segments/*.seg", header(17))
	s.requireRefusal(edge.Command...)
	kept()

	kept = s.upgrade(center.DataDir+"/coord/state", func(file []byte) []byte { return file[:len(file)/2] })
	s.requireRefusal(center.Command...)
	kept()

	file := filepath.Join(t.TempDir(), "later.model")
	model, err := os.ReadFile(frozen + "file.model")
	s.must(err)
	s.must(os.WriteFile(file, model, 0o600))
	s.upgrade(file, header(17))
	s.requireRefusal(binary, "inspect", file)
	s.requireRefusal(binary, "regenerate", file)
}

func TestFramesOfALaterFormatWait(t *testing.T) {
	t.Parallel()
	s, p := thaw(t, frozen)
	edge := s.edges()[0]
	paths, _ := filepath.Glob(edge.DataDir + "/segments/*.seg")
	rewrite := func(by int) {
		for _, path := range paths {
			if file, err := os.ReadFile(path); err == nil { // an empty one may be gone
				shiftFrames(file, by)
				s.must(os.WriteFile(path, file, 0o600))
			}
		}
	}
	rewrite(100)
	s.restart(s.centers()[0], edge)
	s.awaitLog(edge, laterVersion)
	s.awaitApplied(p)
	if marks := s.rows("windows", period{p.To - 1, p.To}, "incomplete"); !strings.Contains(marks, "acknowledged data may be on nodes") {
		t.Errorf("the last window is not marked as waiting: %s", marks)
	}

	// After a day the data counts at its return, so it is looked for in both places.
	s.kill(edge)
	rewrite(-100)
	since := time.Now().Unix()
	s.restart(edge)
	eventually(t, "the profile that waited is counted", func() bool {
		return s.rows("profiles", period{p.To - 1, p.To}, "samples")+s.rows("profiles", period{since, time.Now().Unix() + 1}, "samples") == "profiles 57\n"
	})
}

// shiftFrames changes the version of each frame in a segment's file, and mends its checksums.
func shiftFrames(file []byte, by int) {
	le := encoding.LittleEndian
	for rest := file[17:]; len(rest) > 0; {
		payload := rest[12:][:le.Uint32(rest)]
		mask := le.Uint32(rest[8:]) ^ codec.Checksum(rest[:8])
		payload[0] += byte(by)
		le.PutUint32(rest[4:], codec.Checksum(payload))
		le.PutUint32(rest[8:], codec.Checksum(rest[:8])^mask)
		rest = rest[12+len(payload):]
	}
}
