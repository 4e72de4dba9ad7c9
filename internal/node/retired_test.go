package node

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
)

func TestANewDiskRefusesTheTokensThatItsGroupRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, etcd := t.TempDir(), coord.NewMem(3)
		stops, admitted := map[string]func(){}, map[string]func() []string{}
		write := func(name, tokens string) {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(strings.ReplaceAll(tokens, " ", "\n")), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Second)
		}
		expect := func(name, want string) {
			t.Helper()
			if got := strings.Join(admitted[name](), " "); got != want {
				t.Errorf("%s admits %q, not %q", name, got, want)
			}
		}
		start := func(name, disk, tokens, want string) {
			t.Helper()
			if stop := stops[name]; stop != nil {
				stop()
			}
			write(name, tokens)
			ctx, stop := context.WithCancel(t.Context())
			c := etcd.Join(ctx, coord.Member{Name: name, ID: name + disk})
			stops[name] = stop
			admitted[name] = withoutRetired(c, "data", followTokens(ctx, filepath.Join(dir, name), tokens))
			expect(name, want)
		}
		start("a", "1", "old", "old")
		start("b", "1", "old", "old")
		write("a", "new")
		start("c", "1", "old", "old") // b still has it
		stops["b"]()
		stops["c"]()
		start("b", "2", "old other", "other")
		start("b", "2", "old other", "other")
		write("b", "new")
		expect("b", "new")
		write("b", "new old") // on purpose
		expect("b", "new old")
		stops["b"]()
		start("a", "1", "old", "old") // and so is this

		start("c", "2", "old", "old")
		write("a", "new")
		stops["c"]()
		start("d", "1", "old", "")
		start("c", "2", "old", "old") // it was down meanwhile
		write("d", "old new")
		expect("d", "new")
		write("a", "old new")
		expect("d", "old new")
	})
}

// E7+: a node records a change of its tokens a moment after it has made it.
func TestANewDiskRefusesATokenThatWasRetiredAMomentAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := coord.NewMem(3)
		var file atomic.Value
		file.Store([]string{"old"})
		withoutRetired(etcd.Join(t.Context(), coord.Member{Name: "a", ID: "a1"}), "data", func() []string { return file.Load().([]string) })
		time.Sleep(10*time.Second + time.Millisecond)
		file.Store([]string{"new"})
		began := time.Now()
		admitted := withoutRetired(etcd.Join(t.Context(), coord.Member{Name: "b", ID: "b1"}), "data", func() []string { return []string{"old"} })
		if got := admitted(); len(got) > 0 || time.Since(began) > 2*time.Second {
			t.Errorf("it admits %q after %s", got, time.Since(began))
		}
	})
}

func TestARemovedTokenOfAViewerOrAProxyNeverReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := coord.NewMem(3)
		boot := func() (env Env, file string) {
			file = filepath.Join(t.TempDir(), "token")
			env.Config = config.Node{ViewerTokenFile: file, ViewerToken: "old", SignIn: config.SignIn{Proxy: &config.Proxy{TokenFile: file, Token: "old"}}}
			env.followTokenFiles(t.Context())
			return env, file
		}
		join := func(ctx context.Context, env Env, name, want string) {
			t.Helper()
			env.Cluster = etcd.Join(ctx, coord.Member{Name: name, ID: name})
			env.refuseRetiredTokens()
			viewers, proxy := env.SignInTokens()
			if v, p := strings.Join(viewers(), " "), strings.Join(proxy(), " "); v != want || p != want {
				t.Errorf("%s admits the viewer %q and the proxy %q, not %q", name, v, p, want)
			}
		}
		a, file := boot()
		first, leave := context.WithCancel(t.Context())
		join(first, a, "a", "old")
		if err := os.WriteFile(file, []byte("new"), 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		leave()
		time.Sleep(10 * time.Second)
		join(t.Context(), a, "a", "new")
		replacement, _ := boot()
		join(t.Context(), replacement, "b", "")
	})
}
