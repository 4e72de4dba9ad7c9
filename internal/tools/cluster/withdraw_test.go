package cluster

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tracefold/internal/node/pki"
)

func TestWithdrawingACertificateWithdrawsThoseThatItReplaced(t *testing.T) {
	dir := t.TempDir()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	present := func(node string) *x509.Certificate {
		pair, err := tls.LoadX509KeyPair(filepath.Join(dir, node, "node.crt"), filepath.Join(dir, node, "node.key"))
		must(err)
		return pair.Leaf
	}
	listed := func(cert *x509.Certificate) bool {
		der, err := os.ReadFile(filepath.Join(dir, "authority", pki.WithdrawnFile))
		must(err)
		list, err := x509.ParseRevocationList(der)
		must(err)
		return slices.ContainsFunc(list.RevokedCertificateEntries, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(cert.SerialNumber) == 0 })
	}
	must(Write(dir, site(time.Minute, "a", "b")))
	first, others := present("r-edge-1"), present("r-edge-2")
	_, err := Share(dir, "r", "edges.example")
	must(err)
	must(Withdraw(dir, []string{filepath.Join(dir, "r-edge-1", "node.crt")}))
	if !listed(first) || !listed(present("r-edge-1")) || listed(others) {
		t.Errorf("listed: its first %v, its present %v, another node's first %v", listed(first), listed(present("r-edge-1")), listed(others))
	}
	refuse, err := pki.RefuseWithdrawn(filepath.Join(dir, "clients", "ca.crt"))
	if must(err); refuse(tls.ConnectionState{PeerCertificates: []*x509.Certificate{first}}) == nil {
		t.Error("the clients' directory lacks the withdrawal")
	}
	replaced, err := filepath.Glob(filepath.Join(dir, "authority", "replaced", "r-edge-2.*"))
	must(err)
	if must(Withdraw(dir, replaced)); !listed(others) || listed(present("r-edge-2")) {
		t.Error("withdrawing a replaced certificate must leave the present one")
	}
}
