package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
	"unicode/utf16"
)

const edgeFile = `role: edge
name: e1
region: r1
data_dir: data
peer: 127.0.0.1:7401
voters:
  - {name: e1, peer: "127.0.0.1:7401", raft: "127.0.0.1:7402"}
tls: {ca: ca.crt, cert: node.crt, key: node.key}
http: 127.0.0.1:4318
otlp_grpc: 127.0.0.1:4317
centers: [c1:7403]
link_rate: 2.5 Mbit/s
spool_bytes: 2GiB
`

// wide returns text as Windows PowerShell saves it.
func wide(text string) string {
	file := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(text)) {
		file = append(file, byte(unit), byte(unit>>8))
	}
	return string(file)
}

func TestTokensAsPeopleSaveThem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	for text, want := range map[string]string{"s3": "s3", "\ufeffs3 \r\n\r\n": "s3", wide("s3\r\n"): "s3", "\n": "", "s3 s4": "", "s3\r\n\r\ns4\r\n": "s3\ns4"} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadTokens(path); got != want || (err != nil) != (want == "") {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	read := func(text string) (Node, error) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return Load(path, "edge")
	}
	clean, err := read(edgeFile)
	if err != nil || clean.LinkRate != 2.5e6 || clean.SpoolBytes != 2<<30 || clean.Window != time.Minute ||
		clean.DataDir != filepath.Join(filepath.Dir(path), "data") {
		t.Fatalf("got %+v, %v", clean, err)
	}
	if err := clean.Save(path); err != nil {
		t.Fatal(err)
	}
	saved, _ := os.ReadFile(path)
	for _, text := range []string{string(saved), wide(edgeFile), "---\n" + edgeFile + "---\n", "\ufeff" + edgeFile, strings.ReplaceAll(edgeFile, "\n", " \r\n\r\n")} {
		if got, err := read(text); err != nil || !reflect.DeepEqual(got, clean) {
			t.Errorf("%q: got %+v, %v", text, got, err)
		}
	}
	for _, c := range [][3]string{
		{"2GiB", "100", "the open windows need"},
		{"spool_bytes", "spool_byte", "spool_byte not found"},
		{"2GiB", "1,5GB", "not a size"},
		{"2.5 Mbit/s", "20", "not a rate"},
		{"2.5 Mbit/s", "20MB/s", "not a rate"},
		{"name: e1\n", "name: e1\nwindow: 60\n", "line 3"},
		{"spool_bytes", "listen: 0.0.0.0:4318\nspool_bytes", "without a port"},
		{"c1:7403", "c1", "host:port"},
		{"c1:7403", "c1:74030", "host:port"},
		{"2.5 Mbit/s", "10kbit", "the least is 64kbit"},
		{"spool_bytes", "---\nspool_bytes", "after a line"},
		{"spool_bytes", "\tspool_bytes", "has tabs"},
		{edgeFile, "", "empty"},
	} {
		if _, err := read(strings.Replace(edgeFile, c[0], c[1], 1)); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q: got %v, want %q", c[1], err, c[2])
		}
	}
}
