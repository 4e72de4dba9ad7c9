package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOneFileServesEveryNodeOfAGroup(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(path, []byte(`
role: center
name: ${TEST_POD}
peer: ${TEST_POD}.peers:7401
data_dir: /data/$TEST_POD
voters: [{name: a, peer: "a:1", raft: "a:2"}]
tls: {ca: a, cert: b, key: c}
http: ":7400"
link: ":7403"
`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path, ""); err == nil || !strings.Contains(err.Error(), "${TEST_POD}, which is not in the environment") {
		t.Errorf("without the variable: %v", err)
	}
	t.Setenv("TEST_POD", "center-4")
	if n, err := Load(path, ""); err != nil || n.Name != "center-4" || n.Peer != "center-4.peers:7401" || n.DataDir != "/data/$TEST_POD" {
		t.Errorf("got %+v, %v", n, err)
	}
	t.Setenv("TEST_POD", "a\nrole: edge")
	if _, err := Load(path, ""); err == nil || !strings.Contains(err.Error(), `name is "a\nrole: edge"`) {
		t.Errorf("a variable must stay text: %v", err)
	}
}
