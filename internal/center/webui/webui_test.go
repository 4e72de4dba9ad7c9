package webui

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
)

func TestPagesComeWithAPolicyAndNameNoOtherHost(t *testing.T) {
	mux, engine := http.NewServeMux(), querytest.New(t, ledger.Config{}).Engine
	Mount(mux, engine, nil)
	request := func(path string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		return w
	}
	for _, path := range []string{"/", "/service?service=x", "/trace?id=1", "/ui/app.js", "/ui/app.css", "/ui/licenses.txt"} {
		w := request(path)
		if w.Code != http.StatusOK || !strings.HasPrefix(w.Header().Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s: %d %v", path, w.Code, w.Header())
		}
		again, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
		r.Header.Set("If-None-Match", w.Header().Get("ETag"))
		if mux.ServeHTTP(again, r); again.Code != http.StatusNotModified {
			t.Errorf("%s again: %d", path, again.Code)
		}
	}
	if w := request("/nothing"); w.Code != http.StatusNotFound {
		t.Errorf("an unknown page: %d", w.Code)
	}
	for _, name := range []string{"index.html", "app.js", "app.css"} {
		body, _ := fs.ReadFile(dist, "dist/"+name)
		for _, url := range regexp.MustCompile(`https?://[\w.]+`).FindAllString(string(body), -1) {
			if url != "http://www.w3.org" { // XML namespaces
				t.Errorf("%s names %s", name, url)
			}
		}
	}
}
