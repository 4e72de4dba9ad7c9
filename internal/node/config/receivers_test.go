package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// loadCenter loads a center's file that has some further lines, beside a file mimir.token.
func loadCenter(t *testing.T, more string) (Node, error) {
	dir := t.TempDir()
	for name, text := range map[string]string{"mimir.token": "secret", "node.yaml": `
role: center
name: c1
data_dir: data
peer: 127.0.0.1:7401
http: 127.0.0.1:7400
link: 127.0.0.1:7403
voters: [{name: c1, peer: "127.0.0.1:7401", raft: "127.0.0.1:7402"}]
tls: {ca: ca.crt, cert: node.crt, key: node.key}
` + more} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Load(filepath.Join(dir, "node.yaml"), "center")
}

func TestTheManualsReceiversLoad(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/alerting.md")
	if err != nil {
		t.Fatal(err)
	}
	n, err := loadCenter(t, strings.TrimPrefix(strings.Split(string(page), "```")[1], "yaml"))
	if err != nil || !filepath.IsAbs(n.RemoteWrite.TokenFile) || n.RemoteWrite.Tenant != "shop" || len(n.Alertmanager.URLs) != 2 || len(n.Alertmanager.ExternalLabels) != 1 {
		t.Errorf("%+v, %+v, %v", n.RemoteWrite, n.Alertmanager, err)
	}
}

func TestAReceiverThatCannotWorkIsRefused(t *testing.T) {
	const write = "remote_write: {url: 'http://127.0.0.1:1/push', "
	for text, want := range map[string]string{
		"remote_write: {tenant: shop}":                              "remote_write.url is missing",
		"remote_write: {url: '127.0.0.1:9090'}":                     "starts with http://",
		"remote_write: {url: 'http://ann:hunter2@127.0.0.1/'}":      "use username and password_file",
		"remote_write: {url: 'ann:hunter2@127.0.0.1'}":              "use username and password_file",
		write + "live: true}":                                       "use none, requests or durations",
		write + "labels: [a.b], external_labels: {a_b: x}}":         "sets itself",
		write + "names: jaeger}":                                    "use collector or tempo",
		write + "labels: ['service_name,span_name']}":               "each label by itself",
		write + "labels: [tracefold_nested]}":                       "cannot be chosen",
		write + "buckets: [1s, 10ms]}":                              "rising times",
		write + "buckets: [5, 10]}":                                 "time.Duration",
		write + "token_file: absent}":                               "no such file",
		write + "token_file: mimir.token, username: ann}":           "keep one",
		write + "username: ann}":                                    "together",
		write + "cert_file: mimir.token}":                           "together",
		write + `tenant: "a\nb"}`:                                   "no header",
		write + "external_labels: {region: x}}":                     "sets itself",
		write + "external_labels: {__name__: x}}":                   "use letters",
		write + "bearer_token: x}":                                  "bearer_token",
		"alertmanager: {center_url: 'http://127.0.0.1'}":            "alertmanager.urls is missing",
		"alertmanager: {urls: ['http://127.0.0.1'], center_url: x}": "center_url",
	} {
		if _, err := loadCenter(t, text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", text, err)
		}
	}
}
