// Command cmd audits a running installation while something else injects faults. See docs/reference/faults.md.
package main

import (
	"compress/gzip"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"tracefold/test/audit"
)

type runCommand struct {
	Edge        []string          `required:"" placeholder:"REGION=HOST" help:"An edge, on ports 4317 and 4318. Name them all."`
	Center      []string          `required:"" placeholder:"HOST:PORT" help:"A center. Name them all."`
	IngestToken map[string]string `placeholder:"REGION=TOKEN" help:"A region's token."`
	QueryToken  string            `help:"The center's token."`
	CA          []byte            `name:"ca" type:"filecontent" placeholder:"FILE" help:"Use TLS, and trust this authority."`
	Window      time.Duration     `default:"60s" help:"The regions' window."`
	Grace       time.Duration     `default:"20s" help:"The regions' grace."`
	MaxError    float64           `default:"0.011" help:"The most that p50 and p99 may be off."`
	MayLose     bool              `help:"More will fail than the copies cover."`
	Gentle      bool              `help:"Only a link or one node at a time will fail, so nothing may be marked or refused."`
	MayCoarsen  bool              `help:"The spool or the link is too small for whole models."`
	Duration    time.Duration     `default:"10m" help:"How long to send, unless interrupted."`
	Wait        time.Duration     `default:"5m" help:"How long to wait for the last windows."`
	SaveOnly    bool              `help:"Leave the record for the command judge."`
	Record      string            `required:"" placeholder:"FILE" help:"Where to save the record, as gzipped JSON."`
}

func (c runCommand) Run() error {
	cfg := audit.Config{Centers: c.Center, QueryToken: c.QueryToken,
		Terms: audit.Terms{Window: c.Window, Grace: c.Grace, MaxError: c.MaxError, MayLose: c.MayLose, Gentle: c.Gentle, MayCoarsen: c.MayCoarsen}}
	if c.CA != nil {
		if cfg.TLS = (&tls.Config{RootCAs: x509.NewCertPool()}); !cfg.TLS.RootCAs.AppendCertsFromPEM(c.CA) {
			return errors.New("the file of --ca holds no PEM certificate")
		}
	}
	for _, edge := range c.Edge {
		region, host, ok := strings.Cut(edge, "=")
		if !ok {
			return fmt.Errorf("--edge %s is not REGION=HOST", edge)
		}
		cfg.Edges = append(cfg.Edges, audit.Edge{Region: region, Token: c.IngestToken[region],
			GRPC: net.JoinHostPort(host, "4317"), HTTP: net.JoinHostPort(host, "4318")})
	}
	file, err := os.Create(c.Record)
	if err != nil {
		return err
	}
	a, err := audit.Start(cfg)
	if err != nil {
		return err
	}
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	select {
	case <-interrupted.Done():
	case <-time.After(c.Duration):
	}
	if stop(); c.MayLose { // this program is not told when
		a.Destroyed(time.Time{})
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.Wait)
	defer cancel()
	record := a.Finish(ctx)
	packed := gzip.NewWriter(file)
	if err = errors.Join(json.NewEncoder(packed).Encode(record), packed.Close(), file.Close()); c.SaveOnly {
		return err
	}
	return errors.Join(err, judge(record))
}

type judgeCommand struct {
	Record    *os.File  `arg:"" help:"A saved record."`
	LastFault time.Time `placeholder:"RFC3339" help:"When the last fault ended. The region must have recovered 180 s later."`
}

func (c judgeCommand) Run() error {
	packed, err := gzip.NewReader(c.Record)
	if err != nil {
		return err
	}
	var record audit.Record
	if err := json.NewDecoder(packed).Decode(&record); err != nil {
		return err
	}
	record.LastFault = c.LastFault
	return judge(&record)
}

func judge(record *audit.Record) error {
	violations := audit.Judge(record)
	if fmt.Print(audit.Report(record, violations)); len(violations) > 0 {
		return errors.New("a promise was broken")
	}
	return nil
}

func main() {
	var cli struct {
		Run   runCommand   `cmd:"" help:"Send, poll, and then judge."`
		Judge judgeCommand `cmd:"" help:"Judge a saved record again."`
	}
	ctx := kong.Parse(&cli, kong.Name("audit"))
	ctx.FatalIfErrorf(ctx.Run())
}
