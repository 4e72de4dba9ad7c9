package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tracefold/internal/node/config"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
)

// These are the settings that the first release wrote.
func TestASendersTokenDoesNotReadANodesProfiles(t *testing.T) {
	env := Env{Config: config.Node{Role: pki.Edge, Token: "of-senders"}}
	r, answer := httptest.NewRequest(http.MethodGet, "/debug/pprof/heap", nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer of-senders")
	if env.Routes(nil).ServeHTTP(answer, r); answer.Code == http.StatusOK {
		t.Errorf("a sender read %d bytes of the node's heap profile", answer.Body.Len())
	}
}

func TestAGroupOfTheFirstReleaseTakesNoTokenInTheClear(t *testing.T) {
	testenv.KnownBug(t, "E6")
	env := Env{Config: config.Node{Role: pki.Edge, HTTP: "edge:4318", Token: "of-senders"}}
	if env.Guard().Allow("Bearer of-senders", nil) {
		t.Error("a token was taken without TLS, beyond loopback")
	}
}

func TestANodeThatWaitsToJoinSaysWhenToRetry(t *testing.T) {
	network := peer.NewMem()
	room := waitingRoom{env: Env{Config: config.Node{Role: pki.Edge, HTTP: "edge:1"}, Network: network.Host("edge")}}
	room.wait(errors.New("no quorum"))
	defer room.close()
	client := http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return network.Host("sender").Dial(ctx, addr)
		},
	}}
	answer, err := client.Post("http://edge:1/v1/traces", "application/json", strings.NewReader("{}"))
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.Header.Get("Retry-After") == "" {
		t.Errorf("%s has no Retry-After", answer.Status)
	}
}
