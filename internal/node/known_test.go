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

// postWhileWaiting returns the headers and the status with which a waiting node answers spans.
func postWhileWaiting(t *testing.T, refuse Refuser) (http.Header, string) {
	network := peer.NewMem()
	room := waitingRoom{env: Env{Config: config.Node{Role: pki.Edge, HTTP: "edge:1"}, Network: network.Host("edge"), refuse: refuse}}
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
	return answer.Header, answer.Status
}

func TestANodeThatWaitsToJoinSaysWhenToRetry(t *testing.T) {
	if header, status := postWhileWaiting(t, nil); header.Get("Retry-After") == "" {
		t.Errorf("%s has no Retry-After", status)
	}
}

func TestANodeThatWaitsToJoinLetsItsRoleAnswerSenders(t *testing.T) {
	header, _ := postWhileWaiting(t, func(w http.ResponseWriter, _ *http.Request, reason error) { w.Header().Set("Reason", reason.Error()) })
	if !strings.HasSuffix(header.Get("Reason"), "no quorum") {
		t.Errorf("the answer has %v", header)
	}
}
