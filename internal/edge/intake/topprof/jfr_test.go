package topprof

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/pprof/profile"
	jfrpprof "github.com/grafana/jfr-parser/pprof"

	"tracefold/internal/model/stacks"
	"tracefold/internal/testenv"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// recordings is a folder of real ones, by async-profiler and by the JDK, which comes with Grafana's parser.
var recordings = sync.OnceValue(func() string {
	module := must(exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/grafana/jfr-parser").Output())
	return filepath.Join(strings.TrimSpace(string(module)), "parser", "testdata")
})

func recorded(name string) []byte {
	if name == "" {
		return nil
	}
	return must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(filepath.Join(recordings(), name))))))))
}

// tally counts a column's samples by operation and stack. It keeps only methods' own names, as the two readers spell generated classes differently.
func tally(pprof []byte, typ, unit string) map[string]int64 {
	p, counts := must(profile.ParseData(pprof)), map[string]int64{}
	column := slices.IndexFunc(p.SampleType, func(t *profile.ValueType) bool { return t.Type == typ && t.Unit == unit })
	for _, s := range p.Sample {
		if column < 0 || s.Value[column] == 0 {
			continue
		}
		stack := slices.Clone(s.Label["span_name"])
		for _, l := range s.Location {
			name := l.Line[0].Function.Name
			stack = append(stack, name[strings.LastIndexByte(name, '.')+1:])
		}
		counts[strings.Join(stack, ";")] += s.Value[column]
	}
	return counts
}

func sum(counts map[string]int64) (n int64) {
	for _, count := range counts {
		n += count
	}
	return n
}

func TestRealRecordingsGiveWhatGrafanasParserFinds(t *testing.T) {
	testenv.Long(t)
	labelsOf := map[string]string{"dump1.jfr.gz": "dump1.labels.pb.gz", "dump2.jfr.gz": "dump2.labels.pb.gz", "new_spancontext.jfr.gz": "new_spancontext.labels.gz"}
	paths := must(filepath.Glob(filepath.Join(recordings(), "*.jfr.gz")))
	if len(paths) < 20 {
		t.Fatalf("there are only %d recordings", len(paths))
	}
	for _, path := range paths {
		name := filepath.Base(path)
		data, labels, snapshot := recorded(name), recorded(labelsOf[name]), new(jfrpprof.LabelsSnapshot)
		must(0, snapshot.UnmarshalVT(labels))
		ours, err := JFR(data, labels, 0)
		if name == "nativemem.jfr.gz" || name == "async-profiler.jfr.gz" { // one has no time, and Grafana's parser takes the other's wall samples for CPU
			continue
		} else if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for _, p := range must(jfrpprof.ParseJFR(data, &jfrpprof.ParseInput{SampleRate: 1e9}, snapshot)).Profiles {
			if typ := strings.TrimPrefix(p.Metric, "process_"); typ == stacks.CPU || typ == stacks.Wall {
				got, want := tally(ours, typ, "count"), tally(must(p.Profile.MarshalVT()), typ, "nanoseconds")
				if !maps.Equal(got, want) {
					t.Errorf("%s has %d samples of %s, want %d, or its stacks differ", name, sum(got), typ, sum(want))
				}
			}
		}
	}
}

// The first recording has two samplers, and the counts and periods that the JDK's tool jfr prints. The second is by the JDK.
func TestEachSampleTakesThePeriodOfItsSampler(t *testing.T) {
	for name, want := range map[string][2]time.Duration{
		"async-profiler.jfr.gz":       {110 * 10 * time.Millisecond, 199_551 * 200 * time.Millisecond},
		"event-with-type-zero.jfr.gz": {996 * 20 * time.Millisecond, 0},
	} {
		pprof := must(JFR(recorded(name), nil, time.Second))
		for typ, typeName := range [2]string{stacks.CPU, stacks.Wall} {
			if got := time.Duration(sum(tally(pprof, typeName, "nanoseconds"))); got != want[typ] {
				t.Errorf("%s has %v of %s, want %v", name, got, typeName, want[typ])
			}
		}
	}
}

// takes reads a recording as an edge does.
func takes(data, labels []byte) error {
	pprof, err := JFR(data, labels, 0)
	if err == nil {
		_, err = stacks.Compact(pprof, stacks.Meta{})
	}
	return err
}

func TestADamagedRecordingIsRefusedWithAReason(t *testing.T) {
	good := recorded("new_spancontext.jfr.gz")
	changed := func(at int, to ...byte) []byte { return slices.Replace(bytes.Clone(good), at, at+len(to), to...) }
	c := chunk{failure: new(failure), data: good, at: int(binary.BigEndian.Uint64(good[24:]))}
	for range 5 {
		c.varint()
	}
	for reason, data := range map[string][]byte{
		"cut short":                       good[:len(good)-1],
		`does not start with "FLR"`:       append(bytes.Clone(good), "trailing"...),
		"not of format 2":                 changed(5, 1),
		"while it was being written":      changed(24, 0, 0, 0, 0, 0, 0, 0, 0),
		"an event has an impossible size": changed(chunkHeaderSize, 0xff, 0xff, 0xff, 0xff, 0x0f),
		"a list is longer than its chunk": changed(c.at, 0xff, 0xff, 0xff, 0xff, 0x0f), // four billion strings
	} {
		if err := takes(data, nil); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
	if err := takes(good, []byte{0x0a, 0x7f}); err == nil || !strings.Contains(err.Error(), "labels") {
		t.Errorf("damaged labels give %v", err)
	}
	if err := takes(recorded("nativemem.jfr.gz"), nil); !errors.Is(err, stacks.ErrNotCPU) {
		t.Errorf("a recording of memory gives %v", err)
	}
	random, refused := rand.New(rand.NewPCG(1, 1)), 0
	for range 500 {
		if takes(changed(random.IntN(len(good)-3), 0xff, 0xff, byte(random.Int())), nil) != nil {
			refused++
		}
	}
	if refused == 0 {
		t.Error("no random damage was noticed")
	}
}

func FuzzJFR(f *testing.F) {
	f.Add(recorded("new_spancontext.jfr.gz"), recorded("new_spancontext.labels.gz"))
	f.Add(recorded("wall_tick_sample.jfr.gz"), []byte{})
	f.Fuzz(func(t *testing.T, data, labels []byte) {
		if err := takes(data, labels); err != nil && strings.Contains(err.Error(), "not a valid pprof") {
			t.Errorf("the converter's output is %v", err)
		}
	})
}

// BenchmarkJFR times a recording's way to a record, beside that of the same samples as a pprof.
func BenchmarkJFR(b *testing.B) {
	for _, name := range []string{"cortex-dev-01__kafka-0__cpu__0", "FastSlow_2024_01_16_180855", "async-profiler"} {
		data := recorded(name + ".jfr.gz")
		pprof := must(JFR(data, nil, 0))
		for reader, read := range map[string]func(){
			"jfr":     func() { must(0, takes(data, nil)) },
			"pprof":   func() { must(stacks.Compact(pprof, stacks.Meta{})) },
			"grafana": func() { must(jfrpprof.ParseJFR(data, &jfrpprof.ParseInput{SampleRate: 100}, nil)) },
		} {
			b.Run(name+"/"+reader, func(b *testing.B) {
				for b.Loop() {
					read()
				}
			})
		}
	}
}
