package pki

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// handshake returns whom the server saw.
func handshake(server, client *tls.Config) (Identity, error) {
	a, b := net.Pipe()
	done := make(chan error)
	go func() {
		_, err := tls.Client(b, client).Read(make([]byte, 1))
		b.Close()
		done <- err
	}()
	conn := tls.Server(a, server)
	_ = a.SetDeadline(time.Now().Add(time.Minute))
	_, err := conn.Write([]byte{1})
	state := conn.ConnectionState()
	id, _ := Peer(&state)
	a.Close()
	return id, errors.Join(err, <-done)
}

func TestOnlyTheGroupGetsIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, stranger := must(NewAuthority()), must(NewAuthority())
		own := Identity{Edge, "São Paulo", "e1"}
		creds := must(authority.Credentials(own))
		server := creds.ServerTLS(own.SameGroup)
		if id, err := handshake(server, creds.ClientTLS(own)); err != nil || id != own {
			t.Fatalf("%v, %v", id, err)
		}
		forged := must(stranger.Credentials(own)).ClientTLS(own)
		forged.RootCAs = creds.current().roots
		anonymous := &tls.Config{RootCAs: forged.RootCAs, ServerName: "localhost"}
		clients := []*tls.Config{forged, anonymous}
		for _, id := range []Identity{{Edge, "são paulo", "e1"}, {Center, own.Region, "e1"}, {Operator, own.Region, "e1"}} {
			other := must(authority.Credentials(id))
			clients = append(clients, other.ClientTLS(own))
			if _, err := handshake(other.ServerTLS(nil), creds.ClientTLS(own)); err == nil {
				t.Errorf("the %v passed for a server of the region", id)
			}
		}
		for i, client := range clients {
			if _, err := handshake(server, client); err == nil {
				t.Errorf("client %d got in", i)
			}
		}
		if id, err := handshake(creds.ServerTLS(nil), anonymous); err != nil || id != (Identity{}) {
			t.Errorf("on a public port, a client without a certificate gave %v, %v", id, err)
		}
	})
}

func TestRenewedFilesAreUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, id := t.TempDir(), Identity{Role: Center, Name: "c1"}
		if err := must(NewAuthority()).Save(dir); err != nil {
			t.Fatal(err)
		}
		issue := func() Files { return must(must(must(LoadAuthority(dir)).Issue(id, nil)).Save(dir, "c1")) }
		files := issue()
		creds := must(Load(files.CA, files.Cert, files.Key))
		server := creds.ServerTLS(id.SameGroup)
		time.Sleep(nodeLife + time.Hour)
		if _, err := handshake(server, creds.ClientTLS(id)); err == nil {
			t.Fatal("an expired certificate was accepted")
		}
		if left := time.Until(creds.Expiry()); left != -time.Hour {
			t.Errorf("the old certificate has %v left", left)
		}
		issue()
		time.Sleep(reloadEvery)
		if left := time.Until(creds.Expiry()); left != nodeLife-reloadEvery {
			t.Errorf("the new certificate has %v left", left)
		}
		must(handshake(server, creds.ClientTLS(id)))
		_ = os.WriteFile(files.Key, nil, 0o600) // half-way through the next renewal
		time.Sleep(reloadEvery)
		must(handshake(server, creds.ClientTLS(id)))
	})
}

func TestFilesAsUsersSaveThem(t *testing.T) {
	b := must(must(NewAuthority()).Issue(Identity{Role: Operator, Name: "o"}, nil))
	load := func(b Bundle) error {
		files := must(b.Save(t.TempDir(), "o"))
		_, err := Load(files.CA, files.Cert, files.Key)
		return err
	}
	if err := load(Bundle{b.CA, bytes.ReplaceAll(append([]byte("\n"), b.Cert...), []byte("\n"), []byte("\r\n")), b.Key}); err != nil {
		t.Error(err)
	}
	for want, bad := range map[string]Bundle{
		"byte order mark":   {append([]byte("\xef\xbb\xbf"), b.CA...), b.Cert, b.Key},
		"unknown authority": {must(NewAuthority()).cert, b.Cert, b.Key},
		"does not match":    {b.CA, b.Cert, must(NewAuthority()).key},
	} {
		if err := load(bad); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
