package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"tracefold/internal/node/config"
	"tracefold/internal/tools/cluster"
)

const firstHosts = "--center 127.0.0.1 --region r=127.0.0.2,127.0.0.3 "

func runInit(dir, args string) error {
	command, err := kong.Must(new(initCmd)).Parse(append([]string{"--dir", dir}, strings.Fields(args)...))
	if err != nil {
		return err
	}
	return command.Run()
}

func initialised(t *testing.T, args string) string {
	dir := t.TempDir()
	if err := runInit(dir, args); err != nil {
		t.Fatal(err)
	}
	return dir
}

func configText(t *testing.T, dir, node string) string {
	path := filepath.Join(dir, node, cluster.ConfigFile)
	if _, err := config.Load(path, ""); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestInitAgainObeysOrRefusesEveryFlag(t *testing.T) {
	cases := map[string]struct{ args, edge, center, refusal string }{
		"link":         {args: firstHosts + "--link 100mbit", edge: "link_rate: 100mbit"},
		"spool-bytes":  {args: firstHosts + "--spool-bytes 50GiB", edge: "spool_bytes: 53687091200"},
		"drop-keys":    {args: firstHosts + "--drop-keys b", edge: "- a\n    - b"},
		"dimension":    {args: firstHosts + "--dimension tenant", edge: "- tenant"},
		"grace":        {args: firstHosts + "--grace 20s", edge: "grace: 20s", center: "grace: 20s"}, // which is the default
		"disk-bytes":   {args: firstHosts + "--disk-bytes 0", edge: "disk_bytes: 0", center: "disk_bytes: 0"},
		"memory-bytes": {args: firstHosts + "--memory-bytes 1GiB", edge: "memory_bytes: 1073741824", center: "memory_bytes: 1073741824"},
		"listen":       {args: firstHosts + "--listen 127.0.0.9", edge: "listen: 127.0.0.9", center: "listen: 127.0.0.9"},
		"serve-tls":    {args: firstHosts + "--serve-tls", edge: "key: node.key\n    serve: true", center: "serve: true"},
		"shared-name":  {args: firstHosts + "--shared-name r=edges.invalid", edge: "- edges.invalid"},
		"bucket":       {args: firstHosts + "--bucket http://127.0.0.1:8333/history", center: "bucket: http://127.0.0.1:8333/history"},
		"remote-write": {args: firstHosts + "--remote-write http://127.0.0.1:9090/api/v1/write", center: "remote_write:\n    url: http://127.0.0.1:9090/api/v1/write"},
		"alertmanager": {args: firstHosts + "--alertmanager http://127.0.0.1:9093", center: "urls:\n        - http://127.0.0.1:9093"},
		"window":       {args: firstHosts + "--link 100mbit --window 60s", refusal: "--window: center-1 has 10s"},
		"data-dir":     {args: firstHosts + "--data-dir /elsewhere", refusal: "move its data"},
		"center":       {args: "--center 127.0.0.9 --region r=127.0.0.2,127.0.0.3", refusal: "keep the order"},
		"region":       {args: "--center 127.0.0.1 --region r=127.0.0.2", refusal: "r-edge-2"},
		"renew":        {args: "--renew --link 100mbit", refusal: "--link"},
		"withdraw":     {args: "--withdraw none.crt " + firstHosts, refusal: "--center"},

		"a flag beside only a shared name": {args: "--shared-name r=edges.invalid --grace 1s", refusal: "--grace"},
		"a value that is out of range":     {args: firstHosts + "--link 100mbit --grace 1h", refusal: "grace is 1h"},
		"another window for a new region":  {args: firstHosts + "--region s=127.0.0.4 --window 20s", refusal: "--window"},
		"a shared name for no region":      {args: firstHosts + "--link 100mbit --shared-name s=edges.invalid", refusal: `no region "s"`},
		"a shared name that is a URL":      {args: firstHosts + "--link 100mbit --shared-name r=https://edges.invalid", refusal: "no DNS name"},
		"the same flags":                   {args: firstHosts + "--window 10s --grace 5s --data-dir data/ --disk-bytes 8GiB --drop-keys a --no-serve-tls"},
		"no flags":                         {args: firstHosts},
	}
	for _, flag := range kong.Must(new(initCmd)).Model.Flags {
		if _, ok := cases[flag.Name]; !ok && flag.Name != "help" && flag.Name != "dir" {
			t.Errorf("--%s has no case", flag.Name)
		}
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			dir := initialised(t, firstHosts+"--window 10s --grace 5s --data-dir data --disk-bytes 8GiB --drop-keys a")
			want, before := map[string]string{"r-edge-1": c.edge, "r-edge-2": c.edge, "center-1": c.center}, map[string]string{}
			for node := range want {
				before[node] = configText(t, dir, node)
			}
			if err := runInit(dir, c.args); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Fatalf("got %v, want %q", err, c.refusal)
			}
			for node, part := range want {
				if text := configText(t, dir, node); !strings.Contains(text, part) || (part == "") != (text == before[node]) {
					t.Errorf("%s should have gained %q:\n%s", node, part, text)
				}
			}
		})
	}
}

// A smaller disk budget for a new machine must not make the center expire its history.
func TestFlagsAboutMachinesAreForTheAddedNodes(t *testing.T) {
	dir := initialised(t, firstHosts+"--region s=127.0.0.4 --disk-bytes 8GiB")
	if err := runInit(dir, "--center 127.0.0.1 --region r=127.0.0.2,127.0.0.3,127.0.0.5 --disk-bytes 1GiB --data-dir /new --link 1mbit"); err != nil {
		t.Fatal(err)
	}
	for node, parts := range map[string][]string{
		"center-1": {"disk_bytes: 8589934592", "data_dir: /var/lib"},
		"r-edge-1": {"disk_bytes: 8589934592", "data_dir: /var/lib", "link_rate: 1mbit"},
		"r-edge-3": {"disk_bytes: 1073741824", "data_dir: /new", "link_rate: 1mbit"},
		"s-edge-1": {"link_rate: 20mbit"},
	} {
		for _, part := range parts {
			if text := configText(t, dir, node); !strings.Contains(text, part) {
				t.Errorf("%s lacks %q:\n%s", node, part, text)
			}
		}
	}
}
