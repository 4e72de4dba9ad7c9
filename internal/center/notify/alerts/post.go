package alerts

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
)

// Name is the label alertname of every alert.
const Name = "ServiceChanged"

const (
	labelService = "service"
	labelRegion  = "region"
	labelMeasure = "measure"
	allRegions   = "all"
)

// validity is how long an Alertmanager keeps an alert that is not posted again. It outlasts an
// outage of the center, after which an alert that had lapsed would page a second time.
const validity = time.Hour

// alert is one of Alertmanager's API, version 2.
type alert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL"`
}

// render returns the alerts to post, and how many of them fire.
func (t *term) render(now time.Time) (alerts []alert, firingNow int) {
	alerts = []alert{}
	for _, in := range t.list.Incidents {
		if in.State == pending {
			continue
		}
		a := alert{Labels: map[string]string{"alertname": Name, "severity": "warning"}, EndsAt: cmp.Or(in.Resolved, now.Add(validity))}
		if in.critical() {
			a.Labels["severity"] = "critical"
		}
		maps.Copy(a.Labels, t.cfg.ExternalLabels)
		maps.Copy(a.Labels, in.Labels)
		a.StartsAt = clock.Earlier(in.Start, a.EndsAt)
		a.GeneratorURL = t.link("service", url.Values{"service": {in.Change.Service}, "around": {strings.Join(append([]string{unix(in.Change.Start)}, in.Regions...), ",")}})
		a.Annotations = in.annotations()
		if a.Annotations["dashboard"] = a.GeneratorURL; in.Trace != "" {
			a.Annotations["trace"] = t.link("trace", url.Values{"id": {in.Trace}})
		}
		if alerts = append(alerts, a); in.State == firing {
			firingNow++
		}
	}
	return alerts, firingNow
}

func (t *term) link(page string, params url.Values) string {
	return strings.TrimSuffix(t.cfg.CenterURL, "/") + "/" + page + "?" + params.Encode()
}

var headlines = map[measure]string{
	failures: "fails more often", latency: "is slower", lessTraffic: "has less traffic", refusals: "turns more requests away", moreTraffic: "has more traffic",
}

func (in *incident) annotations() map[string]string {
	c := &in.Change
	subject, since, where := strings.TrimSpace(c.Service+" "+c.Operation), "Since", cmp.Or(strings.Join(in.Regions, ", "), "all regions")
	if c.Roughly {
		since = "Since at least"
	}
	var figures, causes []string
	for _, s := range c.Shifts {
		figures = append(figures, c.describe(s))
	}
	if c.Follows != "" {
		causes = append(causes, "the service "+c.Follows)
	}
	shown := in.Causes
	if len(shown) == 0 && c.Cause != (value{}) { // there was no time to explain it
		shown = []value{c.Cause}
	}
	for _, v := range shown {
		causes = append(causes, v.Key+"="+v.Value)
	}
	start := c.Start.UTC().Format(time.RFC3339)
	all := map[string]string{
		"summary":     fmt.Sprintf("%s %s in %s", subject, headlines[c.measures()[0]], where),
		"description": fmt.Sprintf("%s %s: %s.", since, start, strings.Join(figures, "; ")),
		"start":       start,
		"regions":     where,
		"cause":       strings.Join(causes, ", and "),
		"affected":    strings.Join(slices.Sorted(maps.Keys(in.Victims)), ", "),
	}
	if len(causes) > 0 { // many receivers show only the description
		all["description"] += " The likely cause is " + all["cause"] + "."
	}
	maps.DeleteFunc(all, func(_, text string) bool { return text == "" })
	return all
}

func (c *change) describe(s shift) string {
	switch measure(s.Measure) {
	case failures, refusals:
		what := map[measure]string{failures: "the error rate", refusals: "the share turned away"}[measure(s.Measure)]
		if measure(s.Measure) == failures && c.Cause != (value{}) {
			what += " with " + c.Cause.Key + "=" + c.Cause.Value
		}
		return fmt.Sprintf("%s went from %.1f%% to %.1f%%", what, 100*s.Before, 100*s.After)
	case "rate":
		return fmt.Sprintf("traffic went from %.1f to %.1f a second", s.Before, s.After)
	}
	return fmt.Sprintf("%s went from %.1f ms to %.1f ms", s.Measure, s.Before/1e6, s.After/1e6)
}

// post sends alerts to the Alertmanager at an address. An empty list shows whether it could be paged.
func (s *Sender) post(ctx context.Context, address string, alerts []alert) error {
	body, err := json.Marshal(alerts)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	const route = "/api/v2/alerts"
	req.URL.Path = strings.TrimSuffix(strings.TrimSuffix(req.URL.Path, "/"), route) + route
	req.Header.Set("Content-Type", "application/json")
	resp, err := s.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	why, _ := io.ReadAll(resp.Body) // the status is what counts
	if resp.StatusCode/100 != 2 {
		return fmt.Errorf("server returned HTTP status %s: %s", resp.Status, why)
	}
	return nil
}
