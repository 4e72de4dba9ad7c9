package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// tokenFiles are files that a node reads, and whose newest token is NEW.
var tokenFiles = []string{"NEW", "NEW\n", "OLD\nNEW\n", "# replaced in January\nNEW\n", "\ufeffOLD\r\n\r\n\tNEW \r\n  # OLD goes in March\r\n\r\n"}

func TestCommandsTakeTheNewestTokenOfAWholeFile(t *testing.T) {
	for _, text := range tokenFiles {
		flags := clientFlags{Token: text}
		if err := flags.AfterApply(); err != nil || flags.Token != "NEW" {
			t.Errorf("%q gives %q, %v", text, flags.Token, err)
		}
	}
}

// A Collector confirms spans before it sends them, and drops them all if its token is wrong or cannot be in a header.
func TestTheManualStartsTheCollectorWithOneTokenOrNotAtAll(t *testing.T) {
	manual, err := os.ReadFile("../../docs/reference/deploy.md")
	if err != nil {
		t.Fatal(err)
	}
	command := regexp.MustCompile("```sh\n([^`]*)otelcol --config[^`]*```").FindSubmatch(manual)
	if command == nil {
		t.Fatal("the manual starts no Collector")
	}
	start := func(file, text string) (string, error) {
		shell := exec.Command("sh", "-c", string(command[1])+"printenv TRACEFOLD_TOKEN")
		shell.Dir = t.TempDir()
		clients := filepath.Join(shell.Dir, "site", "clients")
		if err := os.MkdirAll(clients, 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(clients, file), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		token, err := shell.Output()
		return string(token), err
	}
	fromPowerShell, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("OLD\r\nNEW\r\n")
	for _, text := range append(tokenFiles, fromPowerShell) {
		if token, err := start("ingest-oslo.token", text); token != "NEW\n" {
			t.Errorf("%q gives %q, %v", text, token, err)
		}
	}
	for file, text := range map[string]string{"ingest-oslo.token": "# none yet\n", "another.token": "NEW\n"} {
		if token, err := start(file, text); err == nil {
			t.Errorf("with %q in %s, it starts with %q", text, file, token)
		}
	}
}
