package model_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/google/pprof/profile"

	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

func TestADroppedLabelTakesTheOperationsOutOfStoredProfiles(t *testing.T) {
	main := &profile.Function{ID: 1, Name: "example.com/shop.main"}
	at := []*profile.Location{{ID: 1, Line: []profile.Line{{Function: main}}}}
	sent := profile.Profile{SampleType: []*profile.ValueType{{Type: "cpu", Unit: "ns"}}, Function: []*profile.Function{main}, Location: at,
		Sample: []*profile.Sample{{Location: at, Value: []int64{3e7}, Label: map[string][]string{"span_name": {"GET /cart"}}}, {Location: at, Value: []int64{1e7}}}}
	var pprof bytes.Buffer
	_ = sent.WriteUncompressed(&pprof) // a buffer takes all
	f := model.NewFitter(model.Config{})
	c, err := stacks.Compact(pprof.Bytes(), stacks.Meta{Labels: map[string]string{"service_name": "cart", "version": "1"}})
	if err != nil || f.AddProfile(c.Body, trafficTo.UnixNano()) != nil {
		t.Fatal(err)
	}
	_, file := finish(t, model.Config{}, model.Budget{}, f.Seal())
	without, err := model.Without(file, []string{"span_name", "version"})
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		file       []byte
		dropped    span.Dropped
		operations int
	}{"as it is": {file, nil, 1}, "hidden": {file, span.Dropped{"span_name": {}}, 0}, "rewritten": {without, nil, 0}} {
		m, err := model.Open(c.file)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		m.Hide(c.dropped, trafficTo)
		operations, merger := 0, stacks.NewMerger()
		err = m.Profiles("", func(service string, _ time.Time, s *stacks.Series) {
			operations += len(s.Operations())
			merger.Add(service, s)
		})
		if got := merger.Functions(); err != nil || operations != c.operations || len(got) != 1 || got[0].Self != 4e7 {
			t.Errorf("%s: it has %d operations and the functions %v: %v", name, operations, got, err)
		}
	}
}
