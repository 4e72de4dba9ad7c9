// Package prom answers PromQL from the center's sums, on Prometheus's engine and
// over its HTTP API. docs/reference/promql.md describes the metrics and what they mean.
package prom

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"golang.org/x/sync/semaphore"

	"tracefold/internal/center/query"
	"tracefold/internal/center/recent"
	"tracefold/internal/center/runs"
)

const (
	maxNotes = 40
	// maxRunning is how many queries run at once, and maxGraphs how many of them may be graphs, so that rules have room. More wait.
	maxRunning, maxGraphs = 8, 6
)

// Config is what a Server needs to know of the node.
type Config struct {
	// Examples finds the real spans that are given as exemplars. Without it there are none.
	Examples Examples
	// Window is the step of a subquery that names none. It and Grace say when a window is overdue.
	Window, Grace time.Duration
	// MaxSamples is the most that the engine holds for one query, at 16 bytes each; 5 million.
	MaxSamples int
	// Runs has the earlier runs of rules, and must be shared. Without it, a Server knows only those that it answered.
	Runs *runs.Log
	// Live has the live counts. Without it there are none.
	Live *recent.Store
}

// Server answers queries. It is safe for concurrent use.
type Server struct {
	cfg             Config
	data            *query.Engine
	engine          *promql.Engine
	parser          parser.Parser
	running, graphs *semaphore.Weighted
	light, live     *semaphore.Weighted // see isLight and isLiveRule
	sharesRuns      bool
}

// New returns a server of what data holds.
func New(data *query.Engine, cfg Config) *Server {
	s := &Server{cfg: cfg, data: data, parser: parser.NewParser(parser.Options{}), running: semaphore.NewWeighted(maxRunning), graphs: semaphore.NewWeighted(maxGraphs)}
	s.light, s.live = semaphore.NewWeighted(maxRunning), semaphore.NewWeighted(maxRunning)
	if s.sharesRuns = cfg.Runs != nil; !s.sharesRuns {
		s.cfg.Runs = runs.New(cfg.Window)
	}
	s.engine = promql.NewEngine(promql.EngineOpts{
		Parser: s.parser, MaxSamples: cmp.Or(cfg.MaxSamples, 5_000_000), EnableAtModifier: true, EnableNegativeOffset: true,
		Timeout: day, LookbackDelta: time.Millisecond, // package query limits the time
		NoStepSubqueryIntervalFn: func(int64) int64 { return cfg.Window.Milliseconds() },
	})
	return s
}

// Query is an expression to evaluate at each Step from Start to End, or without a Step, at Start.
type Query struct {
	Text       string
	Start, End time.Time
	Step       time.Duration
	// OutagesAsGaps is for a client that cannot show a warning. See ledger.Region.Outages.
	OutagesAsGaps bool
	// Ruler means that an instant query is a rule's, even if its time is the end of a window.
	Ruler bool
}

// Result is an answer, and what it lacks.
type Result struct {
	Value           parser.Value
	Warnings, Infos []string
}

// errEvaluation is a query that parses but has no value, as when it matches many series to one.
var errEvaluation = errors.New("the query cannot be evaluated")

// Run evaluates a query. Its errors are those of package query.
func (s *Server) Run(ctx context.Context, q Query) (*Result, error) {
	if err := q.check(); err != nil {
		return nil, err
	}
	evaluate := func(ctx context.Context, src *source) (*Result, error) { return s.evaluate(ctx, src, q) }
	switch {
	case q.isLiveRule():
		return read(ctx, s, evaluate, s.live)
	case s.isLight(q):
		return read(ctx, s, evaluate, s.light)
	case q.Step > 0:
		return read(ctx, s, evaluate, s.graphs, s.running)
	}
	return read(ctx, s, evaluate)
}

// isLight reports whether a query is about one service and few windows. Such queries have a queue of their own, so they wait for no others.
func (s *Server) isLight(q Query) bool {
	const few = 360
	expr, err := s.parser.ParseExpr(q.Text)
	if err != nil || q.Step > 0 && q.End.Sub(q.Start) > few*min(s.cfg.Window, 4*q.Step) {
		return false
	}
	light := true
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.SubqueryExpr:
			light = false
		case *parser.MatrixSelector:
			light = light && n.Range <= few*s.cfg.Window
		case *parser.VectorSelector:
			names := func(label string) bool { return matchers(n.LabelMatchers).only(label) != "" }
			light = light && slices.ContainsFunc([]string{collector.service, tempo.service, graph.service, graph.name}, names)
		}
		return nil
	})
	return light
}

// read calls fn with a source, when it is the query's turn in each of some queues, or without any, in the usual one.
func read[T any](ctx context.Context, s *Server, fn func(context.Context, *source) (T, error), queues ...*semaphore.Weighted) (T, error) {
	if queues == nil {
		queues = append(queues, s.running)
	}
	return query.Read(ctx, s.data, func(ctx context.Context, snapshot *query.Snapshot) (T, error) {
		for _, queue := range queues {
			if err := queue.Acquire(ctx, 1); err != nil {
				return *new(T), err
			}
			defer queue.Release(1)
		}
		return fn(ctx, &source{Querier: storage.NoopQuerier(), Snapshot: snapshot, cfg: s.cfg, now: s.data.Now()})
	})
}

// prepare parses a query, and plans its reads in src.
func (s *Server) prepare(ctx context.Context, src *source, q Query) (prepared promql.Query, err error) {
	queryable := storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return src, nil })
	if q.Step == 0 {
		prepared, err = s.engine.NewInstantQuery(ctx, queryable, nil, q.Text, q.Start)
	} else {
		prepared, err = s.engine.NewRangeQuery(ctx, queryable, nil, q.Text, q.Start, q.End, q.Step)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	statement := prepared.Statement().(*parser.EvalStmt)
	// A client's clock may be a little ahead. A matrix shows its times, so it is never moved.
	if q.Step == 0 && statement.Expr.Type() != parser.ValueTypeMatrix && q.Start.Before(src.now.Add(time.Minute)) {
		src.instant, src.ruler = q.Start, q.Ruler
	}
	if err := checkSize(statement, s.cfg.Window); err != nil {
		return nil, err
	}
	src.outagesAsGaps = q.OutagesAsGaps
	src.plan, src.graph = plan{}, q.Step > 0
	earliest, _ := promql.FindMinMaxTime(statement)
	src.earliest = time.UnixMilli(earliest).UTC()
	if err := src.name(ctx, namedLabels(statement.Expr)); err != nil {
		return nil, err
	}
	if err := src.checkGroupings(ctx, statement.Expr); err != nil {
		return nil, err
	}
	src.dropAllNames(statement.Expr)
	src.rewrite(&statement.Expr)
	src.expr = statement.Expr
	if err := src.chargeLabels(make([]promql.Series, strings.Count(q.Text, "vector")+strings.Count(q.Text, "absent"))); err != nil { // each makes one
		return nil, err
	}
	earliest, _ = promql.FindMinMaxTime(statement) // without the ranges of rates
	src.earliest = time.UnixMilli(earliest).UTC()
	for _, sel := range src.selectors {
		if err := cmp.Or(src.checkLabels(ctx, sel), src.findFilled(ctx, sel, statement.End.Add(-min(sel.offset, 0)))); err != nil {
			return nil, err
		}
	}
	return prepared, nil
}

func (s *Server) evaluate(ctx context.Context, src *source, q Query) (*Result, error) {
	prepared, err := s.prepare(ctx, src, q)
	if err != nil {
		return nil, err
	}
	if s.sharesRuns && slices.ContainsFunc(src.selectors, src.mayBeRule) {
		if err := s.cfg.Runs.Await(ctx); err != nil {
			return nil, err
		}
	}
	src.runs = s.cfg.Runs.Of(q.Text, src.now)
	end, err := src.graphEnd(ctx, q)
	if err == nil && end.Before(q.End) {
		if q.End = end; end.Before(q.Start) {
			return &Result{Value: promql.Matrix{}, Infos: tidy(src.infos)}, nil
		}
		prepared, err = s.prepare(ctx, src, q) // since end() has moved
	}
	if err != nil {
		return nil, err
	}
	result := execute(ctx, prepared)
	var tooMany promql.ErrTooManySamples
	switch {
	case src.err != nil:
		return nil, src.err
	case errors.As(result.Err, &tooMany):
		return nil, fmt.Errorf("%w: %w; ask for fewer series or a longer step", query.ErrLimit, result.Err)
	case result.Err != nil:
		return nil, fmt.Errorf("%w: %w", errEvaluation, result.Err)
	}
	if ctx.Err() == nil && slices.ContainsFunc(src.selectors, src.mayBeRule) {
		s.cfg.Runs.Add(q.Text, runs.Run{Asked: src.instant, Moment: src.Moment(src.now)})
	}
	warnings, infos := result.Warnings.AsStrings(q.Text, maxNotes, maxNotes)
	return &Result{result.Value, tidy(append(src.warnings, warnings...)), tidy(append(src.infos, infos...))}, nil
}

func tidy(notes []string) []string {
	slices.Sort(notes)
	if notes = slices.Compact(notes); len(notes) > maxNotes {
		notes = append(notes[:maxNotes], fmt.Sprintf("and %d more", len(notes)-maxNotes))
	}
	return notes
}
