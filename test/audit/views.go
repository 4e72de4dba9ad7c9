package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

const searchRoute = "/api/traces"

func (q Question) request(window time.Duration) (route string, query url.Values) {
	switch q.View {
	case promView:
		return "/api/v1/query_range", q.graph(window)
	case searchView:
		return searchRoute, url.Values{"service": {q.Service}, "limit": {"5"},
			"start": {fmt.Sprint(q.From.UnixMicro())}, "end": {fmt.Sprint(q.To.UnixMicro() - 1)},
			"tags": {fmt.Sprintf(`{"tracefold.synthetic": "true", "tracefold.region": %q}`, q.Region)}}
	}
	query = url.Values{"region": {q.Region}, "service": {q.Service}, "from": {q.From.Format(time.RFC3339)}, "to": {q.To.Format(time.RFC3339)}}
	switch q.View {
	case edgesView:
		query.Set("callers", "true")
	case rowsView:
		query.Set("by", environmentKey+","+statusKey)
		return routes + operationsView, query
	}
	return routes + q.View, query
}

func (q Question) read(window time.Duration, header http.Header, body []byte) ([]Answer, error) {
	if q.View == promView {
		return q.readGraph(window, body)
	}
	a := Answer{Question: q}
	var err error
	switch q.View {
	case profileView:
		err = a.readProfile(body)
	case exportView:
		a.readWarnings(header.Values("Tracefold-Warning"))
		return a.readExport(body)
	case rowsView:
		err = a.readRows(body)
		return []Answer{a}, err
	case searchView:
		err = a.readSearch(body)
	default:
		err = a.readTable(body)
		return []Answer{a}, err
	}
	a.readWarnings(header.Values("Tracefold-Warning"))
	return []Answer{a}, err
}

var warning = regexp.MustCompile(`^(\S+) from (\S+Z) to (\S+Z)\W*(?:is (pending|lost|expired))?`)

// namesGap reports whether an answer says that a window is pending, lost or expired. Only then may an empty search be a 404.
func namesGap(header http.Header) bool {
	var a Answer
	a.readWarnings(header.Values("Tracefold-Warning"))
	return len(a.Gaps) > 0
}

// readWarnings takes a warning that names no windows to be about all of them. An answer about one region's traces also
// warns of other regions' windows, which may hold more of those traces. That says nothing of its own.
func (a *Answer) readWarnings(texts []string) {
	for _, text := range texts {
		run := Run{Start: a.From, End: a.To, Reason: text}
		if m := warning.FindStringSubmatch(text); m != nil {
			if a.Region != "" && m[1] != a.Region {
				continue
			}
			run.Start, _ = time.Parse(time.RFC3339, m[2]) // a zero time covers too little, which the judge finds
			run.End, _ = time.Parse(time.RFC3339, m[3])
			run.State = m[4]
		}
		if run.State != "" {
			a.Gaps = append(a.Gaps, run)
		} else {
			a.Incomplete = append(a.Incomplete, run)
		}
	}
}

// readTable reads operations, edges or profiles.
func (a *Answer) readTable(body []byte) error {
	table := struct {
		*Answer
		Edges []struct {
			Caller, Callee string
			CallerType     string `json:"caller_type"`
			Count, Errors  int64
		}
		Profiles []struct{ Profiles, Samples, Nanos int64 }
	}{Answer: a}
	err := json.Unmarshal(body, &table)
	for _, e := range table.Edges {
		switch {
		case e.Callee != a.Service:
		case e.CallerType != "":
			a.Unseen.Count, a.Unseen.Errors = a.Unseen.Count+e.Count, a.Unseen.Errors+e.Errors
		default:
			a.Rows = append(a.Rows, Row{Operation: e.Caller, Count: e.Count, Errors: e.Errors})
		}
	}
	for _, p := range table.Profiles {
		a.Rows = append(a.Rows, Row{Operation: samples, Count: p.Samples},
			Row{Operation: profileNanos, Count: p.Nanos}, Row{Operation: profileCount, Count: p.Profiles})
	}
	return err
}

func (a *Answer) readProfile(body []byte) error {
	p, err := profile.ParseData(body)
	if err != nil || len(p.Sample) == 0 {
		return err
	}
	for unit, name := range map[string]string{"count": samples, "nanoseconds": profileNanos} {
		column := slices.IndexFunc(p.SampleType, func(t *profile.ValueType) bool { return t.Unit == unit })
		if column < 0 {
			return fmt.Errorf("the profile has no %s", unit)
		}
		row := Row{Operation: name}
		for _, s := range p.Sample {
			row.Count += s.Value[column]
		}
		a.Rows = append(a.Rows, row)
	}
	return nil
}

// readSearch counts the service's spans in the traces that Jaeger's API found.
func (a *Answer) readSearch(body []byte) error {
	type tag struct {
		Key   string
		Value any
	}
	var found struct {
		Data []struct {
			Spans []struct {
				OperationName, ProcessID string
				Tags                     []tag
			}
			Processes map[string]struct{ ServiceName string }
		}
	}
	err := json.Unmarshal(body, &found)
	byName := map[string][]*Item{}
	for _, trace := range found.Data {
		for _, sp := range trace.Spans {
			if trace.Processes[sp.ProcessID].ServiceName == a.Service {
				item := &Item{Count: 1, Failed: slices.Contains(sp.Tags, tag{"error", true})}
				byName[sp.OperationName] = append(byName[sp.OperationName], item)
			}
		}
	}
	a.Rows = measureEach(byName)
	return err
}

// readExport measures the regenerated spans of the service that was asked for, by operation and by row.
func (a Answer) readExport(body []byte) ([]Answer, error) {
	spans, err := a.exported(body)
	byName, byRow := map[string][]*Item{}, map[string][]*Item{}
	for _, sp := range spans {
		if row := sp.Dimensions.row(sp.Operation); sp.Service == a.Service {
			byName[sp.Operation], byRow[row] = append(byName[sp.Operation], &sp.Item), append(byRow[row], &sp.Item)
		}
	}
	rows := a
	a.Rows = measureEach(byName)
	rows.View, rows.Rows = exportRowsView, measureEach(byRow)
	if slices.ContainsFunc(a.Incomplete, func(r Run) bool { return strings.Contains(r.Reason, "only counted some traces") }) {
		spans = slices.DeleteFunc(spans, func(sp regenerated) bool { return sp.countedOnly && sp.pool == "" })
	}
	rows.Invented, rows.Withheld = inventions(spans)
	return []Answer{a, rows}, err
}

func (q Question) exported(body []byte) (spans []regenerated, _ error) {
	for line := range bytes.Lines(body) {
		traces, err := (&ptrace.JSONUnmarshaler{}).UnmarshalTraces(line)
		if err != nil {
			return nil, err
		}
		for _, resource := range traces.ResourceSpans().All() {
			attrs := resource.Resource().Attributes()
			if raw := attrs.AsRaw(); raw["tracefold.synthetic"] != true || raw["cloud.region"] != q.Region {
				return nil, fmt.Errorf("a regenerated resource is marked %v", raw)
			}
			for _, scope := range resource.ScopeSpans().All() {
				for _, sp := range scope.Spans().All() {
					start, end := sp.StartTimestamp().AsTime(), sp.EndTimestamp().AsTime()
					if end.Before(q.From) || !end.Before(q.To) {
						return nil, fmt.Errorf("a regenerated span ends outside the range, at %v", end)
					}
					item := Item{Service: text(attrs, "service.name"), Operation: sp.Name(), Count: 1, Duration: end.Sub(start),
						Failed: sp.Status().Code() == ptrace.StatusCodeError, Dimensions: dimensions{text(attrs, environmentKey), text(sp.Attributes(), statusKey)}}
					pool, coarsened := text(sp.Attributes(), poolKey), text(sp.Attributes(), "tracefold.coarsened") == "true"
					countedOnly := text(sp.Attributes(), "tracefold.counted_only") == "true"
					if coarsened && item.Dimensions.Environment == "" { // a row alone does not say whether a value was the resource's
						item.Dimensions.Environment = text(sp.Attributes(), environmentKey)
					}
					spans = append(spans, regenerated{item, sp.TraceID(), sp.SpanID(), sp.ParentSpanID(), pool, coarsened, countedOnly})
				}
			}
		}
	}
	return spans, nil
}

func measureEach(byName map[string][]*Item) (rows []Row) {
	for name, items := range byName {
		rows = append(rows, measure(name, items))
	}
	return rows
}
