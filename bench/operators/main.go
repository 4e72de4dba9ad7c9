// Command operators plays operators against a running center, as its UI, Grafana
// and Jaeger would, and prints how long each route took. See ../README.md.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Center    []string       `required:"" placeholder:"URL" help:"The center's nodes. Operators are spread over them."`
	Token     string         `env:"TRACEFOLD_TOKEN" help:"The center's token."`
	CA        []byte         `type:"filecontent" placeholder:"FILE" help:"The authority of the nodes' certificates, for https."`
	Operators int            `default:"50" help:"How many ask at once."`
	Duration  time.Duration  `default:"2m" help:"How long they ask."`
	Think     time.Duration  `default:"1s" help:"The mean pause between an answer and the operator's next request."`
	Range     time.Duration  `default:"1h" help:"How far back they look."`
	Routes    *regexp.Regexp `default:"." help:"Ask only the routes whose names match."`
	Heavy     bool           `help:"Ask the heavy routes in place of the others."`
	Services  []string       `default:"busiest,rare,random" enum:"busiest,rare,random" help:"Which services they ask about, in equal shares."`
	Timeout   time.Duration  `default:"35s" help:"When to give up on a node, and try the next."`
	Each      bool           `help:"Also print a line for each request: its end, class, route, service, milliseconds and error."`
}

func main() {
	var o options
	command := kong.Parse(&o, kong.Name("operators"))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	r, err := o.play(ctx)
	command.FatalIfErrorf(err)
	fmt.Printf("%d operators on %d nodes, pausing %v on average, for %v; the last %v\n\n", o.Operators, len(o.Center), o.Think, o.Duration, o.Range)
	command.FatalIfErrorf(r.print(os.Stdout))
}

func (o *options) play(ctx context.Context) (*results, error) {
	chosen := slices.DeleteFunc(slices.Clone(routes), func(r route) bool { return !o.Routes.MatchString(r.name) || o.Heavy != (r.class == heavy) })
	if len(chosen) == 0 {
		return nil, errors.New("no route matches")
	}
	transport := &http.Transport{MaxIdleConnsPerHost: o.Operators}
	defer transport.CloseIdleConnections()
	if o.CA != nil {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(o.CA)
	}
	first := client{options: o, http: &http.Client{Transport: transport, Timeout: o.Timeout}}
	s, err := survey(ctx, first)
	if err != nil {
		return nil, err
	}
	asking, stop := context.WithTimeout(ctx, o.Duration)
	defer stop()
	var all sync.WaitGroup
	all.Go(func() { s.follow(asking, first) })
	r := &results{rows: map[[2]string]*row{}, each: o.Each}
	for i := range o.Operators {
		op := &operator{client: first, scene: s}
		op.node = i
		all.Go(func() {
			// A request that is under way at the end is waited for, or the slowest would go uncounted.
			for pause(asking, rand.N(2*o.Think+1)) {
				op.ask(ctx, chosen[rand.IntN(len(chosen))], o.Services[rand.IntN(len(o.Services))], r)
			}
		})
	}
	all.Wait()
	return r, nil
}

// pause reports whether ctx lasted that long.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
