// Package config is one node's configuration file; docs/configuration.md
// describes it for users.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tracefold/internal/node/pki"
	"tracefold/internal/span"
)

// Node configures an edge or a center. Load makes its paths absolute.
type Node struct {
	Role    string  `yaml:"role"` // pki.Edge or pki.Center
	Name    string  `yaml:"name"`
	Region  string  `yaml:"region,omitempty"`
	Zone    string  `yaml:"zone,omitempty"`
	DataDir string  `yaml:"data_dir"`
	Peer    string  `yaml:"peer"`             // where the other nodes of the group reach this one
	Listen  string  `yaml:"listen,omitempty"` // the IP address on which ports with a host name are opened
	Voters  []Voter `yaml:"voters"`           // of a new group, and where to find one that exists
	Raft    string  `yaml:"raft,omitempty"`   // see RaftAddr
	TLS     TLS     `yaml:"tls"`

	// Peers is the Peer of other nodes by name, for a new node whose Voters may be gone.
	Peers map[string]string `yaml:"peers,omitempty"`

	// Installation is the same on all nodes that `init` sets up together, and keeps other installations' data out.
	Installation string `yaml:"installation,omitempty"`

	HTTP                string   `yaml:"http"`                         // an edge's ingest, or a center's UI and queries
	TokenFile           string   `yaml:"token_file,omitempty"`         // holds the bearer tokens of HTTP and OTLPGRPC
	MonitorTokenFile    string   `yaml:"monitor_token_file,omitempty"` // those of metrics and status
	Token, MonitorToken string   `yaml:"-"`                            // what Load read there
	SharedNames         []string `yaml:"shared_names,omitempty"`       // DNS names of the whole group, for its certificates

	DiskBytes   Bytes `yaml:"disk_bytes,omitempty"`   // 0 means the size of the disk
	MemoryBytes Bytes `yaml:"memory_bytes,omitempty"` // 0 means by the size of the machine

	Window time.Duration `yaml:"window"`
	Grace  time.Duration `yaml:"grace"`

	// For edges.
	OTLPGRPC    string        `yaml:"otlp_grpc,omitempty"`
	Centers     []string      `yaml:"centers,omitempty"` // their link addresses
	LinkRate    Rate          `yaml:"link_rate,omitempty"`
	SpoolBytes  Bytes         `yaml:"spool_bytes,omitempty"` // for the whole region; 0 means by DiskBytes
	DropKeys    []string      `yaml:"drop_keys,omitempty"`
	Dimensions  []string      `yaml:"dimensions,omitempty"` // attribute keys that split rows, besides the default ones
	StopDelay   time.Duration `yaml:"stop_delay,omitempty"` // how long it takes data after SIGTERM; 0 means 7 s, negative not at all
	MaxError    float64       `yaml:"max_error,omitempty"`
	RecallBytes Bytes         `yaml:"recall_bytes,omitempty"`  // lowers the size of the recall ring
	SampleOneIn int           `yaml:"sample_one_in,omitempty"` // the uniform sample's highest rate; negative for none
	ShardRate   Bytes         `yaml:"shard_rate,omitempty"`    // slows shards to so many bytes of cuts a second, to rehearse overload

	// For centers.
	Link           string        `yaml:"link,omitempty"`    // where regions deliver
	Regions        []string      `yaml:"regions,omitempty"` // shown even before they report
	RetainModels   time.Duration `yaml:"retain_models,omitempty"`
	RetainSums     time.Duration `yaml:"retain_sums,omitempty"`
	PassUnreadable bool          `yaml:"pass_unreadable,omitempty"` // see ledger.Config
}

// Voter is a node that embeds etcd.
type Voter struct {
	Name string `yaml:"name"`
	Peer string `yaml:"peer"`
	Raft string `yaml:"raft"`
}

// RaftAddr returns where a node that Voters does not list would serve raft, if it were made a voter.
// By default that is its own host, on the port of the first voter.
func (n Node) RaftAddr() string {
	host, _, _ := net.SplitHostPort(n.Peer) // Check has tested both
	_, port, _ := net.SplitHostPort(n.Voters[0].Raft)
	return cmp.Or(n.Raft, net.JoinHostPort(host, port))
}

// TLS names the node's PEM files.
type TLS struct {
	CA   string `yaml:"ca"`
	Cert string `yaml:"cert"`
	Key  string `yaml:"key"`
	// Serve puts HTTP and OTLPGRPC behind TLS too, where a client certificate can stand
	// in for the token. Load sets it if either is beyond loopback, whatever the file says.
	Serve bool `yaml:"serve,omitempty"`
}

// The defaults that have one value everywhere.
const (
	DefaultWindow   = time.Minute
	DefaultGrace    = 20 * time.Second
	DefaultLinkRate = Rate(20e6)
)

// Load reads and checks the file of a node of the given role, or of any if role is "".
func Load(path, role string) (Node, error) {
	n, err := load(path)
	if err == nil && role != "" && n.Role != role {
		err = fmt.Errorf("it is for the role %q, not %q", n.Role, role)
	}
	if err != nil {
		return Node{}, fmt.Errorf("configuration %s: %w", path, err)
	}
	return n, nil
}

func load(path string) (Node, error) {
	n := Node{Window: DefaultWindow, Grace: DefaultGrace}
	text, err := os.ReadFile(path)
	if err != nil {
		return n, err
	}
	dec := yaml.NewDecoder(bytes.NewReader(text))
	dec.KnownFields(true)
	if err := dec.Decode(&n); errors.Is(err, io.EOF) {
		return n, errors.New("the file is empty")
	} else if ofKey := n.settle(text); ofKey != nil {
		return n, ofKey
	} else if err != nil && bytes.Contains(text, []byte("\n\t")) {
		return n, fmt.Errorf("%w; YAML is indented with spaces, and this file has tabs", err)
	} else if err != nil {
		return n, err
	}
	for { // a second document would be ignored, and its settings with it
		var more any
		if err := dec.Decode(&more); errors.Is(err, io.EOF) {
			break
		} else if err != nil || more != nil {
			return n, errors.New("it goes on after a line `---`: remove that line")
		}
	}
	n.LinkRate = cmp.Or(n.LinkRate, DefaultLinkRate)
	n.TLS.Serve = n.TLS.Serve || !Loopback(n.HTTP) || n.Role == pki.Edge && !Loopback(n.OTLPGRPC)
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return n, err
	}
	for _, p := range []*string{&n.DataDir, &n.TLS.CA, &n.TLS.Cert, &n.TLS.Key, &n.TokenFile, &n.MonitorTokenFile} {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(dir, *p)
		}
	}
	for token, file := range map[*string]string{&n.Token: n.TokenFile, &n.MonitorToken: n.MonitorTokenFile} {
		if file == "" {
			continue
		}
		// An empty file ends every token. Only a node that would then admit nobody does not start.
		if *token, err = ReadTokens(file); err != nil && (!errors.Is(err, errNoTokens) || token == &n.Token && !n.TLS.Serve) {
			return n, err
		}
	}
	if err := n.Check(); err != nil {
		return n, err
	}
	n.DropKeys, err = span.DroppedKeys(n.DropKeys)
	return n, err
}

var errNoTokens = errors.New("holds no token: write one on each line")

// ReadTokens returns the bearer tokens in a file, one a line.
func ReadTokens(path string) (string, error) {
	tokens, err := TokenLines(path)
	if err != nil {
		return "", err
	}
	if len(tokens) == 0 {
		return "", fmt.Errorf("%s %w", path, errNoTokens)
	}
	if strings.ContainsFunc(strings.Join(tokens, ""), func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("%s must hold one token of printable ASCII on each line", path)
	}
	return strings.Join(tokens, "\n"), nil
}

// TokenLines returns the lines of a token file, but for those that are blank or start with #.
func TokenLines(path string) ([]string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return tokenLines(string(text)), nil
}

func tokenLines(text string) (lines []string) {
	for line := range strings.Lines(text) {
		if line = strings.Trim(line, "\ufeff \t\r\n"); line != "" && line[0] != '#' {
			lines = append(lines, line)
		}
	}
	return lines
}

// NewestToken returns the last token in the text of a token file, or "" if it has none.
func NewestToken(text string) string {
	if lines := tokenLines(text); len(lines) > 0 {
		return lines[len(lines)-1]
	}
	return ""
}

// Set gives a key of a configuration file, such as grace or tls.serve, a value. Comments and the other keys stay.
func Set(path, key string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var file, encoded yaml.Node
	if err := errors.Join(yaml.Unmarshal(text, &file), encoded.Encode(value)); err != nil {
		return err
	}
	if len(file.Content) == 0 {
		return fmt.Errorf("%s is no configuration", path)
	}
	node := file.Content[0]
	for name := range strings.SplitSeq(key, ".") {
		if node.Kind != yaml.MappingNode {
			return fmt.Errorf("%s has no place for the key %s", path, key)
		}
		at := 0 // keys and values alternate
		for at < len(node.Content) && node.Content[at].Value != name {
			at += 2
		}
		if at == len(node.Content) {
			node.Content = append(node.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: name}, &yaml.Node{Kind: yaml.MappingNode})
		}
		node = node.Content[at+1]
	}
	encoded.LineComment = node.LineComment
	*node = encoded
	return save(path, &file)
}

// Save writes n to a file.
func (n Node) Save(path string) error { return save(path, n) }

func save(path string, value any) error {
	text, err := yaml.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
