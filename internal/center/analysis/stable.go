package analysis

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// Mount adds the analysis's part of the stable API to mux. The file api/openapi.yaml describes it.
func (s *Server) Mount(mux *http.ServeMux) {
	compared := func(h handler, more ...string) api.Handler {
		return api.JSON(checked(h)).OwnKeys(s.engine).Only(append(more, "where", "operation", "role", "base_from", "base_to")...)
	}
	for route, h := range map[string]api.Handler{
		"changes":          compared(s.stableChanges, "since"),
		"causes":           compared(s.attributes),
		"compare/spans":    compared(s.compareSpans, "by"),
		"compare/values":   compared(s.compareValues, "key"),
		"compare/trees":    compared(s.stableTrees),
		"compare/profiles": api.JSON(checked(s.profile)).Only("base_from", "base_to", "version", "base_version", "operation", "type"),
	} {
		mux.Handle("GET /tracefold/v1/"+route, api.Answering(s.engine, h))
	}
}

// A page may send a route a parameter that has no effect there, and says so itself. A script would take
// the answer for a filtered one, so the handlers below refuse such a request before they answer as the pages' do.

func (s *Server) stableChanges(r *http.Request, f query.Filter) (any, error) {
	for _, name := range []string{"operation", "role", "base_from", "since"} {
		if err := api.CheckParameters(r.Form, []api.Rule{{Name: name, Needs: "service"}}); err != nil {
			return nil, err
		}
	}
	return s.changes(r, f)
}

func (s *Server) compareSpans(r *http.Request, f query.Filter) (any, error) {
	by, err := query.OneValue(r.Form, "by")
	if err != nil {
		return nil, err
	}
	narrowed := r.Form.Get("operation") != "" || r.Form.Get("role") != ""
	for key := range f.Dimensions {
		narrowed = narrowed || !slices.Contains(sums.EndDimensions, key)
	}
	if narrowed && (by == "caller" || by == "callee") {
		return nil, fmt.Errorf("%w: calls are counted for a whole service, so only a namespace or an environment can narrow them", query.ErrInvalid)
	}
	return s.breakdown(r, f)
}

// compareValues answers with the table of values, and leaves out its chart.
func (s *Server) compareValues(r *http.Request, f query.Filter) (any, error) {
	if strings.TrimSpace(r.Form.Get("key")) == "" {
		return nil, fmt.Errorf("%w: name an attribute with key", query.ErrInvalid)
	}
	answer, err := s.values(r, f)
	if err != nil {
		return nil, err
	}
	return answer.(byValue).valueTable, nil
}

func (s *Server) stableTrees(r *http.Request, f query.Filter) (any, error) {
	if err := api.CheckParameters(r.Form, []api.Rule{{Name: "role", Values: []string{servedSpans, allSpans}}}); err != nil {
		return nil, err
	}
	return s.trees(r, f)
}
