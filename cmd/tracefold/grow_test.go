package main

import (
	"errors"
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

// Edge 4 was written off, and no two of the other machines are alike.
func TestANewNodeTakesEachSettingFromMostFiles(t *testing.T) {
	const hosts = "--center 127.0.0.1 --region r=127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5"
	dir := initialised(t, hosts)
	for node, memory := range map[string]string{"center-1": "1GiB", "r-edge-1": "1GiB", "r-edge-2": "2GiB", "r-edge-3": "3GiB"} {
		path := filepath.Join(dir, node, cluster.ConfigFile)
		if err := errors.Join(config.Set(path, "memory_bytes", memory), config.Set(path, "grace", "17s")); err != nil {
			t.Fatal(err)
		}
	}
	if err := runInit(dir, hosts+",127.0.0.6 --region s=127.0.0.7"); err != nil {
		t.Fatal(err)
	}
	for _, node := range []string{"r-edge-5", "s-edge-1"} {
		if text := configText(t, dir, node); !strings.Contains(text, "grace: 17s") {
			t.Error(text)
		}
	}
}
