// Package former blanks text exactly as release c298602d did. That release hashed spans without ids, and profiles' labels,
// after blanking them, so these rules define fingerprints that it stored. They serve only to recognise a resend
// of what it took, and must never change. Package redact decides what is blanked.
package former

import (
	"slices"
	"strings"
)

// Blank is what stands in a credential's place. The semantic conventions use the same word in URLs.
const Blank = "REDACTED"

// Value returns an attribute's or a label's text without credentials.
func Value(key, text string) string { return KindOf(key).Redact(text) }

// Kind is what a key says about the text under it. A greater one blanks all that a lesser one does.
type Kind uint8

// The kinds of text.
const (
	Ordinary   Kind = iota
	Statement       // a database's, which may be a Redis command
	Credential      // all of it
)

// KindOf returns the kind of the text under a key.
func KindOf(key string) Kind {
	switch {
	case Key(key):
		return Credential
	case key == "db.statement" || key == "db.query.text":
		return Statement
	}
	return Ordinary
}

// Redact returns a text of this kind without credentials.
func (k Kind) Redact(text string) string {
	if k == Credential {
		return Secret(text)
	}
	if k == Statement {
		text = redisLogins(text)
	}
	return Text(text)
}

// Secret returns what is kept of the text under a credential's key. Some senders turn booleans into text, and those stay.
func Secret(text string) string {
	if text == "" || strings.EqualFold(text, "true") || strings.EqualFold(text, "false") {
		return text
	}
	return Blank
}

// The endings are compared in lower case, and without dots, dashes and underscores. So apikey stands for X-Api-Key too.
var (
	secretEndings = newEndings("authorization", "cookie", "cookies", "password", "passwd", "passphrase", "secret", "token", "jwt",
		"credential", "credentials", "apikey", "privatekey", "secretkey", "accesskey", "accountkey", "subscriptionkey", "authkey", "dbpass", "dbpwd", "mysqlpwd")
	// These tokens mark a place in a list or a stream, and open nothing.
	harmlessEndings = newEndings("pagetoken", "nexttoken", "paginationtoken", "continuationtoken", "resumetoken", "cancellationtoken", "firsttoken")
	// These are credentials as parameters of URLs and connection strings, but have other meanings as attributes.
	parameterEndings = newEndings("signature", "awsaccesskeyid", "jsessionid", "phpsessid")
	parameterNames   = []string{"sig", "pwd", "pass", "auth"}
)

// oneCookie starts the keys of senders that make an attribute of each cookie.
const oneCookie = "http.request.header.cookie."

// Key reports whether all the text under an attribute's key, or under a header's name, is a credential.
func Key(key string) bool {
	key = strings.TrimSuffix(strings.TrimSuffix(key, "]"), "-bin") // a form's user[password], and gRPC's binary headers
	return secretEndings.match(key) && !harmlessEndings.match(key) || strings.HasPrefix(key, oneCookie)
}

// endings has some words by a hash of their last three letters, as nearly all names can be turned down by that alone.
type endings struct {
	places [1 << 12]uint8 // in words; 0 has none
	words  [][]string
}

func newEndings(words ...string) *endings {
	e := &endings{words: [][]string{nil}}
	for _, word := range words {
		place := &e.places[hashOfEnd(word)]
		if *place == 0 {
			*place, e.words = uint8(len(e.words)), append(e.words, nil)
		}
		e.words[*place] = append(e.words[*place], word)
	}
	return e
}

// hashOfEnd ignores case. name must have three bytes.
func hashOfEnd(name string) uint {
	end := name[len(name)-3:]
	return (uint(end[0]&31)<<7 ^ uint(end[1]&31)<<4 ^ uint(end[2]&31)) & (1<<12 - 1)
}

// mayMatch is a quick test that every name passes for which match is true.
func (e *endings) mayMatch(name string) bool { return len(name) >= 3 && e.places[hashOfEnd(name)] != 0 }

func (e *endings) match(name string) bool {
	return e.mayMatch(name) && slices.ContainsFunc(e.words[e.places[hashOfEnd(name)]], func(word string) bool { return endsWith(name, word) })
}

// endsWith compares as the endings are compared.
func endsWith(name, word string) bool {
	i, j := len(name)-1, len(word)-1
	for ; i >= 0 && j >= 0; i-- {
		if c := name[i]; lower(c) == word[j] {
			j--
		} else if c != '_' && c != '-' && c != '.' {
			return false
		}
	}
	return j < 0
}

// lower is right only where the result is compared with a letter.
func lower(c byte) byte { return c | 0x20 }

func isLetter(c byte) bool { return lower(c)-'a' < 26 }

func isDigit(c byte) bool { return c-'0' < 10 }
