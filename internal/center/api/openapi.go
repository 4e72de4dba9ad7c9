package api

import (
	_ "embed"
	"io"
	"net/http"

	"tracefold/internal/center/query"
)

// Description is the OpenAPI description of every route under /tracefold/v1/, whichever package serves it.
// A test in package center compares it with the routes that exist and with their answers.
//
//go:embed openapi.yaml
var Description string

func serveDescription(w http.ResponseWriter, _ *http.Request, _ query.Filter) error {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = io.WriteString(w, Description) // it fails only if the client has gone
	return nil
}
