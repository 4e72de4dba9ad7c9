package audit

import (
	"bytes"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

func TestWarningsMarkOnlyTheirWindows(t *testing.T) {
	q := Question{searchView, "r1", "shop", second(0), second(180)}
	answers, err := q.read(time.Minute, http.Header{"Tracefold-Warning": {
		"r1 from 2027-01-15T08:02:00Z to 2027-01-15T08:03:00Z is pending",
		"r1 from 2027-01-15T08:01:00Z to 2027-01-15T08:02:00Z is incomplete: the region was down for 6 s",
		"r2 from 2027-01-15T08:00:00Z to 2027-01-15T08:01:00Z is pending",
		"r2 from 2027-01-15T08:00:00Z to 2027-01-15T08:01:00Z is incomplete: the region was down for 6 s",
	}}, []byte(`{"data": []}`))
	if a := answers[0]; err != nil || a.marks(second(0)) || !covers(a.Incomplete, second(60)) || covers(a.Gaps, second(60)) || !covers(a.Gaps, second(120)) {
		t.Errorf("%v, %v, %v", a.Gaps, a.Incomplete, err)
	}
}

func TestGraphsAreReadStrictly(t *testing.T) {
	read := func(series string) ([]Answer, error) {
		return Question{promView, "r1", "shop", second(0), second(120)}.read(time.Minute, nil, []byte(`{"data": {"result": [`+series+`]}}`))
	}
	answers, err := read(`{"metric": {"part": "state", "state": "applied"}, "values": [[1800000060, "1"]]},
		{"metric": {"part": "calls", "span_name": "pay", "status_code": "STATUS_CODE_ERROR"}, "values": [[1800000060, "3"]]},
		{"metric": {"part": "p99", "span_name": "pay"}, "values": [[1800000060, "2.5"]]}`)
	want := []Row{{Operation: "pay", Count: 3, Errors: 3, P99: 2500 * time.Microsecond}}
	if err != nil || !reflect.DeepEqual(answers[0].Rows, want) || answers[0].marks(second(0)) || !covers(answers[1].Gaps, second(60)) {
		t.Errorf("%#v, %v", answers, err)
	}
	for name, series := range map[string]string{
		"an extrapolated count":    `{"metric": {"part": "calls"}, "values": [[1800000060, "2.5"]]}`,
		"a loss without a warning": `{"metric": {"part": "state", "state": "lost"}, "values": [[1800000060, "1"]]}`,
		"a mark without a warning": `{"metric": {"part": "incomplete"}, "values": [[1800000060, "1"]]}`,
	} {
		if _, err := read(series); err == nil {
			t.Errorf("%s passes", name)
		}
	}
}

func TestOnlyAGraphOfSeveralWindowsMayLeaveSomeOut(t *testing.T) {
	body := []byte(`{"infos": ["the graph ends at 2027-01-15T08:01:00Z: later windows are left out"], "data": {"result": []}}`)
	if answers, err := (Question{promView, "r1", "shop", second(0), second(180)}).read(time.Minute, nil, body); err != nil || len(answers) != 1 {
		t.Errorf("three windows: %v, %v", answers, err)
	}
	if answers, err := (Question{promView, "r1", "shop", second(60), second(120)}).read(time.Minute, nil, body); err != nil || len(answers) != 1 || !covers(answers[0].Gaps, second(60)) {
		t.Errorf("one window: %v, %v", answers, err)
	}
}

func TestADigestCoversAllOfASpan(t *testing.T) {
	seen := map[uint64]bool{}
	for i, change := range []func(ptrace.ResourceSpans){
		func(ptrace.ResourceSpans) {},
		func(r ptrace.ResourceSpans) { r.Resource().Attributes().PutBool("tracefold.synthetic", true) },
		func(r ptrace.ResourceSpans) { r.ScopeSpans().At(0).Scope().SetVersion("") },
		func(r ptrace.ResourceSpans) { r.ScopeSpans().At(0).Spans().At(0).Events().At(0).SetTimestamp(0) },
	} {
		traces := ptrace.NewTraces()
		span{Item: &Item{Service: "shop", End: origin}}.appendTo(traces)
		change(traces.ResourceSpans().At(0))
		if seen[digests(traces)[0]] = true; len(seen) != i+1 {
			t.Fatalf("change %d is not noticed", i)
		}
	}
}

func TestInventionsAreFound(t *testing.T) {
	row := func(id, parent byte, environment, status string) regenerated {
		d := dimensions{environment, status}
		return regenerated{Item: Item{Dimensions: d}, id: [8]byte{id}, parent: [8]byte{parent}, pool: d.pool()}
	}
	pooled := func(pool string, coarsened bool) regenerated {
		sp := row(4, 0, "staging", "200")
		sp.pool, sp.coarsened = pool, coarsened
		return sp
	}
	const placeholder = "[tracefold: other string]"
	for want, spans := range map[string][]regenerated{
		"":                              {row(1, 0, "staging", "200"), row(2, 1, "staging", throttled), {id: [8]byte{3}}, pooled(placeholder, true)},
		`has the pool "production-200"`: {pooled("production-200", true)},
		`has the pool "[tracefold`:      {pooled(placeholder, false)},
		"by a span (staging, 429)":      {row(1, 0, "staging", throttled), row(2, 1, "staging", "200")},
		"by a span (production, 200)":   {row(1, 0, "production", "200"), row(2, 1, "staging", "200")},
	} {
		broken, withheld := inventions(spans)
		if got := strings.Join(broken, "; "); !strings.Contains(got, want) || want == "" && (got != "" || withheld != 1) {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func TestOnlyAnAnswerThatSaysSoMayHaveSpansThatWereOnlyCounted(t *testing.T) {
	export := []byte(`{"resourceSpans": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}},
		{"key": "cloud.region", "value": {"stringValue": "r1"}}, {"key": "tracefold.synthetic", "value": {"boolValue": true}}]},
		"scopeSpans": [{"spans": [{"name": "pay", "spanId": "0000000000000001", "endTimeUnixNano": "1800000001000000000", "attributes": [
		{"key": "deployment.environment.name", "value": {"stringValue": "staging"}}, {"key": "http.response.status_code", "value": {"stringValue": "200"}},
		{"key": "tracefold.coarsened", "value": {"boolValue": true}}, {"key": "tracefold.counted_only", "value": {"boolValue": true}}]}]}]}]}`)
	for why, withheld := range map[string]int{
		"the region was overloaded and only counted some traces": 0,
		"r2 was overloaded and only counted some":                1,
		"the region was down for 6 s":                            1,
	} {
		header := http.Header{"Tracefold-Warning": {"r1 from 2027-01-15T08:00:00Z to 2027-01-15T08:01:00Z is incomplete: " + why}}
		answers, err := Question{exportView, "r1", "shop", second(0), second(60)}.read(time.Minute, header, bytes.ReplaceAll(export, []byte("\n"), nil))
		if rows := answers[1]; err != nil || rows.Withheld != withheld || rows.row("pay (staging, 200)").Count != 1 {
			t.Errorf("%s: %#v, %v", why, rows, err)
		}
	}
}
