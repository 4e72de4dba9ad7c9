package main

import (
	"errors"
	"os"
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

// Y132
func TestANewRegionIsSetUpLikeTheOthers(t *testing.T) {
	dir := initialised(t, firstHosts+"--serve-tls --link 10mbit --data-dir data --spool-bytes 1GiB --disk-bytes 8GiB --memory-bytes 2GiB --listen 0.0.0.0")
	if err := errors.Join(runInit(dir, firstHosts+"--region s=127.0.0.4"), runInit(dir, "--center 127.0.0.1 --region u=127.0.0.5 --link 1mbit")); err != nil {
		t.Fatal(err)
	}
	for node, link := range map[string]string{"s-edge-1": "10mbit", "u-edge-1": "1mbit"} {
		text := configText(t, dir, node)
		for _, part := range []string{"link_rate: " + link, "data_dir: data\n", "serve: true", "\ntoken_file: token", "monitor_token_file: monitor.token",
			"spool_bytes: 1073741824", "disk_bytes: 8589934592", "memory_bytes: 2147483648", "listen: 0.0.0.0"} {
			if !strings.Contains(text, part) {
				t.Errorf("%s lacks %q:\n%s", node, part, text)
			}
		}
	}
	if _, err := os.Stat(filepath.Join(dir, "clients", "ingest-s.token")); err != nil {
		t.Error(err)
	}
}

// Center 3 was written off before its group's secrets were replaced.
func TestANewCenterNodeGetsItsGroupsSignIn(t *testing.T) {
	const hosts = "--region r=127.0.0.9 --center 127.0.0.1,127.0.0.2,127.0.0.3"
	dir := initialised(t, hosts)
	for node, secret := range map[string]string{"center-1": "the-present-secret", "center-2": "the-present-secret", "center-3": "the-replaced-secret"} {
		path := filepath.Join(dir, node, cluster.ConfigFile)
		signIn := config.SignIn{Viewers: []string{"group:staff"}, OIDC: &config.OIDC{Issuer: "https://login.invalid", URL: "https://center.invalid", ClientID: "c", ClientSecretFile: "oidc.secret"}}
		if err := errors.Join(config.Set(path, "sign_in", signIn), config.Set(path, "viewer_token_file", "viewer.token"),
			os.WriteFile(filepath.Join(dir, node, "oidc.secret"), []byte(secret), 0o600), os.WriteFile(filepath.Join(dir, node, "viewer.token"), []byte("v-"+secret), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	onItsHost := filepath.Join(t.TempDir(), "etc")
	if err := errors.Join(runInit(dir, hosts+",127.0.0.4"), os.Rename(filepath.Join(dir, "center-4"), onItsHost), os.RemoveAll(dir)); err != nil {
		t.Fatal(err)
	}
	n, err := config.Load(filepath.Join(onItsHost, cluster.ConfigFile), "")
	if err != nil || n.ViewerToken != "v-the-present-secret" || n.SignIn.OIDC.ClientSecret != "the-present-secret" {
		t.Errorf("it has the token %q and %+v: %v", n.ViewerToken, n.SignIn.OIDC, err)
	}
}
