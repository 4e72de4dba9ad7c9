package config

import (
	"errors"
	"net"
	"net/url"
	"path/filepath"
)

// SignIn says how a center learns who an operator is, and what each may see. docs/reference/sign-in.md describes it.
type SignIn struct {
	OIDC  *OIDC  `yaml:"oidc,omitempty"`
	Proxy *Proxy `yaml:"proxy,omitempty"`
	// Each entry is a user's name, "group:NAME", or "*" for everyone who is signed in.
	Viewers       []string `yaml:"viewers,omitempty"`
	Investigators []string `yaml:"investigators,omitempty"`
}

// OIDC is an OpenID Connect provider, and the center's client there.
type OIDC struct {
	Issuer           string   `yaml:"issuer"`
	ClientID         string   `yaml:"client_id"`
	ClientSecretFile string   `yaml:"client_secret_file"`
	ClientSecret     string   `yaml:"-"`   // what Load read there
	URL              string   `yaml:"url"` // at which browsers reach the center
	Scopes           []string `yaml:"scopes,omitempty"`
	UserClaim        string   `yaml:"user_claim,omitempty"`
	GroupsClaim      string   `yaml:"groups_claim,omitempty"`
}

// Proxy is a proxy that signs operators in, and names them in headers. It proves itself with a token.
type Proxy struct {
	TokenFile    string `yaml:"token_file"`
	Token        string `yaml:"-"` // what Load read there
	UserHeader   string `yaml:"user_header"`
	GroupsHeader string `yaml:"groups_header,omitempty"`
}

// minSecret keeps a viewer from guessing the key of the sessions, which is made from the client's secret.
const minSecret = 16

// HasRoles reports whether some of a center's clients may see less than others. It must then know each of them.
func (n Node) HasRoles() bool {
	return n.ViewerTokenFile != "" || n.SignIn.OIDC != nil || n.SignIn.Proxy != nil
}

// readSignInSecrets reads the files, whose paths may be relative to dir. An empty one holds no token.
func (n *Node) readSignInSecrets(dir string) error {
	files := map[*string]*string{&n.ViewerToken: &n.ViewerTokenFile}
	if o := n.SignIn.OIDC; o != nil {
		files[&o.ClientSecret] = &o.ClientSecretFile
	}
	if p := n.SignIn.Proxy; p != nil {
		files[&p.Token] = &p.TokenFile
	}
	for secret, file := range files {
		if *file == "" {
			continue
		}
		if !filepath.IsAbs(*file) {
			*file = filepath.Join(dir, *file)
		}
		var err error
		if *secret, err = ReadTokens(*file); err != nil && !errors.Is(err, errNoTokens) {
			return err
		}
	}
	return nil
}

func (p *problems) signIn(s SignIn) {
	hasWay, hasUsers := s.OIDC != nil || s.Proxy != nil, len(s.Viewers)+len(s.Investigators) > 0
	p.need(hasWay || !hasUsers, "sign_in lists users, so it needs oidc or proxy")
	p.need(hasUsers || !hasWay, `sign_in admits nobody: list viewers or investigators, such as viewers: ["*"]`)
	if o := s.OIDC; o != nil {
		for key, address := range map[string]string{"issuer": o.Issuer, "url": o.URL} {
			u, err := url.Parse(address)
			p.need(err == nil && u.Host != "" && (u.Scheme == "https" || u.Scheme == "http" && Loopback(net.JoinHostPort(u.Hostname(), "0"))),
				"sign_in.oidc.%s is %q: give a URL that starts with https://", key, address)
		}
		p.need(o.ClientID != "", "sign_in.oidc.client_id is missing")
		p.need(len(o.ClientSecret) >= minSecret, "sign_in.oidc.client_secret_file must hold a secret of at least %d characters", minSecret)
	}
	p.need(s.Proxy == nil || s.Proxy.TokenFile != "" && s.Proxy.UserHeader != "", "sign_in.proxy needs token_file and user_header")
}
