package test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/tools/cluster"
)

// L180. The other edge has the only copies, and an operator who saw both ready would replace it next.
func TestAnEdgeThatMissedItsVotersReplacementIsNotReady(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 2, Centers: 1})
	voter, other := s.edges()[0], s.edges()[1]
	s.must(s.Signal(other, syscall.SIGSTOP))
	s.kill(voter)
	s.wipe(voter)
	s.restart(voter)

	probe, err := net.Dial("tcp", other.HTTP) // the kernel takes the request, and the edge answers it as it wakes
	s.must(err)
	defer probe.Close()
	s.must(probe.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(probe, "GET /readyz HTTP/1.0\r\n\r\n")
	s.must(err)
	s.must(s.Signal(other, syscall.SIGCONT))
	if answer, _ := http.ReadResponse(bufio.NewReader(probe), nil); answer != nil { // it may hang up instead, to join again
		if answer.Body.Close(); answer.StatusCode == http.StatusOK {
			t.Error("the edge is ready before it has heard of the new voter")
		}
	}
	s.awaitReady(s.edges())
}
