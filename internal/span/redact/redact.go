// Package redact finds well-known credentials in what senders record, so that they are never stored or shown.
//
// A credential is known in one of two ways. Key tells by a name, such as http.request.header.authorization,
// that a whole value is one. A scanner finds those that have a known place within a longer text, such as the
// password in a URL. Anything else, such as a key in a sentence, cannot be told from other words, and stays.
package redact

import (
	"math"
	"strings"
)

// Blank is what stands in a credential's place. The semantic conventions use the same word in URLs.
const Blank = "REDACTED"

// Text returns s with Blank in place of each credential that it holds.
func Text(s string) string { return Ordinary.Redact(s) }

// Value returns an attribute's or a label's text without credentials.
func Value(key, text string) string { return Ordinary.Under(key).Redact(text) }

// Stored is Value for a text that was stored without its type, so that digits may have been a number.
func Stored(key, text string) string {
	if strings.Trim(text, digits+"-.") == "" {
		return text
	}
	return Value(key, text)
}

// HasBlank reports whether a name may stand for others, which an earlier release stored with their credentials.
func HasBlank(name string) bool { return strings.Contains(name, Blank) }

// StandsFor reports whether a name in a query means a stored one.
func StandsFor(name, stored string) bool {
	return name == stored || HasBlank(name) && name == Name.Redact(stored)
}

// Kind is what a key or a place says about a text.
type Kind uint8

// The kinds of text.
const (
	Ordinary   Kind = iota
	Name            // what spans are counted by, so it loses only what is surely a credential
	Statement       // a database's, which may be a Redis command
	Query           // a URL's, without the question mark
	Argument        // one of a command's
	Connection      // a connection string
	Credential      // all of it
)

// Under returns the kind of the text under a key, within a value of kind k.
func (k Kind) Under(key string) Kind {
	if k == Credential || Key(key) {
		return Credential
	}
	switch key {
	case "db.statement", "db.query.text":
		return Statement
	case "url.query":
		return Query
	case "process.command_args":
		return Argument
	case "http.route", "url.template", "rpc.method", "rpc.service", "peer.service", "db.namespace", "code.function", "exception.type", "error.type",
		"messaging.destination", "messaging.destination.template", "service_name":
		return Name
	}
	if strings.HasSuffix(key, ".name") {
		return Name
	}
	if hasEnding(key, connectionEndings) {
		return Connection
	}
	return Ordinary
}

// Redact returns a text of this kind without credentials. If it has none, that is the text itself.
func (k Kind) Redact(text string) string {
	if k != Credential && !mayHaveCredential(text) { // as nearly all are
		return text
	}
	var out []byte
	done := 0
	for _, p := range new(List).Find(nil, k, text, len(text)) {
		out, done = append(append(out, text[done:p.From]...), Blank...), int(p.To)
	}
	if out == nil {
		return text
	}
	return string(out) + text[done:]
}

// Place is where a credential lies in a text.
type Place struct{ From, To uint32 }

// List reads the texts of one array in order, since a command's argument may say that the next one is a password.
// The zero value also reads a text that stands alone.
type List struct {
	program *program
	next    flag
}

// Find appends the places of a text's credentials, in order, until there are most. It takes time in proportion to the text's length.
func (l *List) Find(places []Place, k Kind, text string, most int) []Place {
	s := scanner{text: text, kind: k, places: places, most: most, program: l.program, quoting: math.MaxUint64} // no separator ends an earlier text's program
	switch {
	case k == Credential || l.next == passwordFlag && !strings.HasPrefix(text, "--"):
		if !strings.EqualFold(text, "true") && !strings.EqualFold(text, "false") { // some senders turn booleans into text
			s.blank(0, len(text))
		}
	case l.next == loginFlag:
		s.userAndPassword(0, len(text))
	default:
		if l.next == oracleFlag {
			s.toolsPassword(s.match(loginArgument, 0))
		}
		s.scan()
	}
	isOption := l.next == oracleFlag && (strings.HasPrefix(text, "-") || text == "target")
	startsTool := s.program != l.program && s.program != nil && s.program.isOracles
	if l.program, l.next = s.program, s.program.flag(text); l.next == 0 && (isOption || startsTool) {
		l.next = oracleFlag
	}
	return s.places
}
