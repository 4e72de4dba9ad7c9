package signin

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"tracefold/internal/node/config"
)

// person is who a provider or a proxy says that someone is. It holds only what they vouch for.
type person struct {
	Name   string // a verified address, or the proxy's name for the user; it may be empty
	ID     string // the provider's, which never changes
	Groups []string
	// Basis says what the provider sent, so that someone who lacks a role can see why.
	Basis string
}

// is reports whether an entry of the viewers or investigators matches.
func (p person) is(entry string) bool {
	if group, ok := strings.CutPrefix(entry, config.GroupPrefix); ok {
		return slices.Contains(p.Groups, group) || slices.Contains(p.Groups, "/"+group) // Keycloak writes a group as its path
	}
	if id, ok := strings.CutPrefix(entry, config.IDPrefix); ok {
		return id == p.ID
	}
	_, own, isAddress := strings.Cut(p.Name, "@")
	if domain, ok := strings.CutPrefix(entry, config.DomainPrefix); ok {
		return sameLetters(domain, own)
	}
	return entry == config.Everyone || entry == p.Name || isAddress && sameLetters(entry, p.Name)
}

// sameLetters ignores case. The lengths keep a look-alike, such as the Kelvin sign, from passing for an ASCII letter.
func sameLetters(a, b string) bool { return len(a) == len(b) && strings.EqualFold(a, b) }

// user gives a person the higher of the roles that list them.
func (g Gate) user(p person, by string) (User, error) {
	u := User{Name: cmp.Or(p.Name, config.IDPrefix+p.ID), By: by}
	if p.Basis != "" {
		u.basis = "; the identity provider " + p.Basis
	}
	switch {
	case slices.ContainsFunc(g.Investigators, p.is):
		u.Role = Investigator
	case slices.ContainsFunc(g.Viewers, p.is):
		u.Role = Viewer
	default:
		return User{}, refuse(http.StatusForbidden, "%q is not among this center's viewers or investigators%s", u.Name, u.basis)
	}
	return u, nil
}
