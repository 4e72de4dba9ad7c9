package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// client asks one node until that fails, and then the next.
type client struct {
	*options
	http *http.Client
	node int
}

// get returns an answer, and how many nodes failed first. It goes round them twice.
func (c *client) get(ctx context.Context, path string) (body []byte, moves int, err error) {
	for {
		var status int
		body, status, err = c.try(ctx, strings.TrimSuffix(c.Center[c.node%len(c.Center)], "/")+path)
		if err == nil && status != http.StatusOK {
			err = fmt.Errorf("status %d: %.200s", status, strings.TrimSpace(string(body)))
		}
		if away := status == 0 || status == http.StatusServiceUnavailable; !away || moves == 2*len(c.Center)-1 {
			return body, moves, err
		}
		c.node++
		moves++
		if moves == len(c.Center) {
			pause(ctx, time.Second)
		}
	}
}

// try returns the status 0 unless the whole answer came.
func (c *client) try(ctx context.Context, target string) ([]byte, int, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return nil, 0, err
	}
	req.Header.Set("Authorization", "Bearer "+c.Token)
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, 0, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, 0, err
	}
	return body, resp.StatusCode, nil
}

func (c *client) getJSON(ctx context.Context, path string, answer any) error {
	body, _, err := c.get(ctx, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

// scene is what all operators know of the center.
type scene struct {
	services []string     // the busiest first
	end      atomic.Int64 // of their range, in Unix seconds
}

// survey ranks the services by their spans in the last few windows.
func survey(ctx context.Context, c client) (*scene, error) {
	s := new(scene)
	window, err := s.look(ctx, &c)
	if err != nil {
		return nil, err
	}
	type service struct {
		Name  string
		Count uint64
	}
	var answer struct{ Rows []service }
	path := fmt.Sprintf("/ui/api/services?from=%d&to=%d", s.end.Load()-int64((4*window).Seconds()), s.end.Load())
	if err := c.getJSON(ctx, path, &answer); err != nil || len(answer.Rows) == 0 {
		return nil, cmp.Or(err, errors.New("the center has no recent spans"))
	}
	slices.SortStableFunc(answer.Rows, func(a, b service) int { return cmp.Compare(b.Count, a.Count) })
	for _, row := range answer.Rows {
		s.services = append(s.services, row.Name)
	}
	return s, nil
}

// look ends the range with the window that is open now, as the UI does. If no
// region has delivered for a day, it ends with the newest window instead.
func (s *scene) look(ctx context.Context, c *client) (window time.Duration, _ error) {
	var status struct {
		Now     time.Time
		Regions []struct {
			Next   time.Time
			Window time.Duration `json:"window_ns"`
		}
	}
	if err := c.getJSON(ctx, "/ui/api/status", &status); err != nil {
		return 0, err
	}
	var newest int64
	for _, r := range status.Regions {
		newest = max(newest, r.Next.Unix())
		window = max(window, r.Window)
	}
	seconds := max(int64(window.Seconds()), 1)
	if status.Now.Sub(time.Unix(newest, 0)) < 24*time.Hour {
		newest = (status.Now.Unix()/seconds + 1) * seconds
	}
	s.end.Store(newest)
	return window, nil
}

func (s *scene) follow(ctx context.Context, c client) {
	for pause(ctx, time.Second) {
		_, _ = s.look(ctx, &c) // the operators report failures
	}
}

func (s *scene) service(which string) string {
	switch which {
	case "busiest":
		return s.services[0]
	case "rare":
		return s.services[len(s.services)-1]
	}
	return s.services[rand.IntN(len(s.services))]
}

type operator struct {
	client
	*scene
	trace string // one that the last search found
}

// ask makes one request, and times it up to the last byte of its answer, whichever node gave it.
func (o *operator) ask(ctx context.Context, r route, which string, into *results) {
	if strings.Contains(r.path, "$trace") && o.trace == "" {
		return
	}
	const day = 24 * 60 * 60
	service, to, reach := o.service(which), o.end.Load(), int64(o.Range.Seconds())
	if !strings.Contains(r.path, "$service") && !strings.Contains(r.path, "$quoted") {
		which = "-"
	}
	path := os.Expand(r.path, func(name string) string {
		return url.QueryEscape(map[string]string{
			"service": service, "quoted": strings.Trim(strconv.Quote(service), `"`), "trace": o.trace,
			"from": fmt.Sprint(to - reach), "onset": fmt.Sprint(to - reach/3), "to": fmt.Sprint(to), "reach": fmt.Sprint(reach),
			"week": fmt.Sprint(to - 7*day), "year": fmt.Sprint((to/day - 365) * day), "today": fmt.Sprint((to/day + 1) * day),
		}[name])
	})
	began := time.Now()
	body, moves, err := o.get(ctx, path)
	took := time.Since(began)
	var items []json.RawMessage
	if err == nil {
		items, err = r.items(body)
	}
	if len(items) > 0 && strings.HasPrefix(path, "/ui/api/traces") {
		var found struct{ ID string }
		err = json.Unmarshal(items[rand.IntN(len(items))], &found)
		o.trace = found.ID
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	into.add(r, which, outcome{took, moves, len(items) == 0, err})
}
