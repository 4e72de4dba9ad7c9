package remotewrite

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/node/config"
	"tracefold/internal/span/hist"
)

// operations returns a delivery with one span of each of so many operations.
func operations(s *schema, n int) *delivery {
	d := &delivery{window: ledger.Window{Region: "r1"}, keys: make([]string, len(s.labels))}
	for i := range n {
		series := &query.Series{Labels: query.Labels{Service: "back", Name: fmt.Sprint(i)}, Points: make([]query.Point, 1)}
		series.Points[0].Count, d.series = 1, append(d.series, series)
	}
	return d
}

var byOperation = config.RemoteWrite{Labels: []string{"service_name", "span_name"}, Receiver: config.Receiver{ExternalLabels: map[string]string{"Zone": "a", "m": "b"}}}

func TestSeriesPastTheLimitOverflowByService(t *testing.T) {
	s, all := newSchema(byOperation), totals{}
	all.add(s, operations(s, maxTotals+5))
	if rest := all["true"+separator+"back"+separator]; len(all) != maxTotals+1 || rest == nil || rest.count != 5 {
		t.Errorf("there are %d series, and the overflow is %+v", len(all), rest)
	}
}

func TestLabelsAreSortedAndNoneIsEmpty(t *testing.T) {
	s, all := newSchema(byOperation), totals{}
	d := operations(s, 2)
	all.add(s, d)
	series := slices.Concat(slices.Collect(all.samples(s, d, false)), slices.Collect(s.gauges(d)))
	for _, one := range series {
		if !slices.IsSortedFunc(one.Labels, func(a, b prompb.Label) int { return strings.Compare(a.Name, b.Name) }) ||
			slices.ContainsFunc(one.Labels, func(l prompb.Label) bool { return l.Value == "" }) {
			t.Errorf("%v", one.Labels)
		}
	}
	if len(series) != 2*20+5 {
		t.Errorf("there are %d series", len(series))
	}
}

// BenchmarkSamples makes as many as a window of the reference workload has with the default labels.
func BenchmarkSamples(b *testing.B) {
	s, all := newSchema(byOperation), totals{}
	d := operations(s, 13_000)
	all.add(s, d)
	for b.Loop() {
		for range all.samples(s, d, false) {
			continue
		}
	}
}

// D530
func TestEverNewServicesTakeBoundedRoom(t *testing.T) {
	for _, s := range []*schema{newSchema(byOperation), liveSchema(config.RemoteWrite{})} {
		s.most = 100
		all, d := totals{}, operations(s, 1000)
		for _, series := range d.series {
			series.Service = series.Name
		}
		whole, spans := all.add(s, d), uint64(0)
		for _, one := range all {
			spans += one.count
		}
		if whole || len(all) != 126 || spans != 1000 {
			t.Errorf("%d series have %d spans; whole is %v", len(all), spans, whole)
		}
	}
}

func TestWhatIsOwedIsStoredAndTakenFromLaterSpans(t *testing.T) {
	s, all := newSchema(byOperation), totals{}
	for i, want := range []uint64{1, 2, 2, 2, 2, 3} {
		d := operations(s, 1)
		if d.series[0].Points[0].Durations = []hist.Bucket{{Index: hist.Index(7e6), Count: 1}}; i == 2 {
			d.withdrawn = slices.Repeat(d.series, 3)
		}
		all.add(s, d)
		stored, leftOut, err := decodeTotals(all.encode(ledger.LeftOut{"hash": {5}}))
		if err != nil || len(stored) != 1 || len(leftOut["hash"]) != 1 {
			t.Fatal(stored, leftOut, err)
		}
		all = stored
		for _, one := range all {
			if one.count != want || one.buckets[3] != want || math.Round(one.nanos/7e6) != float64(want) {
				t.Errorf("after %d windows the total is %+v, not %d spans", i+1, one.counts, want)
			}
		}
	}
}
