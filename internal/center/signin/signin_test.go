package signin

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/signin/signintest"
	"tracefold/internal/node/access"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
)

// site is a gate with every way in. Behind it, each route says who asks, and whether they may use real traces.
type site struct {
	*testing.T
	*signintest.Provider
	gate Gate
	etcd *coord.Mem
	url  string
}

func newSite(t *testing.T) *site {
	server, provider := httptest.NewUnstartedServer(nil), signintest.New(t)
	only := func(token string) func() []string { return func() []string { return []string{token} } }
	s := &site{T: t, Provider: provider, url: "http://" + server.Listener.Addr().String()}
	s.gate = Gate{Full: access.Guard{Tokens: only("full")}, ViewerTokens: only("less"), ProxyTokens: only("proxy"), SignIn: config.SignIn{
		OIDC:    &config.OIDC{Issuer: provider.URL, ClientID: signintest.ClientID, ClientSecret: signintest.ClientSecret, URL: s.url + "/"},
		Proxy:   &config.Proxy{UserHeader: "x-user", GroupsHeader: "x-groups"},
		Viewers: []string{"group:staff", "domain:example.net"}, Investigators: []string{"group:sre", "boss", "kim@example.net", "id:7"},
	}}
	s.etcd = coord.NewMem(3)
	s.gate.Ended = FollowEndedSessions(t.Context(), s.etcd.Join(t.Context(), coord.Member{Name: "a", ID: "a"}))
	server.Config.Handler = s.gate.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := UseRealTraces(r.Context(), "test")
		fmt.Fprint(w, r.Context().Value(visitKey{}).(visit).Name, " real=", err == nil, " ", r.URL, " ", err)
	}))
	server.Start()
	t.Cleanup(server.Close)
	return s
}

// want requires the status and a part of the text of an answer, and returns the URL that gave it.
func (s *site) want(client *http.Client, url string, header http.Header, status int, text string) string {
	s.Helper()
	req, _ := http.NewRequest(http.MethodGet, url, nil)
	req.Header = header
	resp, err := client.Do(req)
	if err != nil {
		s.Fatal(err)
	}
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); resp.StatusCode != status || !strings.Contains(string(body), text) {
		s.Errorf("%.80v: got %d %q, want %d %q", header, resp.StatusCode, body, status, text)
	}
	return resp.Request.URL.String()
}

func TestWhoIsAdmittedInWhichRole(t *testing.T) {
	s := newSite(t)
	ida := func(claim string, value any) string { return s.Token("ida", map[string]any{claim: value}) }
	several := []string{signintest.ClientID, "account"}
	vic, idas := strings.Split(s.Token("vic", nil), "."), strings.Split(s.Token("ida", nil), ".")
	for _, c := range []struct {
		token  string
		users  []string
		groups string
		status int
		text   string
	}{
		{"", nil, "", 401, "not signed in"},
		{"wrong", nil, "", 401, "not signed in"},
		{"full", nil, "", 200, "a18b869b real=true"},
		{"less", nil, "sre", 200, "real=false"},

		{"proxy", []string{"boss"}, "", 200, "boss real=true"},
		{"proxy", []string{"a"}, "staff, sre", 200, "a real=true"},
		{"proxy", []string{"group:sre"}, "staff,boss", 200, "real=false"},
		{"proxy", []string{"a"}, "", 403, "not among"},
		{"proxy", nil, "sre", 403, "one user"},
		{"proxy", []string{"boss", "a"}, "", 403, "one user"},
		{"", []string{"boss"}, "sre", 403, "only the proxy"},
		{"less", []string{"boss"}, "sre", 403, "only the proxy"},
		{"full", []string{"boss"}, "", 403, "only the proxy"},

		{s.Token("ida", nil), nil, "", 200, "ida@example.com real=true"},
		{ida("groups", "sre"), nil, "", 200, "real=true"},
		{s.Token("vic", nil), nil, "", 200, "vic@example.com real=false"},
		{s.Token("guest", nil), nil, "", 403, "not among"},
		{ida("exp", time.Now().Unix()-1), nil, "", 401, "expired"},
		{ida("aud", "another"), nil, "", 401, "audience"},
		{ida("azp", signintest.ClientID), nil, "", 200, "real=true"},
		{s.Token("ida", map[string]any{"aud": several, "azp": signintest.ClientID}), nil, "", 200, "real=true"},
		{s.Token("ida", map[string]any{"aud": several, "azp": "wiki"}), nil, "", 401, "another application"}, // X1075
		{s.Token("ida", map[string]any{"aud": several, "azp": "ida"}), nil, "", 401, "another application"},
		{ida("aud", several), nil, "", 401, "another application"},
		{ida("azp", "wiki"), nil, "", 401, "another application"},
		{ida("client_id", "wiki"), nil, "", 401, "another application"},
		{ida("cid", "wiki"), nil, "", 401, "another application"},
		{ida("appid", "wiki"), nil, "", 401, "another application"},
		{ida("azp", "ida"), nil, "", 200, "real=true"},
		{ida("azp", "ida@example.com"), nil, "", 200, "real=true"},
		{ida("iss", s.URL+"/another"), nil, "", 401, "different provider"},
		{ida("email_verified", false), nil, "", 200, "id:ida real=true"}, // by her group alone
		{ida("email", nil), nil, "", 200, "id:ida real=true"},
		{ida("sub", nil), nil, "", 401, "no subject"},
		{signintest.New(t).Token("ida", map[string]any{"iss": s.URL}), nil, "", 401, "signature"},
		{vic[0] + "." + idas[1] + "." + vic[2], nil, "", 401, "signature"},
		{base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + idas[1] + ".", nil, "", 401, "not valid"},
	} {
		s.want(http.DefaultClient, s.url, http.Header{"Authorization": {"Bearer " + c.token}, "X-User": c.users, "X-Groups": {c.groups}}, c.status, c.text)
	}
	if err := UseRealTraces(t.Context(), "test"); !errors.Is(err, query.ErrForbidden) {
		t.Errorf("a context without a user gives %v", err)
	}
}

func TestASessionComesOnlyFromTheBrowsersOwnSignIn(t *testing.T) {
	s := newSite(t)
	page := func() http.Header { return http.Header{"Accept": {"text/html"}} }
	begin := func(path string) (browser *http.Client, atProvider string) {
		jar, _ := cookiejar.New(nil)
		browser = &http.Client{Jar: jar}
		return browser, s.want(browser, s.url+path, page(), 200, "user=ida")
	}
	browser, at := begin("/trace?id=7")
	s.want(browser, at+"&user=ida", page(), 200, "ida@example.com real=true /trace?id=7")
	s.want(browser, at+"&user=vic", page(), 400, "did not begin")

	browser, at = begin(signInPath + "?to=0/elsewhere")
	s.want(http.DefaultClient, at+"&user=ida", page(), 400, "did not begin")
	if end := s.want(browser, at+"&user=vic", page(), 200, "real=false"); end != s.url+"/" {
		t.Errorf("the sign-in ended at %s", end)
	}
	browser, at = begin("/")
	s.want(browser, strings.Replace(at, "nonce=", "nonce=x", 1)+"&user=ida", page(), 401, "another sign-in")
	browser, at = begin("/")
	s.want(browser, at+"&user=guest", page(), 403, "not among")
	s.want(browser, s.url, http.Header{}, 401, "not signed in")

	session := func(c cookies, name string, life time.Duration) http.Header {
		w := httptest.NewRecorder()
		c.set(w, name, person{Name: "boss"}, life)
		cookie, _ := http.ParseSetCookie(w.Header().Get("Set-Cookie"))
		return http.Header{"Cookie": {sessionCookie + "=" + cookie.Value}}
	}
	otherNode := newProvider(s.gate).cookies
	s.want(http.DefaultClient, s.url, session(otherNode, sessionCookie, time.Hour), 200, "boss")
	s.want(http.DefaultClient, s.url, session(otherNode, sessionCookie, -time.Second), 401, "not signed in")
	s.want(http.DefaultClient, s.url, session(otherNode, attemptCookie, time.Hour), 401, "not signed in")
	s.want(http.DefaultClient, s.url, session(cookies{"a guess", otherNode.site}, sessionCookie, time.Hour), 401, "not signed in")
}

func TestTokensWorkWhileTheProviderIsDown(t *testing.T) {
	s := newSite(t)
	s.gate.OIDC.Issuer += "/down"
	s.want(http.DefaultClient, s.url, http.Header{"Accept": {"text/html"}}, 502, "asking the identity provider")
	s.want(http.DefaultClient, s.url, http.Header{"Authorization": {"Bearer full"}}, 200, "real=true")
	s.gate.OIDC.Issuer = s.URL
	s.want(http.DefaultClient, s.url, http.Header{"Accept": {"text/html"}}, 200, "user=ida")
}
