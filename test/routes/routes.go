// Package routes asks a center for all that it can say about some data. It takes the routes from what a center
// mounts, and the methods of an RPC service from its descriptor, so a test also covers a route that is added later.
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
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center"
)

// Subject is the data to ask about.
type Subject struct {
	Service, Operation string
	Keys, Dimensions   []string
	Trace              string
	From, To           int64 // in Unix seconds
}

// Request is one question to a center.
type Request struct {
	Route             string // the pattern that it is for, or the RPC's path
	Method, Target    string
	ContentType, Body string
}

// Get returns the request for a path and its query.
func Get(target string) Request { return Request{Method: http.MethodGet, Target: target} }

func (r Request) String() string { return strings.TrimSpace(r.Method + " " + r.Target + " " + r.Body) }

// mounted returns the patterns of a center's routes for operators, and of those that every node has and that tell of data.
// A ServeMux has no method for that.
func mounted() []string {
	patterns := []string{"GET /metrics", "GET /readyz"}
	index := reflect.ValueOf(center.OperatorRoutes()).Elem().FieldByName("index")
	add := func(list reflect.Value) {
		for _, pattern := range list.Seq2() {
			patterns = append(patterns, pattern.Elem().FieldByName("str").String())
		}
	}
	for _, list := range index.FieldByName("segments").Seq2() {
		add(list)
	}
	add(index.FieldByName("multis")) // those that end in a slash or in {name...}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

// Requests returns every route with every query. Many of those pairs are refused.
func (s Subject) Requests() []Request {
	all := s.ask(s.queries())
	for _, pattern := range mounted() {
		all = append(all, s.calls(pattern)...)
	}
	return all
}

// ask returns every route that is no RPC with each of some queries. A route that takes POST gets the query as a form.
func (s Subject) ask(queries []string) (all []Request) {
	for _, pattern := range mounted() {
		method, path, hasMethod := strings.Cut(pattern, " ")
		if !hasMethod {
			method, path = http.MethodGet, pattern
		}
		if serviceOf(pattern) != nil {
			continue
		}
		for _, target := range s.fill(path) {
			for _, query := range queries {
				r := Request{Route: pattern, Method: method, Target: target + "?" + query}
				if method != http.MethodGet {
					r.Target, r.ContentType, r.Body = target, "application/x-www-form-urlencoded", query
				}
				if all = append(all, r); isFixed(path) {
					break
				}
			}
		}
	}
	return all
}

// isFixed reports whether a path's answer takes no parameter: it is a page, a page's file or a node's own route.
func isFixed(path string) bool {
	return strings.Count(path, "/") == 1 || strings.HasPrefix(path, "/ui/") && strings.Count(path, "/") == 2
}

var wildcard = regexp.MustCompile(`\{[^}]*\}`)

// fill returns a path with each value that its wildcard may have.
func (s Subject) fill(path string) (targets []string) {
	var labels, tags []string
	for _, key := range slices.Concat(s.Keys, s.Dimensions, []string{"http.route", "service.version"}) {
		labels, tags = append(labels, strings.ReplaceAll(key, ".", "_")), append(tags, "."+key+"/values")
	}
	values := map[string][]string{
		"": {""}, "{$}": {""}, "{service}": {s.Service}, "{id}": {s.Trace},
		"{name}":      append(labels, "job", "calls"),
		"{values...}": append(tags, "name/values", "statusMessage/values", "event:name/values", "instrumentation:name/values"),
	}[wildcard.FindString(path)]
	if values == nil {
		values = []string{s.Service} // Unanswered will tell if that does not do
	}
	for _, value := range values {
		targets = append(targets, wildcard.ReplaceAllLiteralString(path, value))
	}
	return targets
}

// Answer sends a request, and returns the status and all that came back: the headers, and the body without its compression.
// If the request fails, so does the test. Any goroutine may call it.
func Answer(t testing.TB, client *http.Client, center string, r Request) (int, []byte) {
	request, err := http.NewRequestWithContext(t.Context(), r.Method, center+r.Target, strings.NewReader(r.Body))
	var resp *http.Response
	if err == nil {
		request.Header.Set("Content-Type", r.ContentType)
		resp, err = client.Do(request)
	}
	if err != nil {
		t.Error(r, err)
		return 0, nil
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	var unzipping error
	if profile, notOne := gzip.NewReader(bytes.NewReader(body)); notOne == nil {
		body, unzipping = io.ReadAll(profile)
	}
	if err := cmp.Or(err, unzipping); err != nil {
		t.Error(r, err)
	}
	return resp.StatusCode, fmt.Append(body, resp.Header, resp.Trailer)
}

// those returns the requests that pass a test, which gets each one's place. It tries several
// at a time, since a search or a look-up waits some seconds for a region that is down.
func those(requests []Request, passes func(i int) bool) (passing []Request) {
	const atOnce = 16
	var g errgroup.Group
	g.SetLimit(atOnce)
	passed := make([]bool, len(requests))
	for i := range requests {
		g.Go(func() error { passed[i] = passes(i); return nil })
	}
	_ = g.Wait()
	for i, r := range requests {
		if passed[i] {
			passing = append(passing, r)
		}
	}
	return passing
}

// Showing returns those of some requests to a center whose answers have a word.
func Showing(t testing.TB, client *http.Client, center, word string, requests []Request) []Request {
	return those(requests, func(i int) bool {
		_, answer := Answer(t, client, center, requests[i])
		return bytes.Contains(answer, []byte(word))
	})
}

// Unanswered returns the routes that refuse all of some requests. Such a route could leak unseen, so it needs a query here that it takes.
// Routes that only refuse, as an RPC that is not implemented does, are left out.
func Unanswered(t testing.TB, client *http.Client, center string, requests []Request) (routes []string) {
	answered := map[string]bool{"GET /tempo/": true}
	for _, r := range requests {
		if !answered[r.Route] && r.ContentType != grpcType { // whose status is always 200
			status, _ := Answer(t, client, center, r)
			answered[r.Route], routes = status == http.StatusOK || status == http.StatusNotImplemented, append(routes, r.Route)
		}
	}
	return slices.Compact(slices.DeleteFunc(routes, func(route string) bool { return answered[route] }))
}

var traceID = regexp.MustCompile(`"[0-9a-f]{32}"`)

// Finding returns the searches for a value that find a trace, on any route. An answer need not show a value to give it away:
// an index that was made before its key was dropped would confirm a guess. A route that also finds a value which nobody sent ignores the search.
func (s Subject) Finding(t testing.TB, client *http.Client, center, value string) []Request {
	finds := func(r Request) bool {
		_, answer := Answer(t, client, center, r)
		return traceID.Match(answer)
	}
	searches, decoys := s.ask(s.searches(value)), s.ask(s.searches("nobody-sent-this"))
	return those(searches, func(i int) bool { return finds(searches[i]) && !finds(decoys[i]) })
}

func parameter(name string, value any) string { return name + "=" + url.QueryEscape(fmt.Sprint(value)) }
