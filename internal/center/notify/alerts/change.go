package alerts

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/model/values"
)

// The types from verdict to findings are the parts of the API's answers that alerts need.
type verdict struct {
	Changes []*change
	Judged  bool
	Unknown []string // regions
}

type change struct {
	Service, Operation string
	Served, Roughly    bool
	Start, End         time.Time
	Cause              value
	Base               struct{ From, To time.Time }
	Regions            []string // none if it takes all together
	Shifts             []shift
	Follows            string
}

type shift struct {
	Measure       string
	Before, After float64
}

type value struct{ Key, Value string }

type row struct{ Shifts []shift }

type findings struct{ Failing, Slow []values.Finding }

// compared returns the parameters that set a range of the change's subject beside its usual time.
func (c *change) compared(from, to time.Time) url.Values {
	params := url.Values{"service": {c.Service}, "region": c.Regions, "role": {"served"}, "from": {unix(from)}, "to": {unix(to)}}
	if c.Base.From.Before(c.Base.To) {
		params["base_from"], params["base_to"] = []string{unix(c.Base.From)}, []string{unix(c.Base.To)}
	}
	if !c.Served {
		params.Set("role", "all")
	}
	if c.Operation != "" {
		params.Set("operation", c.Operation)
	}
	return params
}

// measure is a kind of trouble, and the value of the label of that name.
type measure string

const (
	failures    measure = "errors"
	latency     measure = "latency"
	lessTraffic measure = "less_traffic"
	refusals    measure = "refused"
	moreTraffic measure = "more_traffic"
)

// byGravity has the gravest first.
var byGravity = []measure{failures, latency, lessTraffic, refusals, moreTraffic}

func (m measure) critical() bool { return m != refusals && m != moreTraffic }

// kind returns "" for a figure that has got better.
func (s shift) kind() measure {
	switch rose := s.After > s.Before; {
	case s.Measure == "rate" && rose:
		return moreTraffic
	case s.Measure == "rate":
		return lessTraffic
	case !rose:
		return ""
	case s.Measure == string(failures), s.Measure == string(refusals):
		return measure(s.Measure)
	}
	return latency
}

// shift returns the change's first shift of a kind, if it has one.
func (c *change) shift(m measure) (shift, bool) {
	if i := slices.IndexFunc(c.Shifts, func(s shift) bool { return s.kind() == m }); i >= 0 {
		return c.Shifts[i], true
	}
	return shift{}, false
}

// measures returns the change's kinds of trouble, the gravest first.
func (c *change) measures() []measure {
	return slices.DeleteFunc(slices.Clone(byGravity), func(m measure) bool { _, has := c.shift(m); return !has })
}

// progress is how far the regions have delivered.
type progress struct {
	next   map[string]time.Time
	window time.Duration // the longest
}

func progressOf(regions []*ledger.Region) progress {
	p := progress{next: map[string]time.Time{}}
	for _, r := range regions {
		if r.Epoch > 0 {
			p.next[r.Name], p.window = r.Next, max(p.window, r.Length)
		}
	}
	return p
}

// in returns how far the foremost of some regions has come, or without any, the foremost of all.
func (p progress) in(regions []string) (next time.Time) {
	for name, t := range p.next {
		if len(regions) == 0 || slices.Contains(regions, name) {
			next = clock.Later(next, t)
		}
	}
	return next
}

// overviewWindows is the range of the UI's overview. Trouble is listed while it lasts, whatever the range.
const overviewWindows = 60

// changes returns one service's changes, or without a name, each service's foremost.
func (s *Sender) changes(ctx context.Context, p progress, service string) (*verdict, error) {
	to := clock.Later(s.Engine.Now(), p.in(nil))
	params := url.Values{"from": {unix(to.Add(-overviewWindows * p.window))}, "to": {unix(to)}}
	if service != "" {
		params.Set("service", service)
	}
	v := new(verdict)
	return v, s.ask(ctx, "changes", params, v)
}

// ask has the analysis answer one of its routes, within this process.
func (s *Sender) ask(ctx context.Context, route string, params url.Values, answer any) error {
	w := httptest.NewRecorder()
	s.Analysis.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, "/tracefold/v1/"+route+"?"+params.Encode(), nil))
	if w.Code != http.StatusOK {
		failure := struct{ Error string }{http.StatusText(w.Code)}
		_ = json.Unmarshal(w.Body.Bytes(), &failure) // or else the status says why
		return errors.New(failure.Error)
	}
	return json.Unmarshal(w.Body.Bytes(), answer)
}

func unix(t time.Time) string { return strconv.FormatInt(t.Unix(), 10) }
