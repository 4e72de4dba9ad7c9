// Package export fetches regenerated traces from a center, and writes them out
// or sends them to an OTLP endpoint.
package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"tracefold/internal/center/api"
	"tracefold/internal/node/access"
)

// Stream is an export as OTLP/JSON lines. Reading it fails if it is cut short.
type Stream struct {
	// Warnings describe the windows of the range that are missing or incomplete.
	Warnings []string

	resp *http.Response
}

// Open starts an export from a center, with the parameters of /tracefold/v1/export.
func Open(ctx context.Context, center access.Client, params url.Values) (*Stream, error) {
	//nolint:bodyclose // the Stream does
	resp, err := center.Get(ctx, "/tracefold/v1/export?"+params.Encode(), http.Header{"Te": {"trailers"}})
	if err != nil {
		return nil, err
	}
	return &Stream{resp.Header[api.WarningHeader], resp}, nil
}

func (s *Stream) Read(p []byte) (int, error) {
	n, err := s.resp.Body.Read(p)
	if err == nil {
		return n, nil
	}
	if !errors.Is(err, io.EOF) {
		return n, fmt.Errorf("the export was cut short: %v", err) //nolint:errorlint // it must not pass for the end of a file
	}
	switch result := s.resp.Trailer.Get(api.ResultTrailer); result {
	case api.ResultOK, "": // a proxy may drop trailers, and then the center breaks the connection on an error
		return n, io.EOF
	default:
		return n, fmt.Errorf("the export was cut short: %s", result)
	}
}

// Close ends the export.
func (s *Stream) Close() error { return s.resp.Body.Close() }
