package api

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// Spans sums up a set of spans.
type Spans struct {
	Count  uint64 `json:"count"`
	Errors uint64 `json:"errors"`
	P50    int64  `json:"p50_ns"`
	P99    int64  `json:"p99_ns"`
	// If the model gave something up, Error is the bound on the percentiles.
	Coarsened bool    `json:"coarsened,omitempty"`
	Error     float64 `json:"error,omitempty"`
	MayBeLow  bool    `json:"may_be_low,omitempty"`
	// Estimate is there if some spans state a sampling rate. It weights them by that.
	Estimate *Spans `json:"estimate,omitempty"`
}

// Quantiles is those that SpansOf reads.
var Quantiles = []float64{0.5, 0.99}

// SpansOf sums up v.
func SpansOf(v *sums.Value) Spans {
	s := Spans{Count: v.Count, Errors: v.Errors, P50: v.Durations.Quantile(0.5), P99: v.Durations.Quantile(0.99), MayBeLow: v.MayBeLow}
	if v.Coarsened {
		s.Coarsened, s.Error = true, v.Error
	}
	return s
}

// total is a series of one point.
type total struct {
	query.Labels
	Spans
}

// totals answers a query without steps, with estimates where they differ.
func (s server) totals(ctx context.Context, q query.SumsQuery) ([]total, query.Coverage, error) {
	q.Estimated, q.Quantiles = true, Quantiles
	answer, err := s.Sums(ctx, q)
	if err != nil {
		return nil, query.Coverage{}, err
	}
	totals := make([]total, len(answer.Series))
	for i, series := range answer.Series {
		p := &series.Points[0]
		if totals[i] = (total{series.Labels, SpansOf(&p.Value)}); p.Sampled {
			e := p.Estimate()
			totals[i].Estimate = new(SpansOf(e.Rounded()))
		}
	}
	return totals, answer.Coverage, nil
}

// Group is a row's values of the dimensions that were asked for with by.
type Group struct {
	Dimensions map[string]string `json:"dimensions,omitempty"`
	// Unknown means that one which is not listed may have had any value.
	Unknown bool `json:"dimensions_unknown,omitempty"`
}

func groupOf(l query.Labels) Group {
	return Group{maps.Collect(l.Dimensions.All()), l.Unknown}
}

// byParam reads by, which may be repeated or hold a list with commas.
func byParam(r *http.Request, dimensions []string) (keys []string) {
	for key := range strings.SplitSeq(strings.Join(r.Form["by"], ","), ",") {
		if key = query.DimensionKey(key, dimensions); key != "" && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Operation is a row of /operations.
type Operation struct {
	Region    string `json:"region"`
	Service   string `json:"service"`
	Operation string `json:"operation"`
	// These two are there if the rows are by kind.
	Kind   string `json:"kind,omitempty"`
	Nested bool   `json:"nested,omitempty"`
	Group
	Spans
}

// Operations is the answer of /operations.
type Operations struct {
	Operations []Operation `json:"operations"`
	query.Coverage
}

const byRow = query.ByRegion | query.ByService | query.ByName

func (s server) operations(r *http.Request, f query.Filter) (any, error) {
	var dimensions []string
	if r.Form.Has("by") {
		var err error
		if dimensions, err = s.Dimensions(r.Context(), f); err != nil {
			return nil, err
		}
	}
	q := query.SumsQuery{Filter: f, By: byRow, ByDimensions: byParam(r, dimensions), MatchKey: r.Form.Get("operation")}
	q.Named(r.Form.Get("operation"))
	if i := slices.Index(q.ByDimensions, "kind"); i >= 0 {
		if q.By |= query.ByKind | query.ByNested; !slices.Contains(dimensions, "kind") { // an added key of that name splits the rows too
			q.ByDimensions = slices.Delete(q.ByDimensions, i, i+1)
		}
	}
	totals, coverage, err := s.totals(r.Context(), q)
	rows := make([]Operation, len(totals))
	for i, t := range totals {
		rows[i] = Operation{Region: t.Region, Service: t.Service, Operation: t.Name, Nested: t.Nested, Group: groupOf(t.Labels), Spans: t.Spans}
		if q.By&query.ByKind != 0 {
			rows[i].Kind = query.KindNames[int(t.Kind)%len(query.KindNames)]
		}
	}
	return Operations{rows, coverage}, err
}

func (s server) dimensions(r *http.Request, f query.Filter) (any, error) {
	keys, err := s.Dimensions(r.Context(), f)
	return map[string]any{"dimensions": keys}, err
}

// Edge is a row of /edges.
type Edge struct {
	Region string `json:"region"` // the callee's
	Caller string `json:"caller"`
	Callee string `json:"callee"`
	// These say what an end is, unless it is a service: host, database or topic.
	CallerType string `json:"caller_type,omitempty"`
	CalleeType string `json:"callee_type,omitempty"`
	Group
	Spans // the callee's, or if it sends none, the caller's
	// Calls also has those that no span of the callee took, and Failed those that failed on either side.
	Calls         uint64            `json:"calls"`
	Failed        uint64            `json:"failed"`
	CallerRegions map[string]Origin `json:"caller_regions"`
	Exact
	Doubts []Doubt `json:"doubts,omitempty"` // about Calls and Failed, in all regions together

	id edgeRow
}

// Origin is an edge's calls from one region.
type Origin struct {
	Spans
	// Client is the caller's own spans for this callee, whichever region answered them.
	Client *Spans `json:"client,omitempty"`
}

// Edges is the answer of /edges.
type Edges struct {
	Edges []Edge `json:"edges"`
	// WithoutCalls is the rows that have spans at an end, though their calls count for another edge, another region or none.
	WithoutCalls []Edge `json:"edges_without_calls,omitempty"`
	// WithoutExact is the windows for which some rows have no Exact.
	WithoutExact []ledger.Range `json:"without_exact_counts,omitempty"`
	query.Coverage
}

var (
	callerTypes = map[span.Kind]string{sums.FromTopic: "topic", sums.FromUnseen: "unseen"}
	calleeTypes = map[span.Kind]string{sums.ToHost: "host", sums.ToDatabase: "database", sums.ToTopic: "topic"}
)

// EdgesOf returns what answers /edges.
func EdgesOf(e *query.Engine) func(*http.Request, query.Filter) (any, error) {
	return server{Engine: e}.edges
}

// edges lists the calls that a service makes, or with callers=true, those it gets.
func (s server) edges(r *http.Request, f query.Filter) (any, error) {
	callers, callersErr := boolParam(r, "callers")
	peers, peersErr := boolParam(r, "peers")
	if err := cmp.Or(callersErr, peersErr); err != nil {
		return nil, err
	}
	q := query.SumsQuery{Filter: f, Table: sums.Calls, By: byRow | query.ByKind, ByDimensions: byParam(r, nil), Peers: peers, AsPeer: peers && f.Service == ""}
	if callers {
		q.Table = sums.Callers
	}
	byOrigin, sentBy, answeredBy := q, q, q
	byOrigin.ByDimensions = append(slices.Clone(q.ByDimensions), sums.CallerRegion)
	sentBy.ByDimensions, sentBy.Regions, sentBy.CallerSide, answeredBy.CalleeSide = byOrigin.ByDimensions, nil, true, true
	// The exact counts take the longest, so a request that is too large fails at its first read.
	var totals [4][]total
	var coverages [len(totals)]query.Coverage
	for i, part := range [...]query.SumsQuery{exactOf(q), byOrigin, sentBy, answeredBy} {
		if f.Service == "" {
			part.ReadsLeft = len(totals) - i
		}
		var err error
		if totals[i], coverages[i], err = s.totals(r.Context(), part); err != nil {
			return nil, err
		}
	}
	ends, calls, sent, answered := totals[0], totals[1], totals[2], totals[3]
	clients, servers := map[query.Labels]*Spans{}, map[query.Labels]Spans{}
	for i, t := range sent {
		t.Region = ""
		clients[t.Labels] = &sent[i].Spans
	}
	for _, t := range answered {
		servers[t.Labels] = t.Spans
	}
	rows, places := []Edge{}, map[query.Labels]int{}
	for _, t := range calls {
		row := t.Labels
		row.Dimensions, t.Region = "", ""
		for _, key := range q.ByDimensions {
			row.Dimensions = row.Dimensions.With(key, t.Dimensions.Value(key))
		}
		if _, ok := places[row]; !ok {
			places[row], rows = len(rows), append(rows, newEdge(q.Table, row, servers[row]))
		}
		e := &rows[places[row]]
		e.Calls, e.Failed, e.Coarsened = e.Calls+t.Count, e.Failed+t.Errors, e.Coarsened || t.Coarsened
		e.CallerRegions[t.Dimensions.Value(sums.CallerRegion)] = Origin{t.Spans, clients[t.Labels]}
	}
	answer := Edges{Edges: rows, Coverage: coverages[1]}
	err := s.addExact(r.Context(), q, ends, coverages[0], &answer)
	return answer, err
}

func newEdge(table sums.Table, l query.Labels, spans Spans) Edge {
	id := rowOf(table, l)
	return Edge{
		Region: l.Region, Caller: id.Caller, Callee: id.Callee, CallerType: callerTypes[l.Kind], CalleeType: calleeTypes[l.Kind],
		Group: groupOf(l), Spans: spans, CallerRegions: map[string]Origin{}, id: id,
	}
}
