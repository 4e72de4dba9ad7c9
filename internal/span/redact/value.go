package redact

import (
	"regexp"
	"strings"
	"unicode"
)

// closes reports whether a character ends the quoted text that the scanner is in.
func (s *scanner) closes(c char) bool {
	return c.in(quotes) && s.open&c.quoteBit() != 0 && !s.startsWord(c.to)
}

// closingQuote returns the end of a text in quotes. One that was cut short goes to the end.
func (s *scanner) closingQuote(open char) char {
	for at := open.to; ; {
		c := s.until(at, len(s.text), quotes, open.percent)
		if at = c.to; c.c != 0 && (c.c != open.c || c.escaped > open.escaped) {
			continue
		}
		next := s.char(at)
		if c.c != '\'' || next.c != c.c || next.escaped != c.escaped { // SQL doubles a quote within a text
			return c
		}
		at = next.to
	}
}

// quoted blanks the text in quotes that starts with a character, and reports whether there is one.
// It may be marked or wrapped, as in b'x', N'x', PASSWORD('x') and Some("x").
func (s *scanner) quoted(c char) bool {
	if isLetter(c.c) {
		end := s.wordEnd(c.from)
		word, next := s.text[c.from:end], s.char(end)
		if next.c == '(' && isOneOf(word, "password", "crypt", "md5", "sha1", "sha2", "some", "string", "secret") {
			c = s.char(next.to)
		} else if isOneOf(word, "b", "u", "n", "e") {
			c = next
		}
	}
	if !c.in(`"'`) || c.c == '"' && s.closes(c) && s.char(c.to).in(",}]\x00") {
		return false
	}
	end := s.closingQuote(c)
	if s.text[c.to:end.from] != "?" { // a database's driver has blanked that already
		s.blank(c.to, end.from)
	}
	s.at = end.to
	return true
}

// structured is quoted for a text, or for all the texts in a list or a map but its keys.
func (s *scanner) structured(c char) bool {
	if s.printed(c) {
		return true
	} else if !c.in("[{") {
		return s.quoted(c)
	}
	if first := s.past(c.to, spaces+"+[{b"); !first.in(`"'`) || s.closes(first) {
		return false
	}
	for depth := 0; c.c != 0 && !s.closes(c); c = s.char(s.at) {
		switch s.at = c.to; {
		case c.in("[{"):
			depth++
		case c.in("]}"):
			if depth--; depth == 0 {
				return true
			}
		case c.in(`"'`):
			if s.at = s.closingQuote(c).to; !s.past(s.at, spaces+"+").in(":=") {
				s.quoted(c)
			}
		}
	}
	return true
}

// valueEnd returns the end of a value without quotes. What was escaped more often than its separator is a part of it.
func (s *scanner) valueEnd(at, limit int, stops string, percent uint8) int {
	var own pairs
	for limit = min(limit, len(s.text)); at < limit; {
		if inWord[s.text[at]] {
			at, own.before = at+1, 0
			continue
		}
		c := s.char(at)
		switch {
		case c.percent > percent, s.mayBeLiteral(c), stops != inBraces && own.take(s, c):
		case s.closes(c), c.percent < percent && c.in(spaces+"&#"):
			return at
		case !c.in(stops):
		case stops == inBraces, stops != inText && !c.in(closers) && (percent == 0 || !c.in("&#")), stops == afterToken, s.endsItem(c):
			return at
		}
		at, own.before = c.to, c.c
	}
	return limit
}

// pairs has the brackets and quotes that a value has opened itself, as in a cookie with JSON or in Digest's parameters.
type pairs struct {
	brackets   int
	open, seen uint64 // see quoteBit
	before     byte   // the last character, or 0 after a word
}

// take reports whether a character opens or closes such a pair.
func (p *pairs) take(s *scanner, c char) bool {
	switch bit := c.quoteBit(); {
	case c.in("([{"):
		p.brackets++
	case c.in(closers) && p.brackets > 0:
		p.brackets--
	case c.in(quotes) && (p.open&bit != 0 || p.before != 0 && s.startsWord(c.to) || p.before == '=' && p.seen&bit != 0):
		p.open, p.seen = p.open^bit, p.seen|bit
	default:
		return false
	}
	return true
}

// What may end a value.
const (
	closers  = ")]}"
	inBraces = "}"
	inQuery  = spaces + "&#"
	inText   = spaces + closers + "&;,<"
)

// endsItem reports whether punctuation is followed by another item or by nothing, and so is no part of a password.
func (s *scanner) endsItem(c char) bool {
	if c.in(closers) && s.nesting == 0 {
		return false
	}
	const longestRun = 4
	for range longestRun {
		end := s.wordEnd(c.to)
		next := s.char(end)
		switch {
		case c.in(spaces):
			return true
		case end > c.to:
			return c.in("&;,") && next.in("=:[") || s.text[c.to:end] == "."
		case next.in(quotes + "\x00"), c.c == '<' && next.c == '/', c.c == ',' && next.in("([{"):
			return true
		case !next.in(inText + "/:"):
			return false
		}
		c = next
	}
	return true
}

// peek returns the start of a value.
func (s *scanner) peek(from int, stops string, percent uint8) string {
	return s.text[from:s.valueEnd(from, from+reach, stops, percent)]
}

// placeholder matches what stands for a value in a route or in SQL.
var placeholder = regexp.MustCompile(`^REDACTED\+|^(?:\?|\$\d+|%s|%\(\w+\)s|[$#]?\{\w*\}|<\w+>|\*+|\[?REDACTED\]?|\[FILTERED\]|\[\]|(?i:true|false|null|nil|none))(?:$|[\s"'` + "`" + `&#;)\]}<]|,(?:$|\W|[\w.]+ ?=))`)

// bare blanks a value without quotes.
func (s *scanner) bare(from int, stops string, percent uint8) {
	if (s.kind != Name || stops == inQuery || s.before == ';' || isSurelyKey(s.peek(from, stops, percent))) && s.match(placeholder, from) < 0 {
		s.blank(from, s.valueEnd(from, len(s.text), stops, percent))
	}
}

// afterSeparator returns the first character of a value.
func (s *scanner) afterSeparator(separator char) char {
	if separator.percent > 0 {
		return s.past(separator.to, " \t+")
	}
	return s.past(separator.to, " \t")
}

var (
	// nextProperty matches a value that is followed by another part of a connection string.
	nextProperty = regexp.MustCompile(`^[^;=\r\n]+;[ +]?\w[\w +]*=`)
	// expression matches the start of a call or an index in a line of source code, as stack traces have them.
	expression = regexp.MustCompile(`^(?:await |new )?[A-Za-z_.]+[(\[]`)
)

// afterEquals reads the value in a query, a form, a connection string, SQL, a printed map or a command line.
func (s *scanner) afterEquals(name string, equals char) {
	if arrow := s.char(equals.to); arrow.c == '>' { // Ruby and PHP
		equals.to = arrow.to
	}
	c, percent := s.afterSeparator(equals), equals.percent
	word, spaced := s.peek(c.from, inText, percent), c.from > equals.to
	switch {
	case s.inQuery():
		if c = s.char(equals.to); s.closes(c) || !s.quoted(c) && (s.kind != Name || c.c != ':') {
			s.bare(c.from, inQuery, percent)
		}
	case c.c == '=' && s.lead != ';': // a comparison
		s.quoted(s.past(c.to, "= "))
	case s.sql.inside && c.c == '"' && s.char(s.char(s.wordEnd(c.to)).to).c == '.': // "table"."column"
	case s.sql.inside && c.c == '$' && s.dollarQuoted(c.from):
	case s.structured(c):
		if strings.EqualFold(name, "password") { // SET PASSWORD may go on with the old one
			s.sqlPassword(s.match(replacing, s.at), false, percent)
		}
	case s.headerWords(name, c, "\r\n,]}", percent):
	case s.kind == Argument && equals.from == len(name):
		s.bare(equals.to, "", 0)
	case s.sql.inside && s.lead != ';' && (spaced || c.in(":@")), isSameField(name, word), spaced && s.match(expression, c.from) >= 0:
	case spaced && equals.from == s.at && s.char(s.wordEnd(c.from)).c == '=': // it is empty, and another name follows
	case s.lead == ';' && c.c == '{': // as ODBC quotes
		s.blank(c.to, s.valueEnd(c.to, len(s.text), inBraces, percent))
	case s.lead == ';' || s.until(c.from, c.from+reach, ";=", percent).c == ';' && s.match(nextProperty, c.from) >= 0: // a connection string's value may hold nearly anything
		s.bare(c.from, ";\r\n", percent)
	case c.c == '[' && s.nesting > 0:
		s.nesting++
		s.bare(c.to, "]\r\n", percent)
	case name[0] == '-':
		s.bare(c.from, spaces, percent)
	default:
		s.bare(c.from, inText, percent)
	}
}

// isSameField knows a.token = b.token.
func isSameField(name, value string) bool {
	dot := strings.LastIndexByte(value, '.')
	return dot > 0 && value[dot+1:] == name[strings.LastIndexByte(name, '.')+1:]
}

// afterColon reads the value in JSON, YAML, a printed map or a header line.
// Without quotes something must show that it is one, since "invalid token: expired" is a message and token:refresh a job.
func (s *scanner) afterColon(name string, colon char) {
	if second := s.char(colon.to); second.c == ':' && s.char(second.to).in(" +") { // as LDIF gives a value in Base64
		colon.to = second.to
	}
	c, percent := s.afterSeparator(colon), colon.percent
	if colon.from > s.at && s.structured(s.past(c.from, spaces)) || s.structured(c) || s.block(c) || s.headerWords(name, c, "\r\n]", percent) {
		return
	}
	tight := c.from == colon.to
	if tight && s.isWindowsFlag(name, c) {
		s.bare(c.from, spaces, percent)
		return
	}
	if s.before == '/' || s.before == ':' || tight && (s.kind == Name || c.c == ':' && s.isPathInCode(name, c.to)) { // a host, a path, an ARN or a function
		return
	}
	stops := inText
	if c.c == '[' {
		c, stops = s.char(c.to), "]\r\n"
		s.nesting++
	}
	word := s.peek(c.from, stops, percent)
	after := s.past(c.from+len(word), " ")
	line, _, cut := strings.Cut(word, `\n`)
	var is bool
	switch first, _, more := strings.Cut(strings.TrimPrefix(line, ":"), ":"); {
	case isOneOf(strings.TrimRight(first, "."), states...):
	case strings.Contains(name, "-") && (name[0] < 'a' || strings.HasPrefix(name, "x-")): // a header
		is = true
	case s.nesting > 0 && variable.MatchString(word) && isSecretName(word):
	case s.nesting > 0 && tight && strings.IndexByte("[{ +,", s.before) >= 0: // as Go prints a map
		is = true
	case s.nesting > 0 && strings.IndexByte("[{(,", s.lead) >= 0 && after.in(",)]}"):
		is = true
	case !tight && s.lead == '\n' && (cut || after.in("\r\n#\x00")) && !isPair(line): // a line of its own
		is = true
	default:
		is = !more && looksLikeKey(word) && (!tight || !joinedWords.MatchString(first))
	}
	if is {
		s.bare(c.from, stops, percent)
	}
}

// signOfWindows matches a program's file, a path with backslashes, or another flag with a slash.
var signOfWindows = regexp.MustCompile(`(?i)\.(?:exe|cmd|bat|ps1)\b|\\\w| /\w+:`)

// isWindowsFlag reports whether a name is that of a flag such as /password:value. A route such as /token:refresh has the same form.
func (s *scanner) isWindowsFlag(name string, value char) bool {
	slash := s.at - len(name) - 1
	if s.before != '/' || s.kind == Name || s.text[slash] != '/' {
		return false
	} else if slash == 0 {
		return s.kind == Argument
	}
	return strings.IndexByte(" \t\x00\"", s.text[slash-1]) >= 0 &&
		(signOfWindows.MatchString(s.text[max(slash-reach, 0):slash]) || s.text[slash-1] != '"' && isSurelyKey(s.peek(value.from, spaces, 0)))
}

// isPathInCode reports whether what follows "::" is written like a function, goes on as a call or a longer path does, or is in a list of such.
func (s *scanner) isPathInCode(name string, at int) bool {
	next := s.char(s.wordEnd(at))
	variant := s.nesting == 0 && name[0]-'A' < 26 && !strings.Contains(name, "-") && nameOfVariant.MatchString(s.text[at:next.from]) // of a type, as in Token::Utf8Error
	return variant || next.in("(<,") || next.c == ':' && s.char(next.to).c == ':' || s.lead == ',' || next.c == ')' || nameInCode.MatchString(s.text[at:next.from])
}

var (
	// states are what messages say of a credential.
	states = []string{"expired", "invalid", "missing", "required", "empty", "denied", "failed", "revoked", "malformed", "unauthorized", "undefined", "string"}
	// schemes are those first words of an Authorization header that are also written in lower case.
	schemes = []string{"basic", "bearer", "digest", "negotiate", "ntlm", "oauth", "apikey", "token"}

	nameInCode    = regexp.MustCompile(`^[A-Za-z][a-z]+(?:(?:_[a-z]|[A-Z][a-z])[a-z]*\d{0,3})+$`)
	nameOfVariant = regexp.MustCompile(`^[A-Z][A-Za-z_]*\d{0,5}(?:[A-Z_][A-Za-z_]*)?$`)
	variable      = regexp.MustCompile(`^\$[a-z][A-Za-z_]*$`) // of GraphQL
	joinedWords   = regexp.MustCompile(`^[A-Za-z][a-z]+(?:(?:[_.-][a-z]|[A-Z][a-z])[a-z]*|[_.-]?[vV]\d+|[_.-]\d{1,4})+$`)
	plainWords    = regexp.MustCompile(`^[a-z]+(?:$|[\r\n"',.:]| [a-z]+(?:$|[\s"',.:]))|^[A-Za-z]+(?: [a-z]{1,12}){2}(?:$|[\s"',.:])`)
)

func isPair(word string) bool { return strings.Contains(strings.TrimRight(word, "="), "=") }

// looksLikeKey tells a key or a password from most words, numbers and pairs such as status=401.
func looksLikeKey(word string) bool {
	return !isPair(word) && (len(word) >= 20 || len(word) >= 7 && strings.ContainsAny(word, digits) && strings.ContainsFunc(word, unicode.IsLetter))
}

// isSurelyKey is looksLikeKey for a part of a name, where a mistake would merge operations.
func isSurelyKey(word string) bool {
	return len(word) >= 8 && strings.IndexAny(word, digits) < strings.LastIndexAny(word, digits) && strings.ContainsFunc(word, unicode.IsLetter) &&
		!strings.Contains(word, "*") && !joinedWords.MatchString(word)
}

// headerWords blanks the value of a Cookie or an Authorization header, which has several words, and reports whether one starts with c.
func (s *scanner) headerWords(name string, c char, stops string, percent uint8) bool {
	nesting := s.nesting
	if c.c == '[' {
		c, nesting = s.char(c.to), nesting+1
	}
	word := s.text[c.from:s.wordEnd(c.from)]
	switch next := s.char(c.from + len(word)); {
	case endingAt(name, "cookie") >= 0 && c.c != '=' && (next.c == '=' || s.until(c.from, c.from+reach, spaces+quotes+"&,:=", percent).c == '='):
	case word == "" || endingAt(name, "authorization") < 0 || !next.in(" +=") || isOneOf(word, states...):
		return false
	case !isOneOf(word, schemes...) && s.match(plainWords, c.from) >= 0:
		return false
	}
	s.nesting = nesting
	s.bare(c.from, stops, percent)
	return true
}

var startOfCDATA = regexp.MustCompile(`^\s*<!\[CDATA\[`)

// element blanks the text of an element in XML, given the character after its name.
func (s *scanner) element(name string, c char) {
	const longestTag = 512
	if c = s.until(c.from, c.from+longestTag, "<>", deepest); c.c != '>' || s.text[c.from-1] == '/' {
		return
	}
	if s.cdata(c) {
		return
	}
	end := s.nextTag(c)
	for limit := end.from + reach; end.c != 0 && s.char(end.to).c != '/' && !s.isSecretTag(end.to); { // a "<" that should have been escaped
		end = s.until(end.to, limit, "<", c.percent)
	}
	if next := s.char(end.to); end.c != 0 && next.c == '/' && s.isSecretTag(next.to) { // and no route such as /reset/<token>
		s.blank(c.to, end.from)
	} else if s.past(c.to, spaces+"+").c == '<' {
		s.children(name, c)
	}
}

// cdata blanks a section of CDATA that follows the end of a tag, and reports whether there is one.
func (s *scanner) cdata(c char) bool {
	from := s.match(startOfCDATA, c.to)
	if from < 0 {
		return false
	}
	end := s.until(from, len(s.text), "]", c.percent)
	for next := s.char(end.to); end.c != 0 && (next.c != ']' || s.char(next.to).c != '>'); next = s.char(end.to) {
		end = s.until(end.to, len(s.text), "]", c.percent)
	}
	s.blank(from, end.from)
	return true
}

// nextTag returns the start of the tag after the one that a character ends.
func (s *scanner) nextTag(c char) char {
	end := s.until(c.to, len(s.text), "<", c.percent)
	for end.escaped > c.escaped {
		end = s.until(end.to, len(s.text), "<", c.percent)
	}
	return end
}

func (s *scanner) isSecretTag(at int) bool {
	return isSecretName(s.text[at:s.until(at, at+reach, spaces+"<>", deepest).from])
}
