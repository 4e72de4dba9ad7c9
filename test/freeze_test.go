package test

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

var freeze = flag.String("freeze", "", "freeze this build's data under the name of this release, with -run Frozen")

func freezeDir() string { return "testdata/frozen-" + *freeze + "/" }

// TestFrozenDataIsWritten runs before the other tests of frozen data, which then write their answers.
func TestFrozenDataIsWritten(t *testing.T) {
	if *freeze == "" {
		t.Skip("only with -freeze")
	}
	s, dir := upFrozen(t, 1), freezeDir()
	s.must(os.Mkdir(dir, 0o755)) // never over a release's data
	nodes := append(s.edges(), s.centers()...)
	const step = int64(frozenWindow / time.Second)
	first := time.Now().Truncate(frozenWindow).Add(frozenWindow)
	p := period{first.Unix(), first.Unix() + 3*step}
	until := func(d time.Duration) { trafficFlows(time.Until(first.Add(d))) }

	// The first window is delivered, the second stays in the spool, and the third is not sealed.
	until(time.Second)
	s.underSmallLoad(45*time.Second, func() {
		s.ingestUniform()
		s.ingestProfile(1)
		until(frozenWindow + time.Second)
		s.ingestProfile(2)
		s.awaitApplied(period{p.From, p.From + step})
		until(2*frozenWindow - time.Second)
		s.link("r1", "cut")
		until(2*frozenWindow + time.Second)
		s.ingestProfile(3)
	})
	until(3*frozenWindow - time.Second)
	if s.metric(nodes[0], "tracefold_spool_windows") != 1 {
		t.Fatal("the machine is too busy: want one window in the spool")
	}
	s.kill(nodes...)
	for _, n := range nodes {
		s.must(pack(n.DataDir, dir+n.Role+".tar.zst"))
	}
	text, _ := json.Marshal(p) // two numbers
	s.must(os.WriteFile(dir+"period.json", append(text, '\n'), 0o644))

	// The cluster carries on, and is held against what was sent.
	s.link("r1", "heal")
	s.restart(nodes...)
	result, err := check.Run(t.Context(), check.Config{
		Records: s.records, Center: s.center, Window: frozenWindow, Grace: grace, MaxError: 0.011, MaxAge: time.Hour,
		OtherSenders: true, Export: check.ExportCommand(binary, "", "--center", s.center),
	})
	if s.must(err); !result.Passed {
		t.Fatal(result)
	}
	s.golden(dir+"region.golden", true, func() string { return s.answers(p) })

	traces, cpu := filepath.Join(t.TempDir(), "traces.jsonl"), filepath.Join(t.TempDir(), "batch.pprof")
	s.must(os.WriteFile(traces, s.export(p.From, p.To), 0o644))
	s.must(os.WriteFile(cpu, []byte(fetch(t, s.center+"/tracefold/v1/profile?"+p.query())), 0o644))
	s.run("fit", traces, cpu, "--window", frozenWindow.String(), "--out", dir+"file.model")
}

func (s *system) underSmallLoad(d time.Duration, beside func()) {
	cfg := load.Config{
		Workload: workload.Config{Seed: 7, SpansPerSecond: 15, Regions: 1, Services: workload.SmallServices},
		Regions:  s.regions, Duration: d, NoProfiles: true, Record: s.newRecord(),
	}
	done := make(chan error, 1)
	go func() {
		_, err := load.Run(s.t.Context(), cfg)
		done <- err
	}()
	beside()
	s.must(<-done)
}

// ingestUniform sends traces that are neither sampled nor notable. One of them is inRing.
func (s *system) ingestUniform() {
	var spans []exacttest.Span
	for i := range byte(50) {
		spans = append(spans, exacttest.Span{Trace: span.TraceID{0: 1, 1: i}, ID: 1, Name: "tick", End: time.Now(), Duration: time.Millisecond})
	}
	s.ingest(exacttest.Request("batch", spans...))
}

func (s *system) ingestProfile(n int) {
	folded := fmt.Sprintf("main;parse %d\nmain;parse;alloc 7\nmain;step%d 20\n", 10*n, n)
	url := fmt.Sprintf("http://%s/ingest?name=batch&until=%d", s.edges()[0].HTTP, time.Now().Unix())
	s.accepted(http.Post(url, "text/plain", strings.NewReader(folded)))
}

func pack(dir, file string) error {
	var packed bytes.Buffer
	z, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		return err
	}
	w := tar.NewWriter(z)
	return errors.Join(w.AddFS(os.DirFS(dir)), w.Close(), z.Close(), os.WriteFile(file, packed.Bytes(), 0o644))
}

func unpack(file, dir string) error {
	packed, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	z, err := zstd.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	defer z.Close()
	for r := tar.NewReader(z); ; {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if path := filepath.Join(dir, h.Name); h.Typeflag == tar.TypeDir {
			err = os.MkdirAll(path, 0o700)
		} else if content, readErr := io.ReadAll(r); readErr != nil {
			err = readErr
		} else {
			err = os.WriteFile(path, content, 0o600)
		}
		if err != nil {
			return err
		}
	}
}
