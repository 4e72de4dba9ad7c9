package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

// reloadEvery bounds how often the files are read again.
const reloadEvery = 5 * time.Second

// Files are the paths of a Bundle.
type Files struct{ CA, Cert, Key string }

// Credentials are one node's certificate and the authorities it trusts. New
// connections use renewed files without a restart.
type Credentials struct {
	files Files

	mu     sync.Mutex
	keys   *keys
	loaded time.Time
}

type keys struct {
	pair        tls.Certificate
	roots       *x509.CertPool
	authorities []*x509.Certificate // those of roots
	withdrawn   withdrawn
	lists       []*x509.RevocationList // that one of the authorities has signed
}

// Load reads PEM files. ca may hold several authorities.
func Load(ca, cert, key string) (*Credentials, error) {
	files := Files{CA: ca, Cert: cert, Key: key}
	k, err := files.load()
	if err != nil {
		return nil, err
	}
	if k.withdrawn.has(k.pair.Leaf) {
		return nil, fmt.Errorf("%s has been withdrawn; `tracefold init --renew` makes a new one", cert)
	}
	return &Credentials{files: files, keys: k, loaded: time.Now()}, nil
}

func (f Files) load() (*keys, error) {
	ca, caErr := readPEM(f.CA)
	cert, certErr := readPEM(f.Cert)
	key, keyErr := readPEM(f.Key)
	if err := errors.Join(caErr, certErr, keyErr); err != nil {
		return nil, err
	}
	k, err := Bundle{ca, cert, key}.parse()
	if err != nil {
		return nil, fmt.Errorf("certificate %s with key %s and authority %s: %w", f.Cert, f.Key, f.CA, err)
	}
	list, err := readList(f.Withdrawn())
	return k.with(list), err
}

// readPEM refuses a byte order mark by name: etcd reads the same files, and would
// find nothing in them.
func readPEM(path string) ([]byte, error) {
	b, err := os.ReadFile(path)
	if bytes.HasPrefix(b, []byte("\xef\xbb\xbf")) {
		return nil, fmt.Errorf("%s starts with a byte order mark; save it without one", path)
	}
	return b, err
}

func (b Bundle) parse() (*keys, error) {
	pair, err := tls.X509KeyPair(b.Cert, b.Key)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(b.CA) {
		return nil, errors.New("the authority's file holds no certificate")
	}
	chain := x509.NewCertPool()
	chain.AppendCertsFromPEM(b.Cert)
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: chain}); err != nil {
		return nil, err
	}
	k := &keys{pair: pair, roots: roots}
	for block, rest := pem.Decode(b.CA); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			k.authorities = append(k.authorities, cert)
		}
	}
	return k, identityOf(pair.Leaf).validate()
}

func (c *Credentials) current() *keys {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files == (Files{}) || time.Since(c.loaded) < reloadEvery {
		return c.keys
	}
	c.loaded = time.Now()
	k, err := c.files.load()
	// A withdrawal holds whatever becomes of the files, and waits for no renewal that is half done.
	list, _ := readList(c.files.Withdrawn()) // load has reported a failure
	c.keys = c.keys.with(list)
	if err == nil && !identityOf(k.pair.Leaf).SameGroup(identityOf(c.keys.pair.Leaf)) {
		err = fmt.Errorf("%s is now for the %v", c.files.Cert, identityOf(k.pair.Leaf))
	}
	if err != nil {
		slog.Warn("keeping the certificate loaded earlier", "err", err)
		return c.keys
	}
	k.withdrawn = c.keys.withdrawn
	c.keys = k.with(c.keys.lists...)
	return c.keys
}

// Identity returns whom the certificate speaks for.
func (c *Credentials) Identity() Identity { return identityOf(c.current().pair.Leaf) }

// Expiry returns when the certificate in use stops being valid.
func (c *Credentials) Expiry() time.Time { return c.current().pair.Leaf.NotAfter }

// Files returns what Load was given. It is zero for credentials in memory.
func (c *Credentials) Files() Files { return c.files }

// ServerTLS demands a client certificate of this installation whose identity
// accept allows. If accept is nil, a client may also come without one, and handlers
// decide with Peer. protocols are offered through ALPN.
func (c *Credentials) ServerTLS(accept func(Identity) bool, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: protocols,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			config := c.config()
			config.NextProtos = protocols
			config.ClientAuth = tls.VerifyClientCertIfGiven
			if accept == nil {
				config.MinVersion = tls.VersionTLS12 // other people's clients
				return config, nil
			}
			config.ClientAuth = tls.RequireAndVerifyClientCert
			config.VerifyConnection = func(state tls.ConnectionState) error {
				if id, ok := Peer(&state); !ok || !accept(id) {
					return fmt.Errorf("the %v may not connect here", id)
				}
				return c.verify(state)
			}
			return config, nil
		},
	}
}

// ClientTLS accepts any server in the group of server, whatever its address. Call it
// for each connection, to follow a change of authority.
func (c *Credentials) ClientTLS(server Identity) *tls.Config {
	config := c.config()
	config.ServerName = server.GroupName()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.current().pair, nil
	}
	return config
}

func (c *Credentials) verify(state tls.ConnectionState) error {
	if c.Withdrawn(&state) {
		return fmt.Errorf("the certificate of the %v %w", identityOf(state.PeerCertificates[0]), ErrWithdrawn)
	}
	return nil
}

func (c *Credentials) config() *tls.Config {
	k := c.current()
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{k.pair},
		RootCAs:                k.roots,
		ClientCAs:              k.roots,
		SessionTicketsDisabled: true,
		VerifyConnection:       c.verify,
		// Connections are long and carry bulk, so small first records only cost system calls.
		DynamicRecordSizingDisabled: true,
	}
}
