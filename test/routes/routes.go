// Package routes asks a center for all that it can say about some data, so that a test also covers a route that is added later.
package routes

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/webui"
)

// Subject is the data to ask about.
type Subject struct {
	Service, Operation string
	Keys, Dimensions   []string
	Trace              string
	From, To           int64 // in Unix seconds
}

// registered returns the path of every route that the center's packages register. A ServeMux has no method for that.
func registered() (paths []string) {
	mux, metrics := http.NewServeMux(), prom.New(nil, prom.Config{Window: time.Minute})
	api.Mount(mux, nil)
	webui.Mount(mux, nil, nil)
	metrics.Mount(mux)
	new(archive.Archive).Mount(mux, nil, nil)
	jaeger.Mount(mux, nil, nil, metrics)
	for _, patterns := range reflect.ValueOf(mux).Elem().FieldByName("index").FieldByName("segments").Seq2() {
		for _, pattern := range patterns.Seq2() {
			if path, ok := strings.CutPrefix(pattern.Elem().FieldByName("str").String(), "GET "); ok && strings.Count(path, "/") > 1 && !strings.Contains(path, ".") {
				paths = append(paths, path)
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// Requests returns every route with every query. Many of those pairs are refused.
func (s Subject) Requests() (all []string) {
	service, period := url.QueryEscape(s.Service), fmt.Sprintf("from=%d&to=%d", s.From, s.To)
	own := period + "&service=" + service
	queries := []string{
		"", "service=" + service, "query.serviceName=" + service, "match[]=" + url.QueryEscape(`{__name__=~".+"}`),
		fmt.Sprint("query=traces_span_metrics_calls_total&time=", (s.From+s.To)/2),
		fmt.Sprintf("service=%s&start=%d&end=%d", service, s.From*1e6, s.To*1e6),
		period, period + "&peers=true", own, own + "&operation=" + url.QueryEscape(s.Operation),
		period + "&by=" + strings.Join(append(slices.Clip(s.Dimensions), "http.route,peer.service,db.namespace,service.version,service.namespace,deployment.environment.name"), ","),
	}
	for _, key := range s.Keys {
		queries = append(queries, own+"&key="+key)
	}
	fill := strings.NewReplacer("{service}", s.Service, "{name}", "http_route", "{id}", s.Trace)
	for _, path := range registered() {
		for _, query := range queries {
			all = append(all, fill.Replace(path)+"?"+query)
		}
	}
	return all
}

// Showing returns those of some requests to a center whose answers have a word.
func Showing(t testing.TB, client *http.Client, center, word string, requests []string) []string {
	return slices.DeleteFunc(slices.Clone(requests), func(request string) bool {
		resp, err := client.Get(center + request)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		var unzipping error
		if profile, notOne := gzip.NewReader(bytes.NewReader(body)); notOne == nil {
			body, unzipping = io.ReadAll(profile)
		}
		if err := cmp.Or(err, unzipping); err != nil {
			t.Fatal(request, err)
		}
		return !bytes.Contains(body, []byte(word))
	})
}
