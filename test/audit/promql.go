package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// graph asks for counts, percentiles and the windows' states in one query, so that they are of one moment.
func (q Question) graph(window time.Duration) url.Values {
	recent := fmt.Sprintf(`{region=%q, service_name=%q}[%dms]`, q.Region, q.Service, window.Milliseconds())
	durations := "sum by (span_name) (increase(traces_span_metrics_duration_milliseconds" + recent + "))"
	var parts []string
	for name, expr := range map[string]string{
		"calls":      "sum by (span_name, status_code) (increase(traces_span_metrics_calls_total" + recent + "))",
		"p50":        "histogram_quantile(0.5, " + durations + ")",
		"p99":        "histogram_quantile(0.99, " + durations + ")",
		"state":      fmt.Sprintf("tracefold_window_state{region=%q} == 1", q.Region),
		"incomplete": fmt.Sprintf("tracefold_window_incomplete{region=%q} == 1", q.Region),
	} {
		parts = append(parts, fmt.Sprintf(`label_replace(%s, "part", %q, "", "")`, expr, name))
	}
	return url.Values{"query": {strings.Join(parts, " or ")}, "step": {fmt.Sprint(window.Seconds())},
		"start": {fmt.Sprint(q.From.Add(window).Unix())}, "end": {fmt.Sprint(q.To.Unix())}}
}

// graphEnds is how a graph says that it leaves out windows that are not whole.
var graphEnds = regexp.MustCompile(`^the graph ends at (\S+Z)`)

// readGraph makes an answer of each step. A window without a state is taken to be pending.
// A graph of several windows that says that it ends early has answers only up to there.
func (q Question) readGraph(window time.Duration, body []byte) ([]Answer, error) {
	var graph struct {
		Warnings, Infos []string
		Data            struct {
			Result []struct {
				Metric map[string]string
				Values [][2]any
			}
		}
	}
	if err := json.Unmarshal(body, &graph); err != nil {
		return nil, err
	}
	to := q.To
	for _, info := range graph.Infos {
		if m := graphEnds.FindStringSubmatch(info); m != nil && q.To.Sub(q.From) > window {
			if err := to.UnmarshalText([]byte(m[1])); err != nil || to.After(q.To) {
				return nil, fmt.Errorf("it says: %s", info)
			}
		}
	}
	var answers []Answer
	for start := q.From; start.Before(to); start = start.Add(window) {
		end := start.Add(window)
		answers = append(answers, Answer{Question: Question{q.View, q.Region, q.Service, start, end}, Gaps: []Run{{Start: start, End: end, State: "pending"}}})
	}
	for _, series := range graph.Data.Result {
		for _, point := range series.Values {
			i := slices.IndexFunc(answers, func(a Answer) bool { return point[0] == float64(a.To.Unix()) })
			value, err := strconv.ParseFloat(fmt.Sprint(point[1]), 64)
			if i < 0 || err != nil || series.Metric["part"] == "calls" && value != math.Round(value) {
				return nil, fmt.Errorf("%v has the point %v", series.Metric, point)
			}
			if (series.Metric["part"] == "incomplete" || series.Metric["state"] == "lost") && len(graph.Warnings) == 0 {
				return nil, fmt.Errorf("%v has the point %v, but nothing warns of it", series.Metric, point)
			}
			answers[i].addPoint(series.Metric, value, graph.Warnings)
		}
	}
	return answers, nil
}

func (a *Answer) addPoint(labels map[string]string, value float64, warnings []string) {
	switch labels["part"] {
	case "state":
		if a.Gaps = nil; labels["state"] != "applied" {
			a.Gaps = []Run{{Start: a.From, End: a.To, State: labels["state"]}}
		}
		return
	case "incomplete":
		a.Incomplete = []Run{{Start: a.From, End: a.To, Reason: strings.Join(warnings, "; ")}}
		return
	}
	i := slices.IndexFunc(a.Rows, func(r Row) bool { return r.Operation == labels["span_name"] })
	if i < 0 {
		i, a.Rows = len(a.Rows), append(a.Rows, Row{Operation: labels["span_name"]})
	}
	switch row := &a.Rows[i]; {
	case labels["part"] == "calls":
		if row.Count += int64(value); labels["status_code"] == "STATUS_CODE_ERROR" {
			row.Errors += int64(value)
		}
	case math.IsNaN(value): // the quantile of an idle operation
	case labels["part"] == "p50":
		row.P50 = time.Duration(value * float64(time.Millisecond))
	default:
		row.P99 = time.Duration(value * float64(time.Millisecond))
	}
}

// finishGraph records how far a graph went, and asks for each window that it left out by itself, which must then be given.
func (a *Audit) finishGraph(ctx context.Context, center string, q Question, asked time.Time, answers []Answer) ([]Answer, error) {
	g := Graph{Question: q, Center: center, Asked: asked, Answered: now(), End: q.From}
	for _, answer := range answers {
		if len(answer.Gaps) == 0 || answer.Gaps[0].State != "pending" {
			g.End = answer.To
		}
	}
	a.update(func(r *Record) { r.Graphs = append(r.Graphs, g) })
	for start := q.From.Add(time.Duration(len(answers)) * a.cfg.Window); start.Before(q.To); start = start.Add(a.cfg.Window) {
		one, err := a.ask(ctx, center, Question{q.View, q.Region, q.Service, start, start.Add(a.cfg.Window)})
		if err != nil {
			return answers, err
		}
		answers = append(answers, one...)
	}
	return answers, nil
}

// checkGraphs wants no graph held back for too long, and none that reaches the present to end before an earlier one did.
func (j *judge) checkGraphs() {
	ends := map[cell][]said[Graph]{}
	for _, g := range j.Graphs {
		if at := g.cell(g.From); g.To.After(g.Asked) {
			ends[at] = append(ends[at], said[Graph]{g.Center, g.Asked, g.Answered, g})
		}
		if g.Asked.Sub(g.End) > longestHold && slices.ContainsFunc(j.Polls, func(p Poll) bool {
			return p.Answered.Before(g.Asked) && !j.restored(p.Asked, g.Answered) && slices.ContainsFunc(p.Windows, func(w Window) bool {
				return w.Region == g.Region && w.State == "applied" && !w.Start.Before(g.End) && w.Start.Before(g.To)
			})
		}) {
			j.fail(NeverLess, "%s: %v, over %v ago, though a later window is applied", g.Center, g, longestHold)
		}
	}
	compare(j, ends, func(old, next Graph) bool { return next.End.Before(old.End) })
}

func (g Graph) String() string {
	return fmt.Sprintf("the graph of %s %s, asked at %s, ends at %s", g.Region, g.Service, clock(g.Asked), clock(g.End))
}
