package test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/google/pprof/profile"
	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"
	"github.com/grafana/pyroscope/api/gen/proto/go/querier/v1/querierv1connect"
	"go.yaml.in/yaml/v3"

	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/span/search/searchtest"
)

// checkTraceQL asks drawn queries in TraceQL, and compares each answer with a scan of what was sent.
func (s *system) checkTraceQL(sent *searchtest.Sent) {
	rng, some := rand.New(rand.NewPCG(3, 6)), 0
	sent.AllOperators = true
	for asked := 0; asked < 100; {
		c := sent.Draw(rng)
		q, ok := c.TraceQL()
		if !ok || !c.From.IsZero() {
			continue
		}
		if ids := tempotest.Get[tempotest.Search](tempotest.Client{T: s.t, URL: s.center}, "search", "q", q, "limit", 1000).IDs(); !slices.Equal(ids, c.Want) {
			s.t.Fatalf("%s finds %d traces, want %d", q, len(ids), len(c.Want))
		}
		if asked++; len(c.Want) > 0 && len(c.Want) < 300 {
			some++
		}
	}
	if some < 20 {
		s.t.Errorf("only %d queries in TraceQL told the traces apart", some)
	}
}

// profileCheckout sends 3 s of CPU time in the function price, of which 2 s are in the span pay.
func (s *system) profileCheckout() {
	price := &profile.Function{ID: 1, Name: "price"}
	stack := []*profile.Location{{ID: 1, Line: []profile.Line{{Function: price}}}}
	var body bytes.Buffer
	s.must((&profile.Profile{
		SampleType: []*profile.ValueType{{Type: "samples", Unit: "count"}, {Type: "cpu", Unit: "nanoseconds"}}, Function: []*profile.Function{price}, Location: stack,
		Sample: []*profile.Sample{{Location: stack, Value: []int64{100, 1e9}}, {Location: stack, Value: []int64{200, 2e9}, Label: map[string][]string{"span_name": {"pay"}}}},
	}).Write(&body))
	answer, err := http.Post(fmt.Sprintf("http://%s/ingest?name=checkout&format=pprof&until=%d", s.regions[0].Nodes[0].HTTP, time.Now().Unix()), "", &body)
	s.must(err)
	answer.Body.Close()
}

type dataSource struct {
	UID, Type, URL string
	JSONData       struct {
		Exemplars []struct {
			Name string
			UID  string `yaml:"datasourceUid"`
		} `yaml:"exemplarTraceIdDestinations"`
	} `yaml:"jsonData"`
}

// It goes the ways that a user of Grafana would, by the addresses and links in the file that provisions the data sources.
func TestGrafanasThreeDataSourcesAnswer(t *testing.T) {
	s, began := upSearched(t), time.Now()
	file, err := os.ReadFile("../deploy/grafana-datasources.yaml")
	s.must(err)
	var provisioned struct{ DataSources []dataSource }
	s.must(yaml.Unmarshal([]byte(os.Expand(string(file), func(name string) string { return map[string]string{"TRACEFOLD_URL": s.center}[name] })), &provisioned))
	sources := map[string]dataSource{}
	for _, source := range provisioned.DataSources {
		sources[source.Type], sources[source.UID] = source, source
	}
	link := sources["prometheus"].JSONData.Exemplars[0]
	address, isTempo := strings.CutSuffix(sources[link.UID].URL, "/tempo")
	if !isTempo || sources["prometheus"].URL != s.center {
		t.Fatalf("the data sources are %+v", provisioned)
	}

	orders := s.sellWithGo(s.tap(1, new(searchtest.Sent)), 100)
	s.profileCheckout()

	tempo, from, to := tempotest.Client{T: t, URL: address}, began.Add(-time.Hour), began.Add(time.Hour)
	if ids := tempotest.Get[tempotest.Search](tempo, "search", "q", `{ span.order.id = "ORD-41" }`, "start", from.Unix(), "end", to.Unix()).IDs(); !slices.Equal(ids, orders[41:42]) {
		t.Errorf("the search for an order finds %v", ids)
	}
	await(t, "TraceQL to count the failed payments", func() bool {
		counted := tempotest.Get[tempotest.Instant](tempo, "metrics/query", "q", `{ name = "pay" && status = error } | count_over_time()`, "start", from.Unix(), "end", to.Unix())
		return len(counted.Series) == 1 && counted.Series[0].Value == 10
	})
	var exemplars struct {
		Data []struct {
			Exemplars []struct{ Labels map[string]string }
		}
	}
	await(t, "an exemplar", func() bool {
		graph := `histogram_quantile(0.99, sum by (le) (rate(traces_spanmetrics_latency_bucket{service="checkout", span_name="pay"}[1m])))`
		s.get(fmt.Sprintf("/api/v1/query_exemplars?start=%d&end=%d&query=%s", from.Unix(), to.Unix(), url.QueryEscape(graph)), &exemplars)
		return len(exemplars.Data) > 0
	})
	id := exemplars.Data[0].Exemplars[0].Labels[link.Name]
	if td, _ := tempo.Trace(id); !slices.Contains(orders, id) || td.SpanCount() != 2 {
		t.Errorf("the exemplar leads to the trace %s, of %d spans", id, td.SpanCount())
	}
	const cpuProfiles = "process_cpu:cpu:nanoseconds:cpu:nanoseconds"
	profiles := querierv1connect.NewQuerierServiceClient(http.DefaultClient, sources["grafana-pyroscope-datasource"].URL)
	await(t, "the flame graph", func() bool {
		answer, err := profiles.SelectMergeStacktraces(t.Context(), connect.NewRequest(&querierv1.SelectMergeStacktracesRequest{
			ProfileTypeID: cpuProfiles, LabelSelector: `{service_name="checkout"}`, Start: from.UnixMilli(), End: to.UnixMilli(),
		}))
		return err == nil && answer.Msg.GetFlamegraph().GetTotal() == 3e9 && slices.Contains(answer.Msg.GetFlamegraph().GetNames(), "price")
	})
	for selector, want := range map[string]string{`{service_name="checkout"}`: "pay2e+09 1e+09 ", `{span_name="pay"}`: "pay2e+09 "} {
		await(t, selector+" by the span's name", func() bool {
			answer, err := profiles.SelectSeries(t.Context(), connect.NewRequest(&querierv1.SelectSeriesRequest{
				ProfileTypeID: cpuProfiles, LabelSelector: selector, Start: from.UnixMilli(), End: to.UnixMilli(), Step: 60, GroupBy: []string{"span_name"},
			}))
			s.must(err)
			got := ""
			for _, series := range answer.Msg.GetSeries() {
				for _, label := range series.GetLabels() {
					got += label.GetValue()
				}
				got += fmt.Sprint(series.GetPoints()[0].GetValue(), " ")
			}
			return got == want
		})
	}
}
