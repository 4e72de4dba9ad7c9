package pki

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// WithdrawnFile lies beside the authority's certificate. It is a revocation list in DER,
// which etcd can read too. Like that certificate, it is trusted for where it is. A list from
// anywhere else must have the authority's signature.
const WithdrawnFile = "ca.crl"

type withdrawn []x509.RevocationListEntry

// ErrWithdrawn ends a handshake with a withdrawn certificate.
var ErrWithdrawn = errors.New("has been withdrawn")

// readList returns nil if there is no file.
func readList(path string) (*x509.RevocationList, error) {
	der, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	list, err := x509.ParseRevocationList(der)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; copy it again, as a binary file", path, err)
	}
	return list, nil
}

func entriesOf(list *x509.RevocationList) withdrawn {
	if list == nil {
		return nil
	}
	return list.RevokedCertificateEntries
}

// with returns k with the withdrawals of some lists, which may be nil. A later list need not have all of an earlier one's,
// as after a restore of the authority's directory, so k keeps each signed one that adds any.
func (k *keys) with(lists ...*x509.RevocationList) *keys {
	next := *k
	for _, list := range lists {
		if next.withdrawn = next.withdrawn.with(entriesOf(list)); next.extendedBy(list) {
			next.lists = append(slices.DeleteFunc(slices.Clone(next.lists), entriesOf(list).covers), list)
		}
	}
	return &next
}

// signed returns the withdrawals that k can pass on.
func (k *keys) signed() (all withdrawn) {
	for _, list := range k.lists {
		all = all.with(entriesOf(list))
	}
	return all
}

// extendedBy reports whether list adds to k's, and is signed. The first release's authorities may not sign lists, so only the key counts.
func (k *keys) extendedBy(list *x509.RevocationList) bool {
	return !k.signed().covers(list) && slices.ContainsFunc(k.authorities, func(ca *x509.Certificate) bool {
		return ca.CheckSignature(list.SignatureAlgorithm, list.RawTBSRevocationList, list.Signature) == nil
	})
}

// WithdrawnList returns the signed lists that the node keeps, in DER one after another, and how many certificates they have. c may be nil.
func (c *Credentials) WithdrawnList() (der []byte, length int) {
	if c == nil {
		return nil, 0
	}
	k := c.current()
	for _, list := range k.lists {
		der = append(der, list.Raw...)
	}
	return der, len(k.signed())
}

// WithdrawnSum is the same for nodes whose WithdrawnList has the same certificates. c may be nil.
func (c *Credentials) WithdrawnSum() (sum uint32) {
	if c != nil {
		for _, e := range c.current().signed() {
			sum += crc32.ChecksumIEEE(e.SerialNumber.Bytes())
		}
	}
	return sum
}

// Learn takes in another's WithdrawnList. It ignores whatever lacks the authority's signature. c may be nil.
func (c *Credentials) Learn(der []byte) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for list, err := x509.ParseRevocationList(der); err == nil; list, err = x509.ParseRevocationList(der) {
		if der = der[len(list.Raw):]; c.keys.extendedBy(list) {
			c.keys = c.keys.with(list)
		}
	}
}

func (w withdrawn) covers(list *x509.RevocationList) bool {
	return len(w.with(entriesOf(list))) == len(w)
}

func (w withdrawn) has(cert *x509.Certificate) bool {
	return slices.ContainsFunc(w, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(cert.SerialNumber) == 0 })
}

// with returns w and the entries of other that it lacks.
func (w withdrawn) with(other withdrawn) withdrawn {
	return slices.Concat(w, slices.DeleteFunc(slices.Clone(other), func(e x509.RevocationListEntry) bool {
		return w.has(&x509.Certificate{SerialNumber: e.SerialNumber})
	}))
}

// Withdraw adds the certificates in the given files to the list in dir, where the
// authority is saved. It writes the whole list there, and into each of the other directories.
func (a *Authority) Withdraw(dir string, files []string, others ...string) error {
	saved, err := readList(filepath.Join(dir, WithdrawnFile))
	if err != nil {
		return err
	}
	list := entriesOf(saved)
	for _, file := range files {
		cert, err := a.readIssued(file)
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		if !list.has(cert) {
			list = append(list, x509.RevocationListEntry{SerialNumber: cert.SerialNumber, RevocationTime: time.Now()})
		}
	}
	issuer := *a.pair.Leaf
	issuer.KeyUsage |= x509.KeyUsageCRLSign // which the first release's authorities lack
	signer, _ := a.pair.PrivateKey.(crypto.Signer)
	der, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{RevokedCertificateEntries: list,
		Number: big.NewInt(int64(len(list))), ThisUpdate: time.Now(), NextUpdate: issuer.NotAfter}, &issuer, signer)
	for _, to := range append([]string{dir}, others...) {
		if err == nil {
			err = save(to, map[string][]byte{WithdrawnFile: der})
		}
	}
	return err
}

// Earlier returns those of the other files whose certificate has the same holder as the one in file, and is no newer.
func (a *Authority) Earlier(file string, others []string) ([]string, error) {
	cert, err := a.readIssued(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return slices.DeleteFunc(slices.Clone(others), func(other string) bool {
		old, err := a.readIssued(other) // a former authority's cannot be listed
		return err != nil || !bytes.Equal(old.RawSubject, cert.RawSubject) || old.NotBefore.After(cert.NotBefore)
	}), nil
}

func (a *Authority) readIssued(file string) (*x509.Certificate, error) {
	text, err := readPEM(file)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != "CERTIFICATE" {
		return nil, errors.New("it holds no PEM certificate")
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err == nil && (cert.IsCA || cert.CheckSignatureFrom(a.pair.Leaf) != nil) {
		err = errors.New("this authority did not issue it")
	}
	return cert, err
}

// Withdrawn returns the path of the list of withdrawn certificates, which need not exist.
func (f Files) Withdrawn() string { return filepath.Join(filepath.Dir(f.CA), WithdrawnFile) }

// Withdrawn reports whether the other end of a connection showed a certificate that
// has been withdrawn, before or since. c and state may be nil.
func (c *Credentials) Withdrawn(state *tls.ConnectionState) bool {
	return c != nil && state != nil && len(state.PeerCertificates) > 0 && c.current().withdrawn.has(state.PeerCertificates[0])
}

// RefuseWithdrawn returns a check for tls.Config.VerifyConnection, for a program that is no node.
// It refuses the certificates in the list that lies beside the authority's certificate, if there is one.
func RefuseWithdrawn(ca string) (func(tls.ConnectionState) error, error) {
	list, err := readList(Files{CA: ca}.Withdrawn())
	if err != nil {
		return nil, err
	}
	return (&Credentials{keys: &keys{withdrawn: entriesOf(list)}}).verify, nil
}

// CloseIfWithdrawn watches a long-lived connection until ctx ends or stop is called.
func (c *Credentials) CloseIfWithdrawn(ctx context.Context, state *tls.ConnectionState, conn io.Closer) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for state != nil && clock.Sleep(ctx, reloadEvery) {
			if c.Withdrawn(state) {
				_ = conn.Close() // its user sees that
				return
			}
		}
	}()
	return stop
}
