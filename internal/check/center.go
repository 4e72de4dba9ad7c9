package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// The center's answers, as far as they are checked.
type (
	window struct {
		Region     string    `json:"region"`
		Start      time.Time `json:"start"`
		State      string    `json:"state"`
		Spans      int64     `json:"spans"`
		Coarsened  bool      `json:"coarsened"`
		Flagged    []flagged `json:"coarsened_services"`
		Incomplete []string  `json:"incomplete"`
		AppliedAt  time.Time `json:"applied_at"`
	}
	flagged struct {
		Service string  `json:"service"`
		Error   float64 `json:"error"`
	}
	operation struct {
		Region  string  `json:"region"`
		Service string  `json:"service"`
		Name    string  `json:"operation"`
		Count   int64   `json:"count"`
		Errors  int64   `json:"errors"`
		P50     float64 `json:"p50_ns"`
		P99     float64 `json:"p99_ns"`
	}
)

const (
	applied = "applied"
	pending = "pending"
	lost    = "lost"
	expired = "expired"
)

var errNotFound = errors.New("404 Not Found")

// patience is how long a center may be unreachable, as when one of its nodes is being replaced.
const patience = 10 * time.Second

// get returns the body of a route, for this region unless the query has the parameter.
func (c *checker) get(ctx context.Context, route string, query url.Values) ([]byte, error) {
	if !query.Has("region") {
		query.Set("region", c.region)
	}
	address := strings.TrimSuffix(c.Center, "/") + "/tracefold/v1/" + route + "?" + query.Encode()
	for giveUp := time.Now().Add(min(patience, c.Wait)); ; {
		body, retry, err := c.getOnce(ctx, address)
		if err == nil {
			return body, nil
		}
		if !retry || time.Now().After(giveUp) || pause(ctx) != nil {
			return nil, fmt.Errorf("GET %s: %w", address, err)
		}
	}
}

func (c *checker) getOnce(ctx context.Context, address string) (body []byte, retry bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, false, err
	}
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
	}
	resp, err := c.Client.Do(req)
	if err != nil {
		return nil, true, err
	}
	defer resp.Body.Close()
	body, err = io.ReadAll(resp.Body)
	switch resp.StatusCode {
	case http.StatusOK:
		return body, true, err
	case http.StatusNotFound:
		return nil, false, errNotFound
	}
	return nil, resp.StatusCode == http.StatusServiceUnavailable, fmt.Errorf("%s: %.300s", resp.Status, body)
}

func (c *checker) getJSON(ctx context.Context, route string, query url.Values, answer any) error {
	body, err := c.get(ctx, route, query)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, answer); err != nil {
		return fmt.Errorf("the answer of %s: %w", route, err)
	}
	return nil
}

func between(from, to int64) url.Values {
	return url.Values{"from": {strconv.FormatInt(from, 10)}, "to": {strconv.FormatInt(to, 10)}}
}

func pause(ctx context.Context) error {
	select {
	case <-time.After(500 * time.Millisecond):
	case <-ctx.Done():
	}
	return ctx.Err()
}
