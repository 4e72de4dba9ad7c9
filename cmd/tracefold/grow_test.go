package main

import (
	"path/filepath"
	"strings"
	"testing"

	"tracefold/internal/node/config"
	"tracefold/internal/tools/cluster"
)

// Edge 1 was written off, so nobody edits its file any more.
func TestANewNodeTakesNoDeadNodesSettings(t *testing.T) {
	const hosts = "--center 127.0.0.1 --region r=127.0.0.2,127.0.0.3,127.0.0.4"
	dir := initialised(t, hosts)
	set := func(node, key string, value any) {
		if err := config.Set(filepath.Join(dir, node, cluster.ConfigFile), key, value); err != nil {
			t.Fatal(err)
		}
	}
	set("r-edge-2", "link_rate", "7mbit")
	set("r-edge-3", "link_rate", "7mbit")
	set("r-edge-2", "drop_keys", []string{"user.email"})
	if err := runInit(dir, hosts+",127.0.0.5"); err != nil {
		t.Fatal(err)
	}
	if text := configText(t, dir, "r-edge-4"); !strings.Contains(text, "7mbit") || !strings.Contains(text, "user.email") {
		t.Error(text)
	}
}
