package analysis_test

import (
	"net/http"

	"tracefold/internal/center/analysis"
	"tracefold/internal/center/query"
	"tracefold/internal/center/webui"
)

// The tests ask as the pages do. Package webui imports this one, so only an external test file can import it.
func init() {
	analysis.MountPages = func(mux *http.ServeMux, e *query.Engine) {
		webui.Mount(mux, e, nil) // real traces need regions, so test/ui_test.go covers them
	}
}
