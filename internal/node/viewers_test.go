package node

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/pki"
)

// The gate takes a token for a viewer's if that list has it, whatever the other list has.
func TestRemovingAViewersTokenNeverRaisesItsRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, etcd := t.TempDir(), coord.NewMem(3)
		full, less := filepath.Join(dir, "token"), filepath.Join(dir, "viewer.token")
		write := func(file, tokens string) {
			if err := os.WriteFile(file, []byte(tokens), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Second)
		}
		start := func(name, viewerFile, viewerTokens string) (*Env, func()) {
			ctx, stop := context.WithCancel(t.Context())
			e := &Env{Cluster: etcd.Join(ctx, coord.Member{Name: name, ID: name}), Config: config.Node{
				Role: pki.Center, TokenFile: full, Token: "own both", ViewerTokenFile: viewerFile, ViewerToken: viewerTokens,
			}}
			e.followTokenFiles(ctx)
			e.refuseRetiredTokens()
			time.Sleep(10 * time.Second)
			return e, stop
		}
		expect := func(when string, e *Env, want ...string) {
			t.Helper()
			var got []string
			if viewers, _ := e.SignInTokens(); viewers != nil {
				got = slices.Compact(slices.Sorted(slices.Values(viewers())))
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s, the viewers' tokens are %q, not %q", when, got, want)
			}
		}
		write(full, "own\nboth")
		write(less, "both\nless")
		e, stop := start("a", less, "both less")
		expect("at first", e, "both", "less")
		write(less, "less")
		expect("after the removal", e, "both", "less")
		stop()
		e, _ = start("a", less, "less")
		expect("after a restart", e, "both", "less")
		added, _ := start("b", "", "")
		expect("on a new node without the file", added, "both")
		write(full, "own")
		expect("once it has left both files", e, "less")
	})
}
