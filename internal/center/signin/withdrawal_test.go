package signin

import (
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"testing"

	"tracefold/internal/node/access"
	"tracefold/internal/testenv"
)

func TestSigningOutEndsEveryCopyOfASession(t *testing.T) {
	testenv.KnownBug(t, "X1384", `got 200 "ida@example.com real=true`)
	s := newSite(t)
	jar, _ := cookiejar.New(nil)
	browser := &http.Client{Jar: jar}
	at := s.want(browser, s.url, http.Header{"Accept": {"text/html"}}, 200, "user=ida")
	s.want(browser, at+"&user=ida", http.Header{"Accept": {"text/html"}}, 200, "real=true")
	address, _ := url.Parse(s.url)
	copied, _ := cookiejar.New(nil)
	copied.SetCookies(address, jar.Cookies(address))

	resp, err := browser.Post(s.url+signOutPath, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		t.Fatalf("signing out gives %s", resp.Status)
	}
	s.want(&http.Client{Jar: copied}, s.url, http.Header{}, 401, "not signed in")
}

// A token that is in both files is a viewer's, so whoever removes it from the viewers' file means to end it.
func TestRemovingAViewersTokenNeverRaisesItsRole(t *testing.T) {
	testenv.KnownBug(t, "X1385", `the removed token may use real traces`)
	viewers, mayUse := []string{"both"}, false
	gate := Gate{Full: access.Guard{Tokens: func() []string { return []string{"both"} }}, ViewerTokens: func() []string { return viewers }}
	handler := gate.Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { mayUse = UseRealTraces(r.Context(), "test") == nil }))
	ask := func() {
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header.Set("Authorization", "Bearer both")
		handler.ServeHTTP(httptest.NewRecorder(), r)
	}
	if ask(); mayUse {
		t.Fatal("a token that is in both files is an investigator's")
	}
	viewers = nil
	if ask(); mayUse {
		t.Error("the removed token may use real traces")
	}
}
