package config

import (
	"errors"
	"maps"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/net/http/httpguts"
)

// SignIn says how a center learns who an operator is, and what each may see. docs/reference/sign-in.md describes it.
type SignIn struct {
	OIDC  *OIDC  `yaml:"oidc,omitempty"`
	Proxy *Proxy `yaml:"proxy,omitempty"`
	// Each entry is a user's address or name, or begins with one of the prefixes below, or is Everyone.
	Viewers       People `yaml:"viewers,omitempty"`
	Investigators People `yaml:"investigators,omitempty"`
}

// People is a list of viewers or of investigators.
type People []string

// UnmarshalYAML reads the list. YAML takes an entry with a space after its colon, such as `group: sre`, for a map.
// Such an entry is kept as it was typed, so that the check of entries can say what is wrong with it.
func (p *People) UnmarshalYAML(list *yaml.Node) error {
	for _, entry := range list.Content {
		if entry.Kind == yaml.MappingNode && len(entry.Content) == 2 {
			*entry = yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: entry.Content[0].Value + ": " + entry.Content[1].Value}
		}
	}
	return list.Decode((*[]string)(p))
}

// The forms of an entry in the lists of viewers and investigators.
const (
	GroupPrefix  = "group:"
	DomainPrefix = "domain:" // everyone whose address is there
	IDPrefix     = "id:"     // the provider's own id of a user
	Everyone     = "*"       // whom the proxy lets through
)

// OIDC is an OpenID Connect provider, and the center's client there.
type OIDC struct {
	Issuer           string   `yaml:"issuer"`
	ClientID         string   `yaml:"client_id"`
	ClientSecretFile string   `yaml:"client_secret_file"`
	ClientSecret     string   `yaml:"-"`   // what Load read there
	URL              string   `yaml:"url"` // at which browsers reach the center
	Scopes           []string `yaml:"scopes,omitempty"`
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

// Clone returns a copy whose provider and proxy can be changed.
func (s SignIn) Clone() SignIn {
	if s.OIDC != nil {
		s.OIDC = new(*s.OIDC)
	}
	if s.Proxy != nil {
		s.Proxy = new(*s.Proxy)
	}
	return s
}

// SignInFiles maps each secret of signing in that has a file to that file's path.
func (n *Node) SignInFiles() map[*string]*string {
	files := map[*string]*string{&n.ViewerToken: &n.ViewerTokenFile}
	if o := n.SignIn.OIDC; o != nil {
		files[&o.ClientSecret] = &o.ClientSecretFile
	}
	if p := n.SignIn.Proxy; p != nil {
		files[&p.Token] = &p.TokenFile
	}
	maps.DeleteFunc(files, func(_, file *string) bool { return *file == "" })
	return files
}

// readSignInSecrets reads the files, whose paths may be relative to dir. An empty one holds no token.
func (n *Node) readSignInSecrets(dir string) error {
	for secret, file := range n.SignInFiles() {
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
	p.need(hasUsers || !hasWay, `sign_in admits nobody: list viewers or investigators, such as viewers: [domain:example.net]`)
	for _, entry := range slices.Concat(s.Viewers, s.Investigators) {
		p.entry(s, entry)
	}
	if o := s.OIDC; o != nil {
		for key, address := range map[string]string{"issuer": o.Issuer, "url": o.URL} {
			u, err := url.Parse(address)
			p.need(err == nil && u.Host != "" && (u.Scheme == "https" || u.Scheme == "http" && Loopback(net.JoinHostPort(u.Hostname(), "0"))),
				"sign_in.oidc.%s is %q: give a URL that starts with https://", key, address)
		}
		p.need(o.ClientID != "", "sign_in.oidc.client_id is missing")
		p.need(len(o.ClientSecret) >= minSecret, "sign_in.oidc.client_secret_file must hold a secret of at least %d characters", minSecret)
	}
	if proxy := s.Proxy; proxy != nil {
		p.need(proxy.TokenFile != "" && proxy.UserHeader != "", "sign_in.proxy needs token_file and user_header")
		for key, name := range map[string]string{"user_header": proxy.UserHeader, "groups_header": proxy.GroupsHeader} {
			p.need(name == "" || httpguts.ValidHeaderFieldName(name), "sign_in.proxy.%s is %q: write only the header's name", key, name)
		}
	}
}

// entry checks that an entry of viewers or investigators can match somebody, and does not match strangers.
// Nothing tells a company's own provider from one where anyone can open an account, such as Google, so no provider gets Everyone.
func (p *problems) entry(s SignIn, entry string) {
	const forms = "write an address, domain:example.net, group:NAME or id:ID"
	switch domain, isDomain := strings.CutPrefix(entry, DomainPrefix); {
	case entry == Everyone:
		p.need(s.OIDC == nil, `sign_in lists "*", which would admit anyone who can open an account at the provider: %s`, forms)
	case isDomain:
		p.need(dnsPattern.MatchString(domain), "sign_in lists %q: write a domain as in domain:example.net", entry)
	case hasPrefix(entry):
		_, name, _ := strings.Cut(entry, ":")
		p.need(name != "" && name == strings.TrimSpace(name), "sign_in lists %q: write the name right after the colon", entry)
	case hasPrefix(strings.ToLower(entry)):
		p.need(false, "sign_in lists %q: write the word before the colon in lower case", entry)
	case strings.Count(entry, "@") > 1:
		p.need(false, "sign_in lists %q as one user: put a comma between addresses, and no quotes around the list", entry)
	default: // only a proxy can name a user by something other than an address
		p.need(entry != "" && !strings.ContainsAny(entry[:1], "*@") && (s.Proxy != nil || strings.Contains(entry, "@")), "sign_in lists %q: %s", entry, forms)
	}
}

// hasPrefix reports whether an entry names a domain, a group or an id.
func hasPrefix(entry string) bool {
	word, _, hasColon := strings.Cut(entry, ":")
	return hasColon && slices.Contains([]string{DomainPrefix, GroupPrefix, IDPrefix}, word+":")
}
