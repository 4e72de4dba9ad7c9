// Package export fetches regenerated traces from a center, and writes them out
// or sends them to an OTLP endpoint.
package export

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"tracefold/internal/api"
)

// Source is a center.
type Source struct {
	URL    string
	Client *http.Client
	Token  string
}

// Stream is an export as OTLP/JSON lines. Reading it fails if it is cut short.
type Stream struct {
	// Warnings describe the windows of the range that are missing or incomplete.
	Warnings []string

	resp *http.Response
}

// Open starts an export with the parameters of /tracefold/v1/export.
func (s Source) Open(ctx context.Context, params url.Values) (*Stream, error) {
	base := strings.TrimSuffix(s.URL, "/")
	if !strings.Contains(base, "://") {
		base = "http://" + base
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, base+"/tracefold/v1/export?"+params.Encode(), nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("TE", "trailers")
	if s.Token != "" {
		req.Header.Set("Authorization", "Bearer "+s.Token)
	}
	resp, err := s.Client.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return &Stream{resp.Header[api.WarningHeader], resp}, nil
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(resp.Body, 4096))
	failure := api.Failure{Error: strings.TrimSpace(string(body))}
	_ = json.Unmarshal(body, &failure) // a guard or a proxy answers in plain text
	return nil, fmt.Errorf("the center answered %s: %s", resp.Status, failure.Error)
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
