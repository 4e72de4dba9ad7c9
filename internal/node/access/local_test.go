package access

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAPageOfAnotherSiteCannotUseAPortOnLoopback(t *testing.T) {
	port := LocalOnly(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), []string{"Proxy.example"})
	for _, c := range []struct {
		host, origin, site, dest string
		served                   bool
	}{
		{host: "127.0.0.1:7400", served: true},
		{host: "LOCALHOST.:7400", served: true},
		{host: "[::1]", served: true},
		{host: "", served: true},
		{host: "0.0.0.0:7400", origin: "http://0.0.0.0:7400", served: true},
		{host: "127.0.0.1:7400", origin: "http://localhost:5173", site: "cross-site", dest: "empty", served: true},
		{host: "proxy.example", origin: "https://proxy.example", site: "same-origin", served: true},
		{host: "localhost:7400", site: "cross-site", dest: "document", served: true}, // a link

		{host: "other.example:7400"},
		{host: "other.example:7400", origin: "http://other.example:7400", site: "same-origin"},
		{host: "localhost.other.example"},
		{host: "127.0.0.1.other.example"},
		{host: "localhost:7400", origin: "http://other.example"},
		{host: "localhost:7400", origin: "http://other.example", site: "cross-site", dest: "document"}, // a form
		{host: "localhost:7400", origin: "http://192.0.2.7"},
		{host: "localhost:7400", origin: "null"},
		{host: "localhost:7400", site: "cross-site", dest: "image"},
		{host: "localhost:7400", site: "cross-site", dest: "iframe"},
	} {
		r, answer := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		r.Host, r.Header = c.host, http.Header{"Origin": {c.origin}, "Sec-Fetch-Site": {c.site}, "Sec-Fetch-Dest": {c.dest}}
		if port.ServeHTTP(answer, r); (answer.Code == http.StatusOK) != c.served {
			t.Errorf("%+v: answered %d %s", c, answer.Code, answer.Body)
		}
	}
}
