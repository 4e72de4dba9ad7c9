// Package analysis answers the questions that an operator asks during an incident: what changed and when, which
// attribute values go with the failures, and how a service's spans, call trees and profiles differ from a usual time.
// It also works out the figures behind the web pages' charts and tables. All its data comes from a query.Engine.
//
// A change is found in four steps. history.go reads each service's figures, window by window. runs.go looks in them for
// runs of unusual windows. suspects.go and blame.go look for one attribute value that explains such a run. changes.go
// joins the runs of all measures and regions into changes, and victims.go puts a callee's change before its callers'.
//
// # Invariants
//
//   - A window that a region has not delivered is unknown, and never counts as a window without traffic. Rates are
//     taken over whole windows only, and each answer names the regions that it lacks (delivery.go).
//   - Two ranges are compared only over the regions that have data in both.
//   - The stable API and the pages share one implementation and one cache, so they always agree.
//   - No answer reads a real trace, so every signed-in role may see every answer.
//
// Nothing here is stored. The caches are in memory, under keys that change whenever the data behind them does.
package analysis

import (
	"net/http"
	"slices"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
)

// callTreesAtOnce limits how many comparisons of call trees run at once. Each runs two queries, of which one waits for
// the other. So it is half of the fewest queries about one service that the engine ever runs at once.
const callTreesAtOnce = 8

// handler answers one JSON route.
type handler = func(*http.Request, query.Filter) (any, error)

// Server answers the analysis's routes. It is safe for concurrent use.
type Server struct {
	engine       *query.Engine
	periods      *memo[period]               // with 2,100 services, each is about 2 MB
	readings     *memo[[][]entry]            // and each of these 170 kB
	tracks       *memo[map[subject][]*track] // by the version of a region's history; each is about 10 MB
	valueSamples *memo[sample]
	onsets       *memo[[]*change]
	overviews    *memo[any]
	rounds       *rounds // of the overviews
	summaries    *memo[any]
	callTrees    *memo[*trees]

	needsModels, needsDetails bool // see ofModels and ofDetails
}

// New returns a server that reads from e.
func New(e *query.Engine) *Server {
	return &Server{
		engine:       e,
		periods:      newMemo[period](32, 4),
		readings:     newMemo[[][]entry](2560, 4),
		tracks:       newMemo[map[subject][]*track](24, 4),
		valueSamples: newMemo[sample](1<<17, 8),
		onsets:       newMemo[[]*change](1024, 8),
		overviews:    newMemo[any](16, 4),
		rounds:       new(rounds),
		summaries:    newMemo[any](256, 16),
		callTrees:    newMemo[*trees](32, callTreesAtOnce),
	}
}

// Mount adds the analysis's part of the stable API to mux. The file api/openapi.yaml describes it.
func (s *Server) Mount(mux api.Mux) {
	compared := []string{"where", "operation", "role", "base_from", "base_to"}
	taking := func(h handler, more ...string) api.Handler { return checked(h).Only(slices.Concat(compared, more)...) }
	for route, h := range map[string]api.Handler{
		"changes":          taking(s.changes, "since"),
		"causes":           taking(s.attributes),
		"compare/spans":    taking(s.breakdown, "by"),
		"compare/values":   taking(s.compareValues, "key"),
		"compare/trees":    taking(s.trees),
		"compare/profiles": checked(s.profile).Only("base_from", "base_to", "version", "base_version", "operation", "type"),
	} {
		mux.Handle("GET /tracefold/v1/"+route, api.Answering(s.engine, h.OwnKeys(s.engine)))
	}
}

// PageRoutes returns, by name, the routes that the web pages read. They may change in any release.
func (s *Server) PageRoutes() map[string]api.Handler {
	return map[string]api.Handler{
		"status":     checked(s.status),
		"windows":    checked(s.windows),
		"services":   checked(s.shared("services", s.services)),
		"changes":    checked(s.changes),
		"series":     checked(s.series),
		"breakdown":  checked(s.breakdown),
		"trees":      checked(s.trees),
		"attributes": checked(s.attributes),
		"profile":    checked(s.profile),
		"keys":       checked(s.keys),
		"values":     checked(s.values),
	}
}
