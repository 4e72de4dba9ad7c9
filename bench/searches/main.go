// Command searches asks a center for real spans that a running `tracefold load` has sent, and prints how each search went. See ../README.md.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/alecthomas/kong"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/node/access"
	"tracefold/internal/tools/load/sent"
	"tracefold/internal/tools/workload"
)

type options struct {
	Center   []string      `required:"" placeholder:"URL" help:"The center's nodes. Each search takes one at random."`
	Token    string        `env:"TRACEFOLD_TOKEN" help:"The center's token."`
	CA       []byte        `type:"filecontent" placeholder:"FILE" help:"The authority of the nodes' certificates, for https."`
	Duration time.Duration `default:"2m" help:"How long to search."`
	Think    time.Duration `default:"2s" help:"The pause between searches."`

	Seed     uint64  `default:"1" help:"The load's."`
	Rate     float64 `default:"500000" help:"The load's."`
	Regions  int     `default:"1" help:"The load's."`
	Services int     `default:"2100" help:"The load's."`
}

// A span is searched for when it is between these ages.
const youngest, oldest = 30 * time.Second, 10 * time.Minute

// outcome is a line of the output.
type outcome struct {
	At     time.Time `json:"at"`
	Kind   string    `json:"kind"`
	Region int       `json:"region"` // of the span that the search was made from
	Age    int       `json:"age_s"`  // likewise
	Took   int64     `json:"ms"`
	Found  bool      `json:"found"` // that span's trace, or 20 traces
	Notes  []string  `json:"notes,omitempty"`
	Error  string    `json:"error,omitempty"`
}

func main() {
	var o options
	command := kong.Parse(&o, kong.Name("searches"))
	transport := new(http.Transport)
	if o.CA != nil {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(o.CA)
	}
	center := access.Client{HTTP: &http.Client{Transport: transport, Timeout: 35 * time.Second}, Token: o.Token}
	g := workload.New(workload.Config{Seed: o.Seed, SpansPerSecond: o.Rate, Regions: o.Regions, Services: o.Services})
	began := time.Now()
	time.Sleep(youngest)
	for n := 0; time.Since(began) < o.Duration; n++ {
		age, region := youngest+rand.N(min(time.Since(began), oldest)-youngest+1), rand.IntN(o.Regions)
		s, err := drawSpan(g, region, time.Now().Add(-age))
		command.FatalIfErrorf(err)
		out := outcome{At: time.Now().UTC(), Kind: []string{"id", "tenant", "id", "below"}[n%4], Region: region + 1, Age: int(age.Seconds())}
		center.URL = o.Center[rand.IntN(len(o.Center))]
		if err := out.search(center, s); err != nil {
			out.Error = err.Error()
		}
		out.Took = time.Since(out.At).Milliseconds()
		command.FatalIfErrorf(json.NewEncoder(os.Stdout).Encode(out))
		time.Sleep(o.Think)
	}
}

// sentSpan is a span that another service called.
type sentSpan struct{ trace, id, tenant, caller, service string }

// drawSpan returns one that a region sent soon after a time. Traffic is a function of the seed and the clock.
func drawSpan(g *workload.Generator, region int, at time.Time) (sentSpan, error) {
	const step = 100 * time.Millisecond
	for ; ; at = at.Add(step) {
		var drawn *workload.Batch
		place, seen := 0, 0
		for b := range g.Batches(region, at, at.Add(step)) {
			for i := range b.Len() {
				if caller, _, lag := b.Caller(i); caller != "" && lag == 0 {
					if seen++; rand.IntN(seen) == 0 {
						drawn, place = b, i
					}
				}
			}
		}
		if drawn == nil {
			continue
		}
		request, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(new(workload.Encoder).Append(nil, drawn))
		if err != nil {
			return sentSpan{}, err
		}
		_, start, end, _ := drawn.Span(place)
		caller, _, _ := drawn.Caller(place)
		for _, s := range sent.EachSpan(request) {
			id, hasID := s.Attributes().Get("operation.id")
			tenant, hasTenant := s.Attributes().Get("tenant.id")
			if hasID && hasTenant && int64(s.StartTimestamp()) == start && time.Unix(0, end).Sub(at) < youngest/3 {
				return sentSpan{s.TraceID().String(), id.Str(), tenant.Str(), caller, drawn.Service()}, nil
			}
		}
	}
}

func (out *outcome) search(center access.Client, s sentSpan) error {
	const side = `{"spans": {"field": "service", "value": %q}}`
	query := map[string]url.Values{
		"id":     {"value": {s.id}, "limit": {"1"}},
		"tenant": {"attr": {"tenant.id=" + s.tenant}, "min_duration": {"100ms"}},
		"below":  {"query": {fmt.Sprintf(`{"op": ">>", "left": `+side+`, "right": `+side+`}`, s.caller, s.service)}},
	}[out.Kind]
	resp, err := center.Get(context.Background(), "/tracefold/v1/search?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	var answer struct {
		Traces []struct {
			ID string `json:"trace_id"`
		}
		Notes []string
	}
	err = json.NewDecoder(resp.Body).Decode(&answer)
	if out.Found = len(answer.Traces) == 20 || out.Kind == "id" && len(answer.Traces) == 1 && answer.Traces[0].ID == s.trace; !out.Found {
		out.Notes = answer.Notes
	}
	return err
}
