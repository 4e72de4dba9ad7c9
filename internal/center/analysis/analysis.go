// Package analysis answers the questions that an operator asks during an incident: what changed and when, which
// attribute values go with the failures, and how a service's spans, call trees and profiles differ from a usual time.
// It also works out the figures behind the web pages' charts and tables. All its data comes from a query.Engine.
//
// A change is found in four steps. history.go reads each service's figures, window by window. runs.go looks in them for
// runs of unusual windows. suspects.go and blame.go look for one attribute value that explains such a run. changes.go
// joins the runs of all measures and regions into changes. deploys.go names a new version that brought one, and
// victims.go puts a callee's change before its callers'.
//
// # Invariants
//
//   - A window that a region has not delivered is unknown, and never counts as a window without traffic. Rates are
//     taken over whole windows only, and each answer names the regions that it lacks (delivery.go).
//   - Two ranges are compared only over the regions that have data in both.
//   - The stable API (stable.go) and the pages share one implementation and the engine's cache, so they always agree.
//   - No answer reads a real trace, so every signed-in role may see every answer.
package analysis

import (
	"net/http"

	"golang.org/x/sync/semaphore"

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
	engine *query.Engine
	// These limit how many of each are made at once.
	overviews, summaries, callTrees, onsets *semaphore.Weighted

	rounds *rounds // of the overviews

	needsModels, needsDetails bool // see ofModels and ofDetails
}

// New returns a server that reads from e.
func New(e *query.Engine) *Server {
	return &Server{
		engine: e, overviews: semaphore.NewWeighted(4), summaries: semaphore.NewWeighted(16),
		callTrees: semaphore.NewWeighted(callTreesAtOnce), onsets: semaphore.NewWeighted(8), rounds: new(rounds),
	}
}

// PageRoutes returns, by name, the routes that the web pages read. They may change in any release.
func (s *Server) PageRoutes() map[string]api.Handler {
	return map[string]api.Handler{
		"status":     s.PageRoute(s.status),
		"windows":    s.PageRoute(s.windows),
		"services":   s.PageRoute(s.services),
		"changes":    s.PageRoute(s.changes),
		"series":     s.PageRoute(s.series),
		"breakdown":  s.PageRoute(s.breakdown),
		"trees":      s.PageRoute(s.trees),
		"attributes": s.PageRoute(s.attributes),
		"profile":    s.PageRoute(s.profile),
		"keys":       s.PageRoute(s.keys),
		"values":     s.PageRoute(s.values),
	}
}

// PageRoute makes a route of h. Package webui says which parameters it takes.
func (s *Server) PageRoute(h handler) api.Handler { return api.JSON(checked(h)).OwnKeys(s.engine) }
