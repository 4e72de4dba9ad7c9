package signin

import (
	"net/http"
	"net/http/cookiejar"
	"testing"
)

func TestAWrongURLEndsInAMessageAndNotInALoop(t *testing.T) {
	s := newSite(t)
	for _, path := range []string{callbackPath, "/tracefold"} {
		s.want(http.DefaultClient, s.url+path+signInPath+"?to=/", http.Header{"Accept": {"text/html"}}, 404, "sign_in.oidc.url")
	}
}

func TestAWrongSecretIsNamedAsTheCause(t *testing.T) {
	s := newSite(t)
	s.gate.OIDC.ClientSecret += "\nthe-next-secret-on-a-second-line"
	jar, _ := cookiejar.New(nil)
	browser := &http.Client{Jar: jar}
	at := s.want(browser, s.url, http.Header{"Accept": {"text/html"}}, 200, "user=ida")
	s.want(browser, at+"&user=ida", http.Header{}, 502, "client_secret_file")
}
