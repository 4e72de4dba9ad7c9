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
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/access"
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
		SumsOnly   bool      `json:"sums_only"`
	}
	flagged struct {
		Service string   `json:"service"`
		Error   float64  `json:"error"`
		GaveUp  []string `json:"gave_up"`

		CountedOnly int64 `json:"counted_only"`
	}
	operation struct {
		Region     string            `json:"region"`
		Service    string            `json:"service"`
		Name       string            `json:"operation"`
		Count      int64             `json:"count"`
		Errors     int64             `json:"errors"`
		P50        float64           `json:"p50_ns"`
		P99        float64           `json:"p99_ns"`
		Dimensions map[string]string `json:"dimensions"`
		Unknown    bool              `json:"dimensions_unknown"`
	}
)

const (
	applied = "applied"
	pending = "pending"
	lost    = "lost"
	expired = "expired"
)

// patience is how long a center may be unreachable, as when one of its nodes is being replaced.
const patience = 10 * time.Second

// get returns the body of a route, for this region unless the query has the parameter.
func (c *checker) get(ctx context.Context, route string, query url.Values) ([]byte, error) {
	if !query.Has("region") {
		query.Set("region", c.region)
	}
	path := "/tracefold/v1/" + route + "?" + query.Encode()
	giveUp := time.Now().Add(min(patience, c.Wait))
	for {
		body, err := c.getOnce(ctx, path)
		if err == nil {
			return body, nil
		}
		away := statusOf(err) == 0 || statusOf(err) == http.StatusServiceUnavailable
		if !away || time.Now().After(giveUp) || pause(ctx) != nil {
			return nil, err
		}
	}
}

func (c *checker) getOnce(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	resp, err := access.Client{URL: c.Center, HTTP: c.Client, Token: c.Token}.Get(ctx, path, nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

// statusOf returns the HTTP status that caused an error, or 0 if there was no answer.
func statusOf(err error) int {
	if refused, ok := errors.AsType[*access.StatusError](err); ok {
		return refused.Code
	}
	return 0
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
	clock.Sleep(ctx, 500*time.Millisecond)
	return ctx.Err()
}
