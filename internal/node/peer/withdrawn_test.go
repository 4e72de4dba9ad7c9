package peer

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/node/pki"
)

func TestAConnectionToAWithdrawnNodeEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, network := must(pki.NewAuthority()), NewMem()
		start := func(name string) (*Node, pki.Files, string) {
			dir := t.TempDir()
			files := must(must(a.Issue(pki.Identity{Role: pki.Edge, Region: "r", Name: name}, nil)).Save(dir, name))
			n := New(network.Host(name), must(pki.Load(files.CA, files.Cert, files.Key)))
			HandleJSON(n, "/echo", func(_ context.Context, v int) (int, error) { return v, nil })
			n.HandleStream("/sink", func(_ context.Context, conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
			must(0, n.Start(t.Context(), name+":1"))
			return n, files, dir
		}
		sound, _, dir := start("sound")
		_, stolen, _ := start("stolen") // which never gets the list
		must(CallJSON[int, int](t.Context(), sound, "stolen:1", "/echo", 1))
		stream := must(sound.DialStream(t.Context(), "stolen:1", "/sink"))
		must(0, a.Withdraw(dir, []string{stolen.Cert}))
		time.Sleep(11 * time.Second)
		if _, err := CallJSON[int, int](t.Context(), sound, "stolen:1", "/echo", 1); err == nil {
			t.Error("a call went through")
		}
		if _, err := stream.Write([]byte("spans")); err == nil {
			t.Error("the stream is still open")
		}
	})
}
