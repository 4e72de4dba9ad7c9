package cluster

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// issuer is the authority of a directory of nodes.
type issuer struct {
	dir string
	ca  *pki.Authority
}

func (s issuer) authority() string { return filepath.Join(s.dir, "authority") }
func (s issuer) clients() string   { return filepath.Join(s.dir, "clients") }

func openIssuer(dir string) (s issuer, nodes []written, err error) {
	s.dir = dir
	if s.ca, err = pki.LoadAuthority(s.authority()); err == nil {
		nodes, err = existing(dir)
	}
	return s, nodes, err
}

// Write gives each node a directory under dir, with its configuration, tokens and a new
// certificate. The authority, the tokens and the clients' certificates are made once, and then kept.
func Write(dir string, nodes []config.Node) (err error) {
	for _, n := range nodes {
		if err := n.Check(); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	s := issuer{dir: dir}
	if s.ca, err = pki.LoadAuthority(s.authority()); errors.Is(err, fs.ErrNotExist) {
		if s.ca, err = pki.NewAuthority(); err == nil {
			err = errors.Join(s.ca.Save(s.authority()), s.certifyClients())
		}
	}
	if err != nil {
		return err
	}
	have, err := existing(dir)
	if err != nil {
		return err
	}
	installation := installationOf(have)
	homes := []string{s.clients()}
	for _, n := range nodes {
		n.Installation = cmp.Or(n.Installation, installation)
		home := filepath.Join(dir, n.Name)
		if err := s.certify(written{n, home}); err != nil {
			return err
		}
		if err := errors.Join(s.copyTokens(written{n, home}, have), writeSignInFiles(written{n, home})); err != nil {
			return err
		}
		n.TLS.Serve = n.TLS.Serve || !config.Loopback(n.HTTP) // as loading makes it, so that the file says what the node does
		if err := n.Save(filepath.Join(home, ConfigFile)); err != nil {
			return err
		}
		homes = append(homes, home)
	}
	return s.ca.Withdraw(s.authority(), nil, homes...)
}

// installationOf returns the id that some nodes have, or a new one if there are none.
// Those of an earlier release have none, and the ones that join them then get none either.
func installationOf(have []written) string {
	if len(have) == 0 {
		return strings.ToLower(rand.Text()[:16])
	}
	return have[0].Installation
}

// Renew gives new certificates to the nodes and clients under dir, and changes
// nothing else. It returns how many nodes there were.
func Renew(dir string) (int, error) {
	s, nodes, err := openIssuer(dir)
	for _, n := range nodes {
		err = errors.Join(err, s.certify(n))
	}
	if err != nil {
		return 0, err
	}
	return len(nodes), s.certifyClients()
}

// Groups returns the group of each node under dir: its region, or pki.Center.
func Groups(dir string) (groups []string, _ error) {
	nodes, err := existing(dir)
	for _, n := range nodes {
		groups = append(groups, cmp.Or(n.Region, pki.Center))
	}
	return groups, err
}

// Share adds a DNS name to the certificates of a region, or of the center if region
// is "". It returns the nodes that lacked it.
func Share(dir, region, name string) (changed []string, err error) {
	s, nodes, err := openIssuer(dir)
	if err != nil {
		return nil, err
	}
	nodes = slices.DeleteFunc(nodes, func(n written) bool { return n.Region != region })
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%s has no region %q", dir, region)
	}
	for _, n := range nodes {
		if slices.Contains(n.SharedNames, name) {
			continue
		}
		n.SharedNames = append(n.SharedNames, name)
		if err := n.Check(); err != nil {
			return nil, err
		}
		if err := errors.Join(s.certify(n), config.Set(filepath.Join(n.home, ConfigFile), "shared_names", n.SharedNames)); err != nil {
			return nil, err
		}
		changed = append(changed, n.Name)
	}
	return changed, nil
}

// Withdraw lists the certificates in files as withdrawn, in every node's directory and in the clients'. Those that they
// replaced go too: their holder had them, and its connections may still run under them.
func Withdraw(dir string, files []string) error {
	s, nodes, err := openIssuer(dir)
	if err != nil {
		return err
	}
	homes := []string{s.clients()}
	for _, n := range nodes {
		homes = append(homes, n.home)
	}
	replaced, err := fs.Glob(os.DirFS(s.replaced()), "*.crt")
	if err != nil {
		return err
	}
	for i, name := range replaced {
		replaced[i] = filepath.Join(s.replaced(), name)
	}
	all := slices.Clone(files)
	for _, file := range files {
		earlier, err := s.ca.Earlier(file, replaced)
		if err != nil {
			return err
		}
		all = append(all, earlier...)
	}
	return s.ca.Withdraw(s.authority(), all, homes...)
}

func (s issuer) replaced() string { return filepath.Join(s.authority(), "replaced") }

// issue keeps the certificate that it replaces, so that it can still be withdrawn.
func (s issuer) issue(id pki.Identity, hosts []string, dir, name string) error {
	bundle, err := s.ca.Issue(id, hosts)
	if err != nil {
		return err
	}
	if old, err := os.ReadFile(filepath.Join(dir, name+".crt")); err == nil {
		replaced, sum := s.replaced(), sha256.Sum256(old)
		path := filepath.Join(replaced, fmt.Sprintf("%s.%x.crt", id.Name, sum[:4]))
		if err := errors.Join(os.MkdirAll(replaced, 0o700), os.WriteFile(path, old, 0o600)); err != nil {
			return err
		}
	}
	_, err = bundle.Save(dir, name)
	return err
}

func (s issuer) certify(n written) error {
	host, _, _ := net.SplitHostPort(n.Peer)
	return s.issue(pki.Identity{Role: n.Role, Region: n.Region, Name: n.Name}, append([]string{host}, n.SharedNames...), n.home, "node")
}

func (s issuer) certifyClients() (err error) {
	for _, role := range []string{pki.Operator, pki.Sender} {
		err = errors.Join(err, s.issue(pki.Identity{Role: role, Name: role}, nil, s.clients(), role))
	}
	return err
}

// copyTokens writes a node's token files. If its group has such files among some nodes, those may have been edited, and n has what
// they hold. Otherwise it gets the tokens that clients find in their directory.
func (s issuer) copyTokens(n written, have []written) error {
	name := "query.token"
	if n.Role == pki.Edge {
		name = "ingest-" + n.Region + ".token"
	}
	give := func(name, tokens string, file func(written) string) error {
		if file(n) != "" && slices.ContainsFunc(have, func(old written) bool { return old.Region == n.Region && file(old) != "" }) {
			return writeSecret(n.home, file(n), tokens)
		}
		return s.copyToken(name, n.home, file(n))
	}
	return errors.Join(give(name, n.Token, func(n written) string { return n.TokenFile }),
		give("monitor.token", n.MonitorToken, func(n written) string { return n.MonitorTokenFile }))
}

// copyToken gives a node, in its file to, the token that clients find in their directory.
func (s issuer) copyToken(name, home, to string) error {
	if to == "" {
		return nil
	}
	path := filepath.Join(s.clients(), name)
	token, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		token = []byte(rand.Text() + "\n")
		err = errors.Join(os.MkdirAll(s.clients(), 0o700), os.WriteFile(path, token, 0o600))
	}
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(home, to), token, 0o600)
}

// writeSignInFiles gives a center node the secrets that its group keeps in its nodes' directories.
func writeSignInFiles(n written) (err error) {
	for secret, file := range n.SignInFiles() {
		err = errors.Join(err, writeSecret(n.home, *file, *secret))
	}
	return err
}

// writeSecret writes a new file in a node's directory. One that is there already, or lies elsewhere, is left to its owner.
func writeSecret(home, file, secret string) error {
	path := filepath.Join(home, file)
	if _, err := os.Stat(path); err == nil || !filepath.IsLocal(file) {
		return nil
	}
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(secret+"\n"), 0o600))
}
