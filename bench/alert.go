package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.yaml.in/yaml/v3"

	"tracefold/internal/base/clock"
)

type alertCmd struct {
	Edge   []string      `required:"" placeholder:"URL" help:"The HTTP ports of one region's edges. A batch that one does not take goes to the next."`
	Center []string      `required:"" placeholder:"URL" help:"The center's nodes. The rule asks them in turn, and the next one if one fails."`
	Trials int           `default:"20" help:"How many failures to plant, each in a service of its own."`
	Apart  time.Duration `default:"7.3s" help:"From one failure to the next. The default meets every part of a tick, and two windows."`
	Share  float64       `default:"0.5" help:"Of a failing service's requests."`
	Within time.Duration `default:"15s" help:"How soon 19 of 20 trials must be seen. Give 30s while a node dies."`
	Rules  string        `default:"deploy/live-alerts.yaml" type:"existingfile" help:"The first rule of this file is asked each second."`

	Token       string `env:"TRACEFOLD_TOKEN" help:"For the edges."`
	CenterToken string `env:"TRACEFOLD_CENTER_TOKEN" help:"For the center."`
	CA          string `name:"ca" type:"existingfile" placeholder:"FILE" help:"Trust this authority."`

	client *http.Client
}

const (
	// A planted service serves so many requests a second, and sends them as an SDK does by default.
	plantedRate, plantedFlush = 20, 5 * time.Second
	// It is healthy for healthyFor, which fills the rule's range, and then fails for failingFor.
	healthyFor, failingFor = 35 * time.Second, time.Minute
)

// trial is one planted failure.
type trial struct {
	service string
	onset   time.Time // the end of the first failed request
	seen    time.Time // when an answer first had the service
}

func (c *alertCmd) Run(ctx context.Context) error {
	rule, err := firstRule(c.Rules)
	if err == nil {
		err = c.connect()
	}
	if err != nil {
		return err
	}
	began, run := time.Now(), rand.Text()[:6]
	trials := make([]trial, c.Trials)
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for i := range trials {
		// The failure begins at another moment of each service's batch.
		start := began.Add(time.Duration(i) * c.Apart)
		t := trial{service: fmt.Sprintf("planted-%s-%d", run, i), onset: start.Add(healthyFor + time.Duration(i*7%20)*plantedFlush/20)}
		trials[i] = t
		sending.Go(func() { c.plant(ctx, i, t, start) })
	}
	c.watch(ctx, rule, trials)
	return c.judge(trials)
}

func firstRule(path string) (string, error) {
	var file struct {
		Groups []struct{ Rules []struct{ Expr string } }
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = yaml.Unmarshal(text, &file)
	}
	if err != nil || len(file.Groups) == 0 || len(file.Groups[0].Rules) == 0 {
		return "", errors.Join(fmt.Errorf("%s has no rule", path), err)
	}
	return file.Groups[0].Rules[0].Expr, nil
}

func (c *alertCmd) connect() error {
	transport := &http.Transport{}
	if c.client = (&http.Client{Transport: transport}); c.CA == "" {
		return nil
	}
	pem, err := os.ReadFile(c.CA)
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem)
	return err
}

// plant sends one service's requests.
func (c *alertCmd) plant(ctx context.Context, turn int, t trial, start time.Time) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for from := start; from.Before(t.onset.Add(failingFor)) && clock.Sleep(ctx, time.Until(from.Add(plantedFlush))); from = from.Add(plantedFlush) {
		traces := ptrace.NewTraces()
		resource := traces.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", t.service)
		spans := resource.ScopeSpans().AppendEmpty().Spans()
		for end := from; end.Before(from.Add(plantedFlush)); end = end.Add(time.Second / plantedRate) {
			s := spans.AppendEmpty()
			var trace pcommon.TraceID
			_, _ = rand.Read(trace[:]) // it never fails
			s.SetTraceID(trace)
			s.SetSpanID(pcommon.SpanID(trace[8:]))
			s.SetName("GET /")
			s.SetKind(ptrace.SpanKindServer)
			s.SetStartTimestamp(pcommon.NewTimestampFromTime(end.Add(-20 * time.Millisecond)))
			s.SetEndTimestamp(pcommon.NewTimestampFromTime(end))
			if n := float64(end.Sub(t.onset) / (time.Second / plantedRate)); !end.Before(t.onset) && (n == 0 || int(n*c.Share) > int((n-1)*c.Share)) {
				s.Status().SetCode(ptrace.StatusCodeError)
			}
		}
		body, _ := new(ptrace.ProtoMarshaler).MarshalTraces(traces) // it cannot fail
		turn++
		first := turn
		sending.Go(func() { c.send(ctx, first, body) })
	}
}

// send tries the edges in turn, as a load balancer would deal them out, and waits for as long as one asks.
func (c *alertCmd) send(ctx context.Context, turn int, body []byte) {
	for pause, began := time.Duration(0), time.Now(); time.Since(began) < failingFor && clock.Sleep(ctx, pause); turn++ {
		_, header, err := c.post(ctx, c.Edge[turn%len(c.Edge)]+"/v1/traces", c.Token, "application/x-protobuf", body, 10*time.Second)
		if err == nil {
			return
		}
		seconds, _ := strconv.Atoi(header.Get("Retry-After"))
		pause = max(time.Duration(seconds)*time.Second, 100*time.Millisecond)
	}
}

func (c *alertCmd) post(ctx context.Context, address, token, contentType string, body []byte, within time.Duration) ([]byte, http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if req.Header.Set("Content-Type", contentType); token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := c.client.Do(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %.200s", address, resp.Status, answer)
	}
	return answer, resp.Header, err
}

// watch asks the rule each second, until every trial is seen or over.
func (c *alertCmd) watch(ctx context.Context, rule string, trials []trial) {
	var slowest time.Duration
	waiting := func(t trial) bool { return t.seen.IsZero() && time.Since(t.onset) < failingFor }
	for turn, next := 0, time.Now(); slices.ContainsFunc(trials, waiting) && clock.Sleep(ctx, time.Until(next)); turn++ {
		asked := time.Now()
		services, err := c.ask(ctx, turn, rule)
		if next, slowest = asked.Add(time.Second), max(slowest, time.Since(asked)); err != nil {
			log.Print(err)
		}
		for i, t := range trials {
			if t.seen.IsZero() && services[t.service] {
				trials[i].seen = time.Now()
				fmt.Printf("trial %2d: failed at %s, seen after %.1f s\n", i+1, t.onset.Format("15:04:05.0"), time.Since(t.onset).Seconds())
			}
		}
	}
	fmt.Printf("slowest answer to the rule: %v\n", slowest.Round(time.Millisecond))
}

// ask returns the services for which the rule fires.
func (c *alertCmd) ask(ctx context.Context, turn int, rule string) (services map[string]bool, err error) {
	var body []byte
	for i := range c.Center {
		form := []byte(url.Values{"query": {rule}}.Encode())
		if body, _, err = c.post(ctx, c.Center[(turn+i)%len(c.Center)]+"/api/v1/query", c.CenterToken, "application/x-www-form-urlencoded", form, 3*time.Second); err == nil {
			break
		}
	}
	var answer struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	services = map[string]bool{}
	for _, series := range answer.Data.Result {
		services[series.Metric["service_name"]] = true
	}
	return services, err
}

func (c *alertCmd) judge(trials []trial) error {
	var delays []float64
	inTime := 0
	for _, t := range trials {
		switch delay := t.seen.Sub(t.onset); {
		case t.seen.IsZero():
			fmt.Printf("%s was never seen\n", t.service)
		case delay < 0:
			return fmt.Errorf("the rule fired for %s while it was healthy", t.service)
		default:
			if delays = append(delays, delay.Seconds()); delay <= c.Within {
				inTime++
			}
		}
	}
	if slices.Sort(delays); len(delays) > 0 {
		fmt.Printf("seen after %.1f s at least, %.1f s at the median and %.1f s at most\n", delays[0], delays[len(delays)/2], delays[len(delays)-1])
	}
	if fmt.Printf("%d of %d trials within %v\n", inTime, len(trials), c.Within); 20*inTime < 19*len(trials) {
		return errors.New("too few failures were seen in time")
	}
	return nil
}
