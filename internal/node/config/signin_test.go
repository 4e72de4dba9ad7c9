package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMistakesInSignInAreNamed(t *testing.T) {
	const center = "{role: center, name: a, peer: 'a:1', data_dir: d, voters: [{name: a, peer: 'a:1', raft: 'a:2'}], tls: {ca: a, cert: b, key: c}, http: ':1', link: ':2', sign_in: {%s}}"
	const good = "viewers: [domain:example.net], oidc: {issuer: 'https://login', client_id: c, client_secret_file: long, url: 'http://localhost'}"
	listing := func(entries string) string { return strings.Replace(good, "domain:example.net", entries, 1) }
	dir := t.TempDir()
	write := func(name, text string) error { return os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600) }
	for signIn, want := range map[string]string{
		good: "<nil>",
		strings.Replace(good, "https", "http", 1):   "issuer is \"http://login\"",
		strings.Replace(good, "long", "short", 1):   "at least 16 characters",
		strings.Replace(good, "long", "missing", 1): "no such file",
		listing(""):                       "admits nobody",
		listing("a@b.c, group:sre, id:7"): "<nil>",
		listing("'*'"):                    "anyone who can open an account",
		good + ", investigators: ['*']":   "anyone who can open an account",
		listing("'*@example.net'"):        "domain:example.net",
		listing("'domain:@example.net'"):  "write a domain",
		listing("'group: sre'"):           "right after the colon",
		listing("group: sre"):             "right after the colon",
		listing("sre"):                    "group:NAME",
		listing("a@b.c d@b.c"):            "put a comma",
		listing("'a@b.c, d@b.c'"):         "put a comma",
		"viewers: [Group:sre], proxy: {user_header: User, token_file: long}":                  "in lower case",
		"viewers: [a], proxy: {user_header: 'User:', token_file: long}":                       "only the header's name",
		"viewers: [a], proxy: {user_header: User, groups_header: X Groups, token_file: long}": "only the header's name",
		"viewers: ['*', a], proxy: {user_header: User, token_file: long}":                     "<nil>",
		good + "}, token_file: empty, peers: {":                                               "<nil>", // J9: it still admits those who sign in
		"viewers: [a]":                                                                        "needs oidc or proxy",
		"viewers: [a], proxy: {user_header: User}":                                            "needs token_file",
	} {
		if err := errors.Join(write("long", "\ufeff0123456789abcdef\r\n"), write("short", "abc"), write("empty", ""), write("node.yaml", fmt.Sprintf(center, signIn))); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(filepath.Join(dir, "node.yaml"), ""); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v, want %s", signIn, err, want)
		}
	}
}
