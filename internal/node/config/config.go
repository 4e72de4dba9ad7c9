// Package config is one node's configuration file; docs/reference/configuration.md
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

// Node configures an edge or a center. Load makes its paths absolute. A zero stands for the default.
//
// The fields' comments are written for users, because test/docs makes the manual's tables of settings from them.
// It replaces a constant's name in brackets with its value. The tag "role" says which role a setting is for.
type Node struct {
	// `edge` or `center`.
	Role string `yaml:"role"`
	// The node's name, which is unique in its group. It has up to 63 letters, digits, dots, dashes or underscores.
	Name string `yaml:"name"`
	// The region's name, which must match the certificate.
	Region string `yaml:"region,omitempty" role:"edge"`
	// Replicas go to different zones where there are several.
	Zone string `yaml:"zone,omitempty"`
	// The directory for the node's data.
	DataDir string `yaml:"data_dir"`
	// The `host:port` on which the other nodes of its group reach it.
	Peer string `yaml:"peer"`
	// The IP address, such as `0.0.0.0`, on which to open every port whose host is a DNS name other than `localhost`.
	// Default: the name's address.
	Listen string `yaml:"listen,omitempty"`
	// The first 1, 3 or 5 voters, each with `name`, `peer` and `raft`. Give every node of a new group the same list.
	// After the first start it only says where to find the group.
	Voters     []Voter `yaml:"voters"`
	VotersNote string  `yaml:"-"` // where Load says that the node notes its later voters: beside its file, which may outlive its disk
	// The `host:port` for etcd's traffic, if this node becomes a voter that `voters` does not list.
	// Default: its own host, and the first voter's raft port.
	Raft string `yaml:"raft,omitempty"`
	// `ca`, `cert` and `key` name PEM files, which are read again when they change. `http` and `otlp_grpc` use TLS
	// if either is beyond loopback, or with `serve: true`.
	TLS TLS `yaml:"tls"`
	// The `peer` of other nodes by name, for a new node whose `voters` may be gone or out of date.
	Peers map[string]string `yaml:"peers,omitempty"`
	// The id that `init` gives to all its nodes. A node refuses data that has another.
	// Default: from the certificate authority.
	Installation string `yaml:"installation,omitempty"`

	// The `host:port` of an edge's intake over HTTP, or of a center's UI and queries.
	HTTP string `yaml:"http"`
	// A file of tokens, one a line, of which a client must send one. Without it, a node with TLS takes only
	// certificates, and a node without TLS admits anyone on its machine.
	TokenFile string `yaml:"token_file,omitempty"`
	// The same for `/metrics`, `/debug/pprof/` and an edge's status. The tokens of `token_file` never open those.
	MonitorTokenFile    string `yaml:"monitor_token_file,omitempty"`
	Token, MonitorToken string `yaml:"-"` // what Load read there
	// DNS names of the whole group, which `init` puts in the node's certificate.
	SharedNames []string `yaml:"shared_names,omitempty"`

	// How long the node goes on serving after SIGTERM, while it fails `/readyz`. `0s` or a negative time means not at all.
	// Default: `[s edge.defaultStopDelay]`, but none for a center on loopback.
	StopDelay time.Duration `yaml:"stop_delay,omitempty"`

	// The node's disk budget, such as `500GiB`.
	// Default: the whole disk.
	DiskBytes Bytes `yaml:"disk_bytes,omitempty"`
	// The node's memory budget.
	// Default: half of the machine or container, up to [bytes node.memoryPerCore] a core and [bytes node.mostMemory] in all.
	MemoryBytes Bytes `yaml:"memory_bytes,omitempty"`

	// A window's length, in whole seconds up to 10 minutes. It is the same on every node, and cannot change once a region has data.
	// Default: `[s config.DefaultWindow]`.
	Window time.Duration `yaml:"window"`
	// How long after its end a window is sealed, up to 5 minutes. It is the same on every node.
	// Default: `[s config.DefaultGrace]`.
	Grace time.Duration `yaml:"grace"`

	// The `host:port` of intake over gRPC.
	OTLPGRPC string `yaml:"otlp_grpc,omitempty" role:"edge"`
	// The `link` address of each center node, or of a TCP load balancer in front of them.
	Centers []string `yaml:"centers,omitempty" role:"edge"`
	// The most that the region puts on its link, headers included; at least `64kbit`. Models are planned for a
	// quarter of it, and are coarsened if they need over half.
	// Default: `[mbit config.DefaultLinkRate]`.
	LinkRate Rate `yaml:"link_rate,omitempty" role:"edge"`
	// The bound on the whole region's undelivered models.
	// Default: [edge.spoolShare]% of `disk_bytes` for every three nodes.
	SpoolBytes Bytes `yaml:"spool_bytes,omitempty" role:"edge"`
	// Attribute keys to remove before anything is stored.
	DropKeys []string `yaml:"drop_keys,omitempty" role:"edge"`
	// Up to [span.maxAddedDimensions] attribute keys to use as dimensions, besides the default ones.
	Dimensions []string `yaml:"dimensions,omitempty" role:"edge"`
	// How far coarsening may widen the error of percentiles before it gives up call trees.
	// Default: 0.05.
	MaxError float64 `yaml:"max_error,omitempty" role:"edge"`
	// A limit on the size of the ring. With `0` there is no recall, no search and no exemplar.
	// Default: [edge.recallShare]% of `disk_bytes`.
	RecallBytes Bytes `yaml:"recall_bytes,omitempty" role:"edge"`
	// The sample of real traces keeps at most one in so many, rounded up to a power of two. A negative number turns it off.
	// Default: [supply.DefaultOneIn].
	SampleOneIn int `yaml:"sample_one_in,omitempty" role:"edge"`
	// Slows the shards to so many bytes of records a second, or 2.5 times that if they only count them, to rehearse overload.
	ShardRate Bytes `yaml:"shard_rate,omitempty" role:"edge"`

	// The `host:port` to which regions deliver.
	Link string `yaml:"link,omitempty" role:"center"`
	// Regions to show even before they report.
	Regions []string `yaml:"regions,omitempty" role:"center"`
	// How long models and real traces are kept.
	// Default: `[h ledger.keepModels]`.
	RetainModels time.Duration `yaml:"retain_models,omitempty" role:"center"`
	// How long sums are kept.
	// Default: `[h ledger.keepHistory]`.
	RetainSums time.Duration `yaml:"retain_sums,omitempty" role:"center"`
	// How long profiles and counts by attribute value are kept.
	// Default: `[h ledger.keepHistory]`, or `retain_models` if that is set.
	RetainDetails time.Duration `yaml:"retain_details,omitempty" role:"center"`
	// How long sums are kept for each window.
	// Default: `[h ledger.keepByWindow]`, or `retain_sums` if that is set.
	RetainByWindow time.Duration `yaml:"retain_by_window,omitempty" role:"center"`
	// How long sums are kept in steps of ten minutes.
	// Default: `[h ledger.keepTenMinuteSteps]`.
	RetainByTenMinutes time.Duration `yaml:"retain_by_ten_minutes,omitempty" role:"center"`
	// How long sums are kept in steps of an hour.
	// Default: `[h ledger.keepHourlySteps]`.
	RetainByHour time.Duration `yaml:"retain_by_hour,omitempty" role:"center"`
	// An S3-compatible bucket for history, as `https://HOST/NAME` with an optional `/PREFIX`.
	Bucket string `yaml:"bucket,omitempty" role:"center"`
	// If a model cannot be decoded, show its window as lost and go on. Otherwise its region makes the model again,
	// or waits if the raw data is gone.
	// Default: `false`.
	PassUnreadable bool `yaml:"pass_unreadable,omitempty" role:"center"`

	// Who may sign in, and how.
	SignIn SignIn `yaml:"sign_in,omitempty" role:"center"`
	// A file of tokens that reach no real trace.
	ViewerTokenFile string `yaml:"viewer_token_file,omitempty" role:"center"`
	ViewerToken     string `yaml:"-"` // what Load read there

	// A Prometheus or Mimir to send span metrics to, at `url`.
	// Default: off.
	RemoteWrite RemoteWrite `yaml:"remote_write,omitempty" role:"center"`
	// The Alertmanagers to post detected changes to, at `urls`.
	// Default: off.
	Alertmanager Alertmanager `yaml:"alertmanager,omitempty" role:"center"`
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
	if err := n.expand(); err != nil {
		return n, err
	}
	n.LinkRate = cmp.Or(n.LinkRate, DefaultLinkRate)
	n.TLS.Serve = n.TLS.Serve || !Loopback(n.HTTP) || n.Role == pki.Edge && !Loopback(n.OTLPGRPC)
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return n, err
	}
	n.VotersNote = filepath.Join(dir, "known", n.Name+".voters")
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
		if *token, err = ReadTokens(file); err != nil && (!errors.Is(err, errNoTokens) || token == &n.Token && !n.TLS.Serve && !n.HasRoles()) {
			return n, err
		}
	}
	if err := errors.Join(n.readSignInSecrets(dir), n.findReceiverFiles(dir)); err != nil {
		return n, err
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
