package signin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// claims is what a provider says of a user.
type claims map[string]any

func (c claims) text(name string) string {
	text, _ := c[name].(string)
	return text
}

// isTrue also takes the text "true", which Cognito sends.
func (c claims) isTrue(name string) bool { return c[name] == true || c[name] == "true" }

// address returns the user's address if the provider vouches for it, and otherwise "".
// Many providers let users, or another tenant's administrators, type in any address.
func (c claims) address() string {
	address := c.text("email")
	verified := c.isTrue("email_verified")
	if c["xms_edov"] != nil { // Entra ID's form of that claim
		verified = c.isTrue("xms_edov")
	}
	// A private Google account may have a company's address, and stays "verified" after its owner has left the company.
	// Only an account that the company manages has the claim hd.
	if strings.TrimPrefix(c.text("iss"), "https://") == "accounts.google.com" && c.text("hd") == "" {
		verified = verified && strings.HasSuffix(address, "@gmail.com")
	}
	if !verified {
		return ""
	}
	return address
}

// list returns the texts in a claim that is a list or a single text.
func (c claims) list(name string) (texts []string) {
	items, isList := c[name].([]any)
	if !isList {
		items = []any{c[name]}
	}
	for _, item := range items {
		if text, ok := item.(string); ok {
			texts = append(texts, text)
		}
	}
	return texts
}

// isIssuedTo reports whether a token that has a client among its audiences is that client's own.
// A provider can also name it in a token for another application, which could then act in its users' names.
func (c claims) isIssuedTo(client string) bool {
	soleAudience := !slices.ContainsFunc(c.list("aud"), func(audience string) bool { return audience != client })
	// The last three are what access tokens call azp: those of RFC 9068, of Okta and of Entra ID.
	switch holder := cmp.Or(c.text("azp"), c.text("client_id"), c.text("cid"), c.text("appid")); holder {
	case client:
		return true
	case "", c.text("sub"), c.address(): // a service account that asks for a token acts in its own name
		return soleAudience
	}
	return false
}

// withholds reports whether Entra ID left a claim out because the user is in too many groups.
func (c claims) withholds(name string) bool {
	elsewhere, _ := c["_claim_names"].(map[string]any)
	return c[name] == nil && (elsewhere[name] != nil || c.isTrue("hasgroups"))
}

func (p *provider) groupsClaim() string { return cmp.Or(p.OIDC.GroupsClaim, "groups") }

// person keeps only the groups that give a role, and a short basis, since a cookie has little room.
// unasked is why UserInfo could not complete the claims, or nil.
func (p *provider) person(said claims, unasked error) person {
	who := person{Name: said.address(), ID: cmp.Or(said.text("oid"), said.text("sub"))} // Entra ID shows administrators only oid
	groups, entries := said.list(p.groupsClaim()), slices.Concat(p.Viewers, p.Investigators)
	for _, group := range groups {
		if slices.ContainsFunc(entries, person{Groups: []string{group}}.is) {
			who.Groups = append(who.Groups, group)
		}
	}
	switch {
	case said.withholds(p.groupsClaim()):
		who.Basis = "left out the groups because there are too many: have it send only those that are assigned to this application"
	case len(groups) == 0:
		who.Basis = fmt.Sprintf("sent no groups in the claim %q", p.groupsClaim())
	default:
		who.Basis = fmt.Sprintf("sent these groups, %d in all: %.200s", len(groups), strings.Join(groups, ", "))
	}
	if address := said.text("email"); who.Name == "" && address != "" {
		who.Basis += fmt.Sprintf("; it has not verified the address %.100q, so that gives no role", address)
	}
	if unasked != nil {
		who.Basis += fmt.Sprintf("; its UserInfo endpoint failed: %.100s", unasked.Error())
	}
	return who
}
