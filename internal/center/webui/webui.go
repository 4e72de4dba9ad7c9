// Package webui serves the center's web pages, and the JSON that only they read.
// The pages' source is in ui/, and dist/ is built from it. See docs/reference/ui.md.
package webui

import (
	"bytes"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
)

//go:embed dist
var dist embed.FS

// policy lets a page load nothing but this server's own files.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'self'; frame-ancestors 'none'"

// pages are one level deep, so that their relative links also work behind a proxy's prefix.
var pages = []string{"{$}", "service", "trees", "attributes", "values", "traces", "trace", "profile"}

// callTreesAtOnce is half of the least number of turns that the engine has for one service. Each answer takes two, and one waits for the other.
const callTreesAtOnce = 8

// handler answers one JSON route.
type handler = func(*http.Request, query.Filter) (any, error)

type server struct {
	engine  *query.Engine
	archive *archive.Archive
	// These limit how many of each are made at once.
	overviews, summaries, callTrees, onsets *semaphore.Weighted

	needsModels bool // see ofModels
}

// Mount adds the pages and their routes to mux.
func Mount(mux *http.ServeMux, e *query.Engine, a *archive.Archive) {
	handle := func(path string, h http.Handler) { mux.Handle("GET /"+path, gzhttp.GzipHandler(h)) }
	for _, page := range pages {
		handle(page, file("index.html"))
	}
	files, _ := fs.ReadDir(dist, "dist") // it is embedded
	for _, f := range files {
		handle("ui/"+f.Name(), file(f.Name()))
	}
	s := &server{
		engine: e, archive: a, overviews: semaphore.NewWeighted(4), summaries: semaphore.NewWeighted(16),
		callTrees: semaphore.NewWeighted(callTreesAtOnce), onsets: semaphore.NewWeighted(8),
	}
	const search = "errors min_duration max_duration key value empty limit "
	for name, route := range map[string]struct {
		answer     handler
		parameters string // besides pageParameters
	}{
		"status": {s.status, ""}, "windows": {s.windows, ""}, "services": {s.services, ""}, "changes": {s.changes, "compare since around"},
		"series": {s.series, ""}, "breakdown": {s.breakdown, "by"}, "trees": {s.trees, ""}, "attributes": {s.attributes, ""},
		"profile": {s.profile, "version base_version type"}, "keys": {s.keys, ""}, "values": {s.values, "focus_from focus_to key"},
		"traces": {s.traces, search + "shape"}, "real": {s.realTraces, search + "refused"}, "trace": {s.trace, "id"},
	} {
		h := api.JSON(checked(route.answer)).OwnKeys(e).Only(strings.Fields(pageParameters + route.parameters)...)
		handle("ui/api/"+name, api.Answering(e, h))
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
