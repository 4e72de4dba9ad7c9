package main

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"strconv"
	"time"

	"tracefold/internal/tools/export"
)

func init() {
	register("Operate", "export", "Write the regenerated traces of a range as OTLP/JSON lines, or send them to an OTLP endpoint.", &exportCmd{})
}

type exportCmd struct {
	Center string `required:"" placeholder:"URL" help:"The center to ask."`
	From   string `required:"" placeholder:"T" help:"The range's start, in RFC 3339 or Unix seconds. It is widened to whole windows."`
	To     string `required:"" placeholder:"T" help:"The range's end, which is not part of it."`

	Region      []string      `placeholder:"NAME" help:"Only the spans of these regions."`
	Service     string        `help:"Only traces with a span of this service."`
	Operation   string        `help:"Only traces with a span of this name."`
	Kind        string        `help:"Only traces in which such a span is of this kind, such as server."`
	Where       []string      `sep:"none" placeholder:"KEY=VALUE" help:"Only traces in which such a span has this value of a dimension."`
	Errors      bool          `help:"Only traces in which such a span failed."`
	MinDuration time.Duration `help:"Only traces in which such a span took at least this long."`

	Endpoint string            `placeholder:"URL" help:"Send to this endpoint instead: http[s]://host:port for OTLP/HTTP, grpc[s]://host:port for OTLP/gRPC."`
	Header   map[string]string `placeholder:"NAME=VALUE" help:"A header for the endpoint."`
	Client   clientFlags       `embed:""`
}

func (c *exportCmd) Run(ctx context.Context) error {
	center, err := c.Client.node(c.Center)
	if err != nil {
		return err
	}
	stream, err := export.Open(ctx, center, url.Values{
		"from": {c.From}, "to": {c.To}, "region": c.Region, "service": {c.Service}, "operation": {c.Operation},
		"errors": {strconv.FormatBool(c.Errors)}, "min_duration": {c.MinDuration.String()}, "kind": {c.Kind}, "where": c.Where,
	})
	if err != nil {
		return err
	}
	defer stream.Close()
	warn := func(warning string) { fmt.Fprintln(os.Stderr, "warning:", warning) }
	for _, warning := range stream.Warnings {
		warn(warning)
	}
	if c.Endpoint == "" {
		if _, err := io.Copy(os.Stdout, stream); err != nil {
			return err
		}
	} else {
		spans, err := export.Endpoint{URL: c.Endpoint, Headers: c.Header, Warn: warn}.Send(ctx, stream)
		if err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "sent %d spans to %s\n", spans, c.Endpoint)
	}
	for _, warning := range stream.LastWarnings() {
		warn(warning)
	}
	return nil
}
