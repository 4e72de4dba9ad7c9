package pki

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWithdrawalOutlivesItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, authority := t.TempDir(), must(NewAuthority())
		own, other := Identity{Role: Center, Name: "c1"}, Identity{Role: Center, Name: "c2"}
		files, stolen := must(must(authority.Issue(own, nil)).Save(dir, "c1")), must(must(authority.Issue(other, nil)).Save(t.TempDir(), "c2"))
		if err := authority.Withdraw(dir, []string{stolen.Cert}); err != nil {
			t.Fatal(err)
		}
		server, client := must(Load(files.CA, files.Cert, files.Key)).ServerTLS(own.SameGroup), must(Load(stolen.CA, stolen.Cert, stolen.Key)).ClientTLS(other)
		if _, err := handshake(server, client); err == nil {
			t.Fatal("the withdrawal never worked")
		}
		if err := os.Remove(files.Withdrawn()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * reloadEvery)
		if _, err := handshake(server, client); err == nil {
			t.Error("the list went missing, and the withdrawn certificate got in again")
		}
	})
}

func TestOnlyTheAuthoritysListIsLearnt(t *testing.T) {
	authority, id := must(NewAuthority()), Identity{Role: Center, Name: "c1"}
	files := must(must(authority.Issue(id, nil)).Save(t.TempDir(), "c1"))
	creds := must(Load(files.CA, files.Cert, files.Key))
	for want, signer := range []*Authority{must(NewAuthority()), authority} {
		other := must(must(signer.Issue(id, nil)).Save(t.TempDir(), "c2"))
		if err := signer.Withdraw(filepath.Dir(other.CA), []string{other.Cert}); err != nil {
			t.Fatal(err)
		}
		creds.Learn(must(os.ReadFile(other.Withdrawn())))
		if _, got := creds.WithdrawnList(); got != want {
			t.Errorf("the list has %d entries, not %d", got, want)
		}
	}
}
