package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/signin/signintest"
	"tracefold/internal/edge"
	"tracefold/internal/node/config"
	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
	"tracefold/test/routes"
)

// realPrefix starts the ids of the real traces of a test of roles.
const realPrefix = "feedfacefeedface"

// realSpanID is the id of each of their spans. No request names it, so an answer cannot merely repeat it.
const realSpanID = 0x5e5e5e5e5e5e5e5e

// upWithRoles starts a center with sign-in and the tokens "full" and "less", and sends it failing traces until a window with some is applied.
func upWithRoles(t *testing.T) *system {
	testenv.Long(t)
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1, Settings: config.Node{SampleOneIn: 1}})
	file := configPath(s.centers()[0])
	for name, secret := range map[string]string{"full.token": "full", "viewer.token": "less", "oidc.secret": signintest.ClientSecret} {
		s.must(os.WriteFile(filepath.Join(filepath.Dir(file), name), []byte(secret+"\n"), 0o600))
	}
	for key, value := range map[string]any{"token_file": "full.token", "viewer_token_file": "viewer.token", "sign_in": config.SignIn{
		OIDC:    &config.OIDC{Issuer: signintest.New(t).URL, ClientID: signintest.ClientID, ClientSecretFile: "oidc.secret", URL: s.center},
		Viewers: []string{"group:staff"}, Investigators: []string{"group:sre"},
	}} {
		s.must(config.Set(file, key, value))
	}
	s.kill(s.centers()...)
	s.restart(s.centers()...)
	var n byte
	s.await("a window is applied", func() bool {
		id := span.TraceID{0xfe, 0xed, 0xfa, 0xce, 0xfe, 0xed, 0xfa, 0xce, 15: n}
		s.insist("/v1/traces", "application/x-protobuf", exacttest.Request("shop", exacttest.Span{Trace: id, ID: realSpanID, Name: "pay", End: time.Now(), Duration: time.Millisecond, Failed: true}))
		n++
		time.Sleep(500 * time.Millisecond)
		_, operations := s.askAs("full", "/tracefold/v1/operations?service=shop")
		return strings.Contains(operations, `"pay"`)
	})
	return s
}

func (s *system) askAs(token, path string) (status int, body string) {
	req, err := http.NewRequest(http.MethodGet, s.center+path, nil)
	s.must(err)
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	s.must(err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	s.must(err)
	return resp.StatusCode, string(text)
}

func (s *system) usesOfRealTraces(user string) int {
	log, err := os.ReadFile(s.centers()[0].Log)
	s.must(err)
	return strings.Count(string(log), "Real traces were used user="+user)
}

func TestAViewerReachesNoRealSpanByAnyRoute(t *testing.T) {
	s := upWithRoles(t)
	if status, body := (&system{t: t, center: "http://" + s.edges()[0].HTTP}).askAs("", edge.StatusPath); status != http.StatusOK {
		t.Errorf("an edge's status is %d %.300s", status, body)
	}
	id, from, to := realPrefix+"0000000000000000", time.Now().Add(-3*time.Minute).UTC(), time.Now().UTC()
	ours := fmt.Sprintf("service=shop&from=%d&to=%d", from.Unix(), to.Unix())
	isReal := func(body string) bool {
		return strings.Contains(body, realPrefix) || strings.Contains(body, "/u36zv7t+s")
	} // in hex or base64
	for path, forViewer := range map[string]int{
		"/tracefold/v1/real/traces?" + ours:                 403,
		"/tracefold/v1/real/traces/" + id:                   403,
		"/tracefold/v1/real/traces/" + id + "?recall=false": 403,
		"/ui/api/real?" + ours:                              403,
		"/ui/api/trace?id=" + id:                            403,
		"/api/traces/" + id:                                 403,
		"/api/v3/traces/" + id:                              403,

		"/api/traces?service=shop": 200,
		"/api/v3/traces?query.service_name=shop&query.start_time_min=" + from.Format(time.RFC3339) + "&query.start_time_max=" + to.Format(time.RFC3339): 200,
	} {
		if status, body := s.askAs("less", path); status != forViewer || isReal(body) || status == 403 && !strings.Contains(body, "investigator") {
			t.Errorf("%s gives a viewer %d %.300s", path, status, body)
		}
		logged := s.usesOfRealTraces("a18b869b by=token")
		eventually(t, path+" gives an investigator a real span, and logs that", func() bool {
			status, body := s.askAs("full", path)
			return status == http.StatusOK && isReal(body) && s.usesOfRealTraces("a18b869b by=token") > logged
		})
		if status, body := s.askAs("less", path); status != forViewer || isReal(body) {
			t.Errorf("after an investigator has asked, %s gives a viewer %d %.300s", path, status, body)
		}
	}
}

// bearing sends a token with each request.
type bearing string

func (token bearing) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+string(token))
	return http.DefaultTransport.RoundTrip(r)
}

// The requests come from what the center mounts, so this covers a route that is added later.
func TestEveryRouteObeysTheRoles(t *testing.T) {
	s := upWithRoles(t)
	now := time.Now().Unix()
	requests := routes.Subject{Service: "shop", Operation: "pay", Trace: realPrefix + "0000000000000000", From: now - 180, To: now + 1}.Requests()
	showingReal := func(token string) (patterns []string) {
		for _, r := range requests {
			_, answer := routes.Answer(t, &http.Client{Transport: bearing(token)}, s.center, r)
			marks := []string{"5e5e5e5e5e5e5e5e", "Xl5eXl5eXl4", "^^^^^^^^"} // in hex, in base64 and as bytes
			if !strings.Contains(r.String(), realPrefix) {
				marks = append(marks, realPrefix, "/u36zv7t+s")
			}
			if slices.ContainsFunc(marks, func(mark string) bool { return bytes.Contains(answer, []byte(mark)) }) {
				patterns = append(patterns, r.Route)
			}
		}
		return slices.Compact(patterns)
	}
	// The investigator asks first, so that any cache is full.
	eventually(t, "each API shows an investigator real spans", func() bool {
		shown := showingReal("full")
		return !slices.ContainsFunc([]string{" /tracefold/v1/", " /ui/api/", " /api/traces", " /api/v3/", " /tempo/api/search", " /tempo/api/v2/traces"}, func(api string) bool {
			return !strings.Contains(strings.Join(shown, " "), api)
		})
	})
	if shown := showingReal("less"); len(shown) > 0 {
		t.Errorf("a viewer sees real spans on %q", shown)
	}
	for _, r := range requests {
		if status, _ := routes.Answer(t, http.DefaultClient, s.center, r); status != http.StatusUnauthorized && r.Route != "GET /readyz" {
			t.Errorf("%s gives a stranger %d", r, status)
		}
	}
}

func TestABrowserSignsInAndOut(t *testing.T) {
	s := upWithRoles(t)
	b, page := newBrowser(t), s.center+"/trace?id="+realPrefix+"0000000000000000"
	signIn := func(user string) {
		b.open(page)
		b.open(b.until(script(`[...document.links].find((a) => a.text === %s)?.href`, user)))
	}
	signIn("vic")
	b.sees("#user", "vic@example.com (viewer)")
	b.sees("main", "investigator")
	b.open(s.center + "/traces?service=shop")
	b.sees("#regenerated", "pay")
	b.sees("#real", "investigator")

	b.until(`document.querySelector("#user button") && "shown"`)
	b.until(`fetch(user.action, {method: user.method}).then((answer) => answer.text())`)
	signIn("ida")
	b.sees("#user", "ida@example.com (investigator)")
	b.sees("main", "shop", "pay")
	s.await("her use is logged", func() bool { return s.usesOfRealTraces("ida@example.com by=oidc") > 0 })
	if n := s.usesOfRealTraces("vic"); n > 0 {
		t.Errorf("the viewer has used real traces %d times", n)
	}
}
