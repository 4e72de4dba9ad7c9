package signin

import (
	"errors"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"runtime"
	"testing"
	"time"

	"tracefold/internal/node/coord"
)

// signedIn returns a browser with a new session of an investigator.
func (s *site) signedIn() *http.Client {
	jar, _ := cookiejar.New(nil)
	browser := &http.Client{Jar: jar}
	at := s.want(browser, s.url, http.Header{"Accept": {"text/html"}}, 200, "user=ida")
	s.want(browser, at+"&user=ida", http.Header{"Accept": {"text/html"}}, 200, "real=true")
	return browser
}

func (s *site) signOut(browser *http.Client, want int) {
	s.Helper()
	resp, err := browser.Post(s.url+signOutPath, "", nil)
	if err != nil {
		s.Fatal(err)
	}
	if resp.Body.Close(); resp.StatusCode != want {
		s.Fatalf("signing out gives %s", resp.Status)
	}
}

func TestSigningOutEndsEveryCopyOfASession(t *testing.T) {
	s := newSite(t)
	// A cookie holds for every port of its host, so the same browsers can ask further nodes.
	node := func(name string) (*EndedSessions, string) {
		gate := s.gate
		gate.Ended = FollowEndedSessions(t.Context(), s.etcd.Join(t.Context(), coord.Member{Name: name, ID: name}))
		server := httptest.NewServer(gate.Handler(http.NotFoundHandler()))
		t.Cleanup(server.Close)
		return gate.Ended, server.URL + "/ui/api/user"
	}
	ended, running := node("b")
	browser, other := s.signedIn(), s.signedIn()
	address, _ := url.Parse(s.url)
	jar, _ := cookiejar.New(nil)
	jar.SetCookies(address, browser.Jar.Cookies(address))
	copied := &http.Client{Jar: jar}
	s.want(copied, running, http.Header{}, 200, "investigator")

	s.signOut(browser, http.StatusOK)
	for len(ended.all()) == 0 || len(s.gate.Ended.all()) == 0 {
		runtime.Gosched()
	}
	_, later := node("c")
	for _, at := range []string{s.url + "/ui/api/user", running, later} {
		s.want(copied, at, http.Header{}, 401, "not signed in")
		s.want(other, at, http.Header{}, 200, "investigator")
	}
}

func TestSigningOutSaysSoIfTheGroupCannotBeTold(t *testing.T) {
	s := newSite(t)
	browser := s.signedIn()
	s.etcd.SetFault(func(string, bool) error { return errors.New("no quorum") })
	s.signOut(browser, http.StatusServiceUnavailable)
	s.want(browser, s.url, http.Header{}, 200, "real=true")
}

func TestSigningOutForgetsOnlySessionsThatHaveExpired(t *testing.T) {
	kv := coord.NewMem(3).Join(t.Context(), coord.Member{Name: "a", ID: "a"})
	until := func(id string, in time.Duration) coord.Op {
		return coord.Put(endedPrefix+id, time.Now().Add(in).AppendFormat(nil, time.RFC3339))
	}
	if _, err := kv.Txn(t.Context(), nil, until("expired", -time.Hour), until("valid", time.Hour)); err != nil {
		t.Fatal(err)
	}
	if err := FollowEndedSessions(t.Context(), kv).add(t.Context(), "new"); err != nil {
		t.Fatal(err)
	}
	if now := FollowEndedSessions(t.Context(), kv); now.has("expired") || !now.has("valid") || !now.has("new") {
		t.Errorf("the list is %q", now.all())
	}
}
