package signin

import (
	"net/http"
	"net/http/cookiejar"
	"slices"
	"strings"
	"testing"
)

// Each case signs in a user who is in no group and has no listed address, with some claims changed as a real provider would send them.
func TestARoleComesOnlyFromWhatTheProviderVouchesFor(t *testing.T) {
	type said = map[string]any
	const kim, investigator, viewer = "kim@example.net", "real=true", "real=false"
	s := newSite(t)
	for name, c := range map[string]struct {
		token, userInfo said
		status          int
		texts           []string
	}{
		"a stranger":            {said{"email": "someone@gmail.com"}, nil, 403, nil},
		"a listed domain":       {said{"email": "lee@Example.net"}, nil, 200, []string{viewer}},
		"a longer domain":       {said{"email": "lee@notexample.net"}, nil, 403, nil},
		"a domain in the name":  {said{"email": "lee@example.net@elsewhere.org"}, nil, 403, nil},
		"a listed address":      {said{"email": "Kim@example.net", "email_verified": "true"}, nil, 200, []string{investigator}},
		"a look-alike":          {said{"email": "\u212aim@example.net"}, nil, 200, []string{viewer}},
		"no word on an address": {said{"email": kim, "email_verified": nil}, nil, 403, []string{"has not verified"}},
		"an unverified address": {said{"email": kim, "email_verified": false, "groups": "staff"}, nil, 200, []string{"id:guest " + viewer, "has not verified"}},
		"a name as an address":  {said{"preferred_username": kim, "upn": kim, "name": "id:7"}, nil, 403, nil},
		"an id as an address":   {said{"email": "id:7"}, nil, 403, nil},
		"an address as an id":   {said{"sub": kim, "email": nil}, nil, 403, nil},

		"Entra, not the owner": {said{"email": kim, "email_verified": nil, "xms_edov": false}, nil, 403, []string{"has not verified"}},
		"Entra, the owner":     {said{"email": kim, "email_verified": nil, "xms_edov": true}, nil, 200, []string{investigator}},
		"Entra, by object id":  {said{"oid": "7", "email_verified": nil}, nil, 200, []string{"id:7 " + investigator}},
		"Entra, groups as ids": {said{"email": "lee@example.net", "groups": []string{"4f1c"}}, nil, 200, []string{viewer, "4f1c"}},
		"Entra, many groups":   {said{"email": "lee@example.net", "_claim_names": said{"groups": "src1"}, "_claim_sources": said{"src1": said{}}}, nil, 200, []string{viewer, "too many"}},

		"Keycloak, a group":    {said{"groups": []string{"/sre"}}, nil, 200, []string{investigator}},
		"Keycloak, a subgroup": {said{"groups": []string{"/guests/sre", "/sre/alumni"}}, nil, 403, []string{"/guests/sre"}},

		"Okta, groups":          {nil, said{"sub": "guest", "groups": []string{"sre"}}, 200, []string{investigator}},
		"Okta, an address":      {said{"email": kim, "email_verified": nil}, said{"sub": "guest", "email": kim, "email_verified": true}, 200, []string{investigator}},
		"Okta, another address": {said{"email": kim, "email_verified": nil}, said{"sub": "guest", "email": "a@b.org", "email_verified": true}, 403, nil},
		"Okta, another user":    {nil, said{"sub": "ida", "groups": []string{"sre"}}, 403, []string{"another user"}},
		"Okta, down":            {said{"email": "lee@example.net"}, nil, 200, []string{viewer, "UserInfo endpoint failed"}},

		"more than a cookie holds": {said{"groups": append(slices.Repeat([]string{strings.Repeat("<", 40)}, 500), "sre")}, nil, 200, []string{investigator}},
	} {
		t.Run(name, func(t *testing.T) {
			s := site{T: t, Provider: s.Provider, url: s.url}
			s.Changes, s.UserInfo = c.token, c.userInfo
			for _, text := range append(c.texts, "") {
				jar, _ := cookiejar.New(nil)
				browser := &http.Client{Jar: jar}
				at := s.want(browser, s.url, http.Header{"Accept": {"text/html"}}, 200, "user=guest")
				end, _ := http.NewRequest(http.MethodGet, s.want(browser, at+"&user=guest", http.Header{}, c.status, text), nil)
				for _, cookie := range jar.Cookies(end.URL) {
					if n := len(cookie.String()); n > 4000 {
						t.Errorf("a browser would drop a cookie of %d bytes", n)
					}
				}
			}
		})
	}
}

func TestGoogleVouchesOnlyForAccountsThatItOrACompanyManages(t *testing.T) {
	for _, c := range []struct {
		email, hd string
		want      bool
	}{{"kim@example.net", "example.net", true}, {"kim@gmail.com", "", true}, {"kim@example.net", "", false}} {
		said := claims{"iss": "https://accounts.google.com", "email": c.email, "email_verified": true, "hd": c.hd}
		if got := said.address(); (got == c.email) != c.want {
			t.Errorf("%v gives the address %q", said, got)
		}
	}
}
