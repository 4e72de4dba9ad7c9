package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/node/config"
	"tracefold/internal/tools/cluster"
)

func (s *system) wantKeys(home string, dropped ...string) {
	s.t.Helper()
	n, err := config.Load(filepath.Join(home, cluster.ConfigFile), "edge")
	if s.must(err); !slices.Equal(slices.Sorted(slices.Values(n.DropKeys)), dropped) || !slices.Equal(n.Dimensions, []string{"tenant"}) {
		s.t.Errorf("%s drops %q, and has the dimensions %q", n.Name, n.DropKeys, n.Dimensions)
	}
}

func TestASecondInitAddsItsKeys(t *testing.T) {
	t.Parallel()
	s, dir := &system{t: t}, t.TempDir()
	s.run("init", "--dir", dir, "--center", "127.0.0.1", "--region", "r1=127.0.0.2", "--drop-keys", "a")
	s.run("init", "--dir", dir, "--center", "127.0.0.1", "--region", "r1=127.0.0.2,127.0.0.3,127.0.0.4", "--drop-keys", "b", "--dimension", "tenant")
	s.wantKeys(filepath.Join(dir, "r1-edge-1"), "a", "b")
	s.wantKeys(filepath.Join(dir, "r1-edge-3"), "a", "b")
}

func TestASecondClusterUpKeepsItsKeys(t *testing.T) {
	t.Parallel()
	s := &system{t: t}
	local := cluster.Local{Dir: t.TempDir(), Binary: binary, Regions: 1, Edges: 1, Centers: 1}
	for _, settings := range []config.Node{{DropKeys: []string{"a"}, Dimensions: []string{"tenant"}}, {}} {
		local.Settings = settings
		local.Settings.Window, local.Settings.LinkRate = config.DefaultWindow, config.DefaultLinkRate
		running, err := local.Up(t.Context())
		s.must(err)
		running.Stop()
	}
	s.wantKeys(filepath.Join(local.Dir, "r1-edge-1"), "a")
}

func TestAddedNodesKeepTheirGroupsDataDirectory(t *testing.T) {
	t.Parallel()
	for _, data := range []string{"/srv/tf", "data"} {
		s, dir := &system{t: t}, t.TempDir()
		s.run("init", "--dir", dir, "--center", "127.0.0.1", "--region", "r1=127.0.0.2", "--data-dir", data)
		s.run("init", "--dir", dir, "--center", "127.0.0.1", "--region", "r1=127.0.0.2,127.0.0.3,127.0.0.4")
		text, err := os.ReadFile(filepath.Join(dir, "r1-edge-3", cluster.ConfigFile))
		if s.must(err); !strings.Contains(string(text), "data_dir: "+data+"\n") {
			t.Errorf("want the data in %s:\n%s", data, text)
		}
	}
}
