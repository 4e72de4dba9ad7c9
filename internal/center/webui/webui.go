// Package webui serves the center's web pages, and the JSON that only they read.
// It lays out lists of traces and their waterfalls itself. Every other figure comes from package analysis.
//
// The pages' source is in ui/, and dist/ is built from it. See docs/reference/ui.md.
package webui

import (
	"bytes"
	"embed"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/zeebo/xxh3"

	"tracefold/internal/center/analysis"
	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/costs"
	"tracefold/internal/center/query"
	"tracefold/internal/center/recent"
)

//go:embed dist
var dist embed.FS

// policy lets a page load nothing but this server's own files.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'self'; frame-ancestors 'none'"

// pages are one level deep, so that their relative links also work behind a proxy's prefix.
var pages = []string{"{$}", "service", "trees", "attributes", "values", "traces", "search", "trace", "profile", "costs"}

// server answers the pages' routes for traces.
type server struct {
	engine  *query.Engine
	archive *archive.Archive
}

// Mount is MountLive for a center without live counts.
func Mount(mux *http.ServeMux, e *query.Engine, a *archive.Archive) { MountLive(mux, e, a, nil) }

// MountLive adds the pages and their routes to mux.
func MountLive(mux *http.ServeMux, e *query.Engine, a *archive.Archive, live *recent.Store) {
	handle := func(path string, h http.Handler) { mux.Handle("GET /"+path, gzhttp.GzipHandler(h)) }
	for _, page := range pages {
		handle(page, file("index.html"))
	}
	files, _ := fs.ReadDir(dist, "dist") // it is embedded
	for _, f := range files {
		handle("ui/"+f.Name(), file(f.Name()))
	}
	s, figures := &server{e, a}, analysis.New(e)
	routes := figures.PageRoutes()
	routes["traces"], routes["real"], routes["trace"] = figures.PageRoute(s.traces), figures.PageRoute(s.realTraces), figures.PageRoute(s.trace)
	routes["edges"] = figures.PageRoute(api.EdgesOf(e))
	routes["model_costs"], routes["intake_costs"] = figures.PageRoute(costs.InModels(e)), figures.PageRoute(costs.AtIntake(a))
	maps.Copy(routes, figures.LiveRoutes(live))
	for name, route := range routes {
		handle("ui/api/"+name, api.Answering(e, route.Taking(parametersOf(name)...)))
	}
}

func file(name string) http.HandlerFunc {
	body, err := dist.ReadFile("dist/" + name)
	if err != nil {
		panic(err)
	}
	tag := fmt.Sprintf(`"%x"`, xxh3.Hash(body))
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		h.Set("ETag", tag)
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(body))
	}
}
