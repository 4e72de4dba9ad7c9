package access

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
)

// Client asks a node's HTTP routes, with what its Guard wants.
type Client struct {
	URL   string       // with its scheme
	HTTP  *http.Client // holds the certificates; nil is http.DefaultClient
	Token string
}

// StatusError is an answer other than 200.
type StatusError struct {
	URL    string
	Code   int
	Reason string // as the node gave it
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%s answered %d %s: %s", e.URL, e.Code, http.StatusText(e.Code), e.Reason)
}

// Get returns the answer to a path with its query, or a *StatusError. header may
// be nil. The caller closes the body.
func (c Client) Get(ctx context.Context, path string, header http.Header) (*http.Response, error) {
	address := strings.TrimSuffix(c.URL, "/") + path
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(req.Header, header)
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
	}
	resp, err := cmp.Or(c.HTTP, http.DefaultClient).Do(req)
	if err != nil || resp.StatusCode == http.StatusOK {
		return resp, err
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(resp.Body, 4096)) // the status is the error
	failure := struct{ Error string }{strings.TrimSpace(string(body))}
	_ = json.Unmarshal(body, &failure) // a Guard or a proxy answers in plain text
	return nil, &StatusError{address, resp.StatusCode, failure.Error}
}

// GetJSON decodes the answer to a path into v.
func (c Client) GetJSON(ctx context.Context, path string, v any) error {
	resp, err := c.Get(ctx, path, nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if err := json.NewDecoder(resp.Body).Decode(v); err != nil {
		return fmt.Errorf("the answer of %s: %w", resp.Request.URL, err)
	}
	return nil
}
