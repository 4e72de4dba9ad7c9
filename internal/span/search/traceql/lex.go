package traceql

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

type tokenKind int

const (
	end       tokenKind = iota
	symbol              // an operator, a bracket or a comma
	word                // a keyword, an intrinsic or a function
	number              // or a duration
	quoted              // a string
	attribute           // its scope, a dot and its key
)

type token struct {
	kind  tokenKind
	at    int    // in bytes
	text  string // as it was typed
	value string // a string, or an attribute's key, without quotes
	scope string
}

const stringPattern = `"(?s:[^"\\]|\\.)*"`

var (
	blank       = regexp.MustCompile(`^(?:[\s\p{Z}\x{feff}\x{200b}]|//.*|/\*(?s:.*?)\*/)*`)
	quotedParts = regexp.MustCompile(stringPattern)
	// The first pattern that matches decides.
	patterns = []struct {
		tokenKind
		*regexp.Regexp
	}{
		{number, regexp.MustCompile(`^\.?[0-9](?:[eE][-+]|[0-9a-zA-Zµμ.])*`)},
		{attribute, regexp.MustCompile(`^[a-z]*\.(?:[^\s\p{Z}{}()=~!<>&|^,"]|` + stringPattern + `)+`)},
		{word, regexp.MustCompile(`^[a-zA-Z_]\w*(?::\w+)?`)},
		{quoted, regexp.MustCompile(`^(?:` + stringPattern + "|`[^`]*`)")},
		{symbol, regexp.MustCompile(`^(?:&&|\|\||[=!]~|[!<>]=|[!&]?(?:>>|<<|[<>~])|[-+*/%^=!|{}(),])`)},
	}
)

// lexer reads one token ahead. After its first error it gives only the end, so a parser needs to check for errors only once.
type lexer struct {
	text string
	next token
	err  error
}

// fail records what is wrong at a token, unless something was wrong before.
func (l *lexer) fail(at token, format string, args ...any) {
	if l.err == nil {
		before := l.text[:at.at]
		line, column := strings.Count(before, "\n")+1, utf8.RuneCountInString(before[strings.LastIndexByte(before, '\n')+1:])+1
		l.err = fmt.Errorf("line %d, column %d: %s", line, column, fmt.Sprintf(format, args...))
	}
	l.next = token{}
}

// take returns the next token, and reads the one after it.
func (l *lexer) take() token {
	taken := l.next
	if l.err == nil {
		l.read(taken.at + len(taken.text))
	}
	return taken
}

func (l *lexer) read(at int) {
	at += len(blank.FindString(l.text[at:]))
	t, rest := token{at: at}, l.text[at:]
	for _, p := range patterns {
		if t.text = p.FindString(rest); t.text != "" {
			t.kind = p.tokenKind
			break
		}
	}
	unquote := func(text string) string {
		value, err := strconv.Unquote(text)
		if err != nil {
			l.fail(t, "a string has a line break or an unknown escape; write \\\\ for a backslash, or put the string between backticks")
		}
		return value
	}
	switch first, _ := utf8.DecodeRuneInString(rest); {
	case t.kind == quoted:
		t.value = unquote(t.text)
	case t.kind == attribute:
		t.scope, t.value, _ = strings.Cut(t.text, ".")
		t.value = quotedParts.ReplaceAllStringFunc(t.value, unquote)
	case t.kind != end || rest == "":
	case first == '"' || first == '`':
		l.fail(t, "this string has no closing quote")
	case strings.ContainsRune("'‘’“”„", first):
		l.fail(t, `a string needs straight double quotes, like "this"`)
	default:
		l.fail(t, "%q has no meaning here", first)
	}
	if l.err == nil {
		l.next = t
	}
}

// accept takes the next token if it is a given symbol or word.
func (l *lexer) accept(text string) bool {
	found := l.next.text == text
	if found {
		l.take()
	}
	return found
}

func (l *lexer) expect(text string) {
	if !l.accept(text) {
		l.unexpected(l.next, text)
	}
}

func (l *lexer) unexpected(t token, wanted string) {
	switch {
	case t.kind == end:
		l.fail(t, "the query ends where it needs %s", wanted)
	case t.kind == symbol && strings.ContainsAny(t.text, "+-*/%^"):
		l.fail(t, "tracefold does not support arithmetic")
	default:
		l.fail(t, "the query has %.60s where it needs %s", t.text, wanted)
	}
}
