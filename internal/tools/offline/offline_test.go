package offline

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/google/pprof/profile"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
)

func line(id, parent int, start, end uint64) string {
	parentID := ""
	if parent > 0 {
		parentID = fmt.Sprintf("%016x", parent)
	}
	return fmt.Sprintf(`{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"%032x","spanId":"%016x","parentSpanId":%q,"name":"op%d",`+
		`"startTimeUnixNano":"%d","endTimeUnixNano":"%d","attributes":[{"key":"secret","value":{"intValue":"1"}},{"key":"kept","value":{"intValue":"2"}}]}]}]}]}`+"\n",
		1, id, parentID, id, start, end)
}

func zipped(s string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = w.Write([]byte(s))
	w.Close()
	return b.String()
}

func pprof(sampleType, unit string) string {
	f := &profile.Function{ID: 1, Name: "main"}
	l := &profile.Location{ID: 1, Line: []profile.Line{{Function: f}}}
	p := profile.Profile{SampleType: []*profile.ValueType{{Type: sampleType, Unit: unit}}, Function: []*profile.Function{f},
		Location: []*profile.Location{l}, Sample: []*profile.Sample{{Location: []*profile.Location{l}, Value: []int64{1e7}}}}
	var b bytes.Buffer
	_ = p.WriteUncompressed(&b)
	return b.String()
}

func read(t *testing.T, contents ...string) (*Input, error) {
	var paths []string
	for _, c := range contents {
		paths = append(paths, filepath.Join(t.TempDir(), "shop.data"))
		if err := os.WriteFile(paths[len(paths)-1], []byte(c), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Read(t.Context(), paths, Options{DropKeys: []string{"secret", "span_name"}})
}

// X1021.
func TestADroppedKeyLeavesAProfileFileToo(t *testing.T) {
	p, err := profile.ParseData([]byte(pprof("cpu", "nanoseconds")))
	if err != nil {
		t.Fatal(err)
	}
	p.Sample[0].Label = map[string][]string{"span_name": {"GET /patients/a-person"}}
	var file bytes.Buffer
	_ = p.Write(&file) // a buffer takes all
	in, err := read(t, file.String())
	if err != nil || in.Profiles[0].HasOperations || bytes.Contains(in.Profiles[0].Body, []byte("a-person")) {
		t.Errorf("the profile keeps its operation, or fails with %v", err)
	}
}

func TestFilesOfAnyDateMakeOneModel(t *testing.T) {
	const year = 365 * 24 * 3600e9
	for _, at := range []uint64{0, 20 * year, 200 * year} {
		root, child, cpu := line(1, 0, at, at+5000), line(2, 1, at+1000, at+2000), pprof("cpu", "nanoseconds")
		in, err := read(t, "\ufeff\r\n"+child+child, zipped(root+child), cpu, zipped(cpu))
		if err != nil {
			t.Fatal(err)
		}
		if len(in.Profiles) != 1 || in.Profiles[0].Service != "shop" || in.Profiles[0].End != int64(at+5000) {
			t.Errorf("profiles: %+v", in.Profiles)
		}
		file, duplicates, err := in.Fit(model.Config{}, model.Budget{})
		if err != nil || duplicates != 2 {
			t.Fatalf("%d duplicates (%v)", duplicates, err)
		}
		m, err := model.Open(file)
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		err = regen.Traces(t.Context(), []regen.Source{{Model: m}}, regen.Query{}, func(trace *regen.Trace) error {
			for i, s := range trace.Spans {
				got = append(got, fmt.Sprint(i, s.Op.Name, len(s.Attrs), s.Attrs[0].Key, uint64(s.End)/60e9 == at/60e9))
			}
			return nil
		})
		if want := []string{"0op11kepttrue", "1op21kepttrue"}; err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("at %d: got %q (%v)", at, got, err)
		}
	}
}

func TestBadFilesAreRefusedWithTheCause(t *testing.T) {
	whole := zipped(strings.Repeat(line(1, 0, 1, 2), 50))
	for content, want := range map[string]string{
		"":                            "no spans and no profiles",
		line(1, 0, 1, 2) + "oops\n":   "shop.data: line 2",
		"\x01\x02\x03":                "neither OTLP/JSON nor pprof",
		pprof("inuse_space", "bytes"): "neither CPU nor wall time",
		whole[:len(whole)-10]:         "cut short",
		`{"data":[{"traceID":"1"}]}`:  "shop.data: line 1",
	} {
		if _, err := read(t, content); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v, want %q", content, err, want)
		}
	}
}
