package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"

	"tracefold/internal/node/config"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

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
