package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"

	"tracefold/internal/base/direct"
	"tracefold/internal/node/access"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// clientFlags are the credentials of a command that talks to an edge's intake or a center's queries.
type clientFlags struct {
	Token string `env:"TRACEFOLD_TOKEN" help:"Token for nodes that do not listen on loopback."`
	CA    string `name:"ca" type:"existingfile" placeholder:"FILE" help:"Use TLS, and trust this authority, except for the certificates that a ca.crl beside it withdraws."`
	Cert  string `type:"existingfile" placeholder:"FILE" and:"certificate" help:"Client certificate."`
	Key   string `type:"existingfile" placeholder:"FILE" and:"certificate" help:"Its key."`
}

// AfterApply lets the token be the whole text of a token file.
func (f *clientFlags) AfterApply() error {
	f.Token = config.NewestToken(f.Token)
	return nil
}

// url gives a bare host:port the scheme that the flags imply.
func (f clientFlags) url(addr string) string {
	switch {
	case strings.Contains(addr, "://"):
		return addr
	case f.CA != "" || f.Cert != "":
		return "https://" + addr
	}
	return "http://" + addr
}

// tlsConfig returns nil if no file was given.
func (f clientFlags) tlsConfig() (*tls.Config, error) {
	if f.CA == "" && f.Cert == "" {
		return nil, nil
	}
	settings := &tls.Config{}
	if f.CA != "" {
		pem, err := os.ReadFile(f.CA)
		if err != nil {
			return nil, err
		}
		if settings.RootCAs = x509.NewCertPool(); !settings.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", f.CA)
		}
		if settings.VerifyConnection, err = pki.RefuseWithdrawn(f.CA); err != nil {
			return nil, err
		}
	}
	if f.Cert != "" {
		pair, err := tls.LoadX509KeyPair(f.Cert, f.Key)
		if err != nil {
			return nil, err
		}
		settings.Certificates = []tls.Certificate{pair}
	}
	return settings, nil
}

// checkPlain refuses to send the token to another machine without TLS. No node would take it,
// but it would have crossed the network by then. addr may lack its port.
func (f clientFlags) checkPlain(addr string) error {
	if f.Token == "" || access.IsLocal(addr) {
		return nil
	}
	return fmt.Errorf("%s is not loopback, so the token needs TLS: give --ca with the installation's ca.crt, and no http:// address", addr)
}

// node returns the client of a node, given by its URL or as host:port.
func (f clientFlags) node(addr string) (access.Client, error) {
	settings, err := f.tlsConfig()
	if err != nil {
		return access.Client{}, err
	}
	if u, err := url.Parse(f.url(addr)); err == nil && u.Scheme == "http" {
		if err := f.checkPlain(u.Host); err != nil {
			return access.Client{}, err
		}
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.MaxIdleConnsPerHost = settings, 8
	return access.Client{URL: f.url(addr), HTTP: direct.Client(transport), Token: f.Token}, nil
}
