package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAnOperatorMovesOnAndReportsBadAnswers(t *testing.T) {
	behind := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer behind.Close()
	good := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("service") == "a&b" && r.FormValue("from") == "3600" && r.Header.Get("Authorization") == "Bearer secret" {
			_, _ = io.WriteString(w, `{"operations": [{}], "edges": []}`)
		}
	}))
	defer good.Close()
	o := &operator{
		client: client{options: &options{Center: []string{behind.URL, good.URL}, Token: "secret", Range: time.Hour}, http: good.Client()},
		scene:  &scene{services: []string{"busy", "a&b"}},
	}
	o.end.Store(7200)
	r := &results{rows: map[[2]string]*row{}}
	for _, asked := range routes[:4] { // operations, edges, windows and a pprof
		o.ask(t.Context(), asked, "rare", r)
	}
	if sum := r.rows[[2]string{total + string(oneService), "all"}]; len(sum.took) != 4 || sum.moves != 1 || sum.empty != 1 || sum.errors != 2 {
		t.Errorf("got %+v, want 4 requests, of which 1 moved, 1 was empty and 2 were malformed", sum)
	}
	if r.print(io.Discard) == nil {
		t.Error("the report hides the failures")
	}
}
