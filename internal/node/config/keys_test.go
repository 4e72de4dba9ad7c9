package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func loadWith(t *testing.T, line string) (Node, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(path, []byte(edgeFile+line+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path, "edge")
}

func TestDroppedKeysAsPeopleTypeThem(t *testing.T) {
	for _, list := range []string{
		`["user.email, card"]`, `[user.email card]`, "[user.email\u00a0, card\u200b]", `[“user.email”, ‘card’]`, `["user.email;card"]`,
		"\n  - user.email\n    card", `["[user.email, card]"]`, `[user.email, "", card]`,
	} {
		if n, err := loadWith(t, "drop_keys: "+list); err != nil || !slices.Contains(n.DropKeys, "user.email") || !slices.Contains(n.DropKeys, "card") {
			t.Errorf("%s: drops %q, %v", list, n.DropKeys, err)
		}
	}
	if n, err := loadWith(t, `drop_keys: ["Card Number"]`); err != nil || !slices.Contains(n.DropKeys, "Card Number") {
		t.Errorf("drops %q, %v", n.DropKeys, err)
	}
}

func TestKeysThatWouldDoNothingAreRefused(t *testing.T) {
	for line, want := range map[string]string{
		`drop_keys: [user.*]`:                        "drop_keys",
		`drop_keys: [service.name]`:                  "drop_keys",
		`dimensions: ["tenant, tier"]`:               "dimension",
		`dimensions: [tenant.id user.tier]`:          "dimension",
		"dimensions: [tenant\u200b]":                 "dimension",
		"drop_keys: [\"a, b\"]\ndimensions: [\"b\"]": "both dropped and a dimension",
	} {
		if _, err := loadWith(t, line); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestSlipsThatWouldDeleteHistoryAreRefused(t *testing.T) {
	for _, line := range []string{"disk_bytes: 500", "memory_bytes: 4096", "retain_models: -1s", "retain_sums: -1h"} {
		key, _, _ := strings.Cut(line, ":")
		if _, err := loadWith(t, line); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("%s: %v", line, err)
		}
	}
}
