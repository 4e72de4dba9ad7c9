package redact

import (
	"regexp"
	"slices"
	"strings"
)

// scanner reads a text once, from left to right. At each word that names a credential it reads a separator and then a value.
type scanner struct {
	text   string
	kind   Kind
	places []Place
	most   int
	ahead  *[reach]byte // see match

	at   int // of the next character
	done int // the end of the last credential
	key  int // the end of the last word that ends in "name" or "key", or is "path"
	path int // the end of the last that is "path"

	values [3]valueText // the last that noteValue found, and those within it

	// What came before says where a value ends.
	before  byte   // the last character, where 'a' stands for a word
	lead    byte   // the last that was no space or tab
	inTag   bool   // after "<", with no space since
	open    uint64 // a bit for each kind of quote that is open
	nesting int    // of brackets
	colon   char   // the first since a space or a quote, if any
	column  int    // in the line, or in the quotes
	quoteAt int    // the column of the last quote
	inURL   bool
	inPath  bool      // a slash has come since the last separator
	words   [2]string // the last but one, and the last
	sql     statement
	row     row
	program *program
	zeros   bool   // a zero byte stands before a flag, as between the arguments of a command on Linux, so each is a space
	rules   int    // until where a rule of ACL SETUSER may start
	quoting uint64 // open, at the program's name
	depth   int    // and nesting
	sought  int    // bytes that were searched for the ends of elements
	oauth   int8   // 1 or -1, once it is known whether the text is of OAuth
}

// blank notes a credential, and goes on after it.
func (s *scanner) blank(from, to int) {
	if from = max(from, s.done); from < to && s.text[from:to] != Blank && len(s.places) < s.most {
		s.places = append(s.places, Place{uint32(from), uint32(to)})
	}
	s.done, s.at = max(s.done, to), max(s.at, to)
}

func (s *scanner) scan() {
	if s.program != nil || mayHaveCredential(s.text) {
		s.scanAll()
	}
}

func (s *scanner) scanAll() {
	s.before, s.lead, s.zeros = '\n', '\n', strings.Contains(s.text, "\x00-")
	switch s.kind {
	case Query:
		s.before, s.lead = '?', '?'
	case Statement:
		s.redisLogins()
	default:
	}
	s.scanTo(len(s.text))
}

func (s *scanner) scanTo(end int) {
	for s.at < end && len(s.places) < s.most {
		from := s.at
		switch b := s.text[from]; {
		case inWord[b]:
			s.at = s.wordEnd(from + 1)
			word := s.text[from:s.at]
			if (len(word) < shortestToken || !s.token(word, from)) && (b == '-' || mayMatter(word)) {
				s.word(word, from)
			}
			if (s.before == '"' || s.before == '\'') && isOneOf(word, "value") {
				s.noteValue()
			}
			s.words = [2]string{s.words[1], word}
			if (s.before == '"' || s.before == '\'') && isOneOf(word, "path") { // as in a JSON Patch
				s.key, s.path = from+len(word), from+len(word)
			}
			if n := len(word); isOneOf(word[max(n-4, 0):], "name") || isOneOf(word[max(n-3, 0):], "key") {
				s.key = from + len(word)
			}
			if s.row.columns != 0 {
				s.row.word(s, word)
			}
			if s.before, s.column = 'a', s.column+s.at-from; word != "-" || s.lead != '\n' { // an item of YAML still begins its line
				s.lead = 'a'
			}
		case startsEscape(b):
			s.mark(s.char(from))
		default:
			s.mark(char{from: from, to: from + 1, c: b})
		}
	}
}

// mark takes a character that is no part of a word.
func (s *scanner) mark(c char) {
	afterWord := s.before == 'a'
	mayEndUser := c.c == '/' && (afterWord || s.before == ']') && !s.inPath
	s.inPath = c.c == '/' && (mayEndUser || !s.inURL) || s.inPath && !c.in(spaces+quotes+"+=,;>")
	if c.c == '\'' && s.row.isCredential(s) && s.quoted(c) {
		return
	}
	isRule := c.from < s.rules && c.in("<>") && (s.before == ' ' || s.before == '+')
	s.at, s.before, s.column = c.to, c.c, s.column+1
	if isRule {
		s.aclRule(c)
	} else if c.c == '\n' || c.c == '\r' {
		s.rules = 0
	}
	if c.in("=>") { // a document may start here
		s.column = 0
	}
	s.inURL = s.inURL && c.in("/:")
	if s.program != nil && c.in(";|&\n") && s.open == s.quoting && s.nesting <= s.depth && s.lead != '\\' && s.match(nextCommand, c.from) >= 0 {
		s.program = nil
	}
	switch c.c {
	case '+': // a space in a form
		return
	case ' ', '\t':
		s.inTag = false
		s.endLogin(c)
		return
	case '"', '\'', '`':
		s.quote(c, afterWord)
		s.quoteAt = s.column - 1
		fallthrough
	case '\n':
		s.column = 0
		s.endLogin(c)
	case '<', '>', '/':
		s.inTag = c.c == '<'
	case '{', '[', '(':
		s.nesting++
	case '}', ']', ')':
		s.nesting = max(s.nesting-1, 0)
	case ':':
		if s.urlLogin(c) {
			s.inURL = true
		} else if s.colon.c == 0 {
			s.colon = c
		}
	case '@':
		s.mysqlLogin(c)
	}
	if mayEndUser {
		s.slashLogin(c)
	}
	if s.lead = c.c; s.sql.mayBe {
		s.sql.take(s)
		s.row.take(s, c)
	}
}

// nextCommand matches the end of a shell's command. The separator alone would not do, since senders also join arguments without their quotes.
var nextCommand = regexp.MustCompile(`^(?:[;\n]|\|\|?|&&)\s*(?:/[\w/]+/)?(?:awk|base64|bash|cat|ch(?:mod|own)|cp|cut|date|diff|docker|du|env|find|git|grep|gzip|head|jq|kubectl|` +
	`ls|make|mkdir|mv|nc|podman|ps|psql|python3?|rm|rsync|scp|sed|sh|sort|ssh|sudo|tail|tar|tee|uniq|unzip|wc|wget|xargs)\s`)

// endLogin forgets the last colon at a space or a quote, unless that may be a part of the password after it.
func (s *scanner) endLogin(c char) {
	if s.colon.c != 0 && c.percent <= s.colon.percent && !s.mayBeLiteral(c) {
		s.colon = char{}
	}
}

// quote opens or closes a quote. Its neighbours say which where they can, since a text may have an apostrophe, or lack its start.
func (s *scanner) quote(c char, afterWord bool) {
	switch beforeWord := s.startsWord(c.to); {
	case beforeWord && (!afterWord || s.text[c.from-1] == 'b'): // as Python prints bytes
		s.open |= c.quoteBit()
	case beforeWord:
	case afterWord:
		s.open &^= c.quoteBit()
	default:
		s.open ^= c.quoteBit()
	}
}

// quoteBit tells the quotes apart, and each from itself in another layer of escapes.
func (c char) quoteBit() uint64 {
	which := c.c&1 | c.c>>6<<1 // 0, 1 and 2 for the three quotes
	return 1 << (which<<4 | c.percent<<2 | c.escaped&3)
}

// word takes a word that may be a credential's name. It ends at s.at.
func (s *scanner) word(word string, from int) {
	end := s.at
	if s.named(word); s.at > end {
		return
	}
	if word[0] == '-' {
		s.afterFlag(word, from)
		return
	}
	if strings.HasSuffix(word, "Bearer") {
		s.afterKeyword(keywords["bearer"], word)
		return
	}
	var folded [16]byte
	if len(word) > len(folded) {
		return
	}
	for i := range len(word) {
		folded[i] = lower(word[i])
	}
	if p := programs[string(folded[:len(word)])]; p != nil && (s.program == nil || !s.inURL) && !followsChoice(s.text[:from]) {
		if s.program == nil {
			s.quoting, s.depth = s.open, s.nesting
		}
		if s.program = p.after(s.program); p.isOracles {
			s.toolsPassword(s.match(toolsLogin, s.at))
		}
	}
	if k, ok := keywords[string(folded[:len(word)])]; ok {
		s.afterKeyword(k, word)
	}
	if isOneOf(word, sqlWords...) {
		s.sql.word(s, word, from)
	}
}

// followsChoice reports whether a text ends with a flag that takes a product's name, as in --driver mysql. That runs no such program.
func followsChoice(text string) bool {
	return slices.ContainsFunc([]string{"-name", "-driver", "-db", "-database", "-type", "-engine", "-dialect", "-host"}, func(flag string) bool {
		return text != "" && strings.HasSuffix(text[:len(text)-1], flag) && strings.HasSuffix(strings.TrimSuffix(text[:len(text)-1-len(flag)], "-"), " ")
	})
}

// named reads the separator and the value that follow a name.
func (s *scanner) named(name string) {
	secret := isSecretName(name)
	if !secret && !isSecretParameter(name) && !slices.Contains(commonNames, name) {
		return
	}
	next := s.char(s.at)
	separator, open, nesting := next, s.open, s.nesting
	if next.c == '[' && s.past(next.to, digits).c == ']' { // one of a form's list
		separator = s.char(s.past(next.to, digits).to)
	}
	for n := 0; n < 2 && separator.in(quotes+"]"); n++ { // as in form['password']
		if separator.c == ']' {
			s.nesting = max(s.nesting-1, 0)
		} else {
			s.open &^= separator.quoteBit()
		}
		separator = s.char(separator.to)
	}
	end := s.at
	switch separator = s.past(separator.from, " \t+"); {
	case secret && s.inTag && next.in(spaces+">+"):
		s.element(name, next)
	case separator.c == '=' && (secret || s.isParameterHere(name, separator)):
		s.afterEquals(name, separator)
	case separator.c == ':' && (secret || strings.EqualFold(name, "pwd") || name == "pass" && next.in(quotes)):
		s.afterColon(name, separator)
	case secret:
		s.beside(name, next, separator)
	}
	if secret && s.at == end {
		s.apart(next, separator)
	}
	if s.at == end {
		s.open, s.nesting = open, nesting
	}
}

// isParameterHere decides on the names that are a credential's only with some values.
func (s *scanner) isParameterHere(name string, equals char) bool {
	const shortestCode, longCode = 8, 20
	switch name {
	case "key":
		return strings.HasPrefix(s.text[equals.to:], "AIza") // Google's API keys start so
	case "code":
		n := s.until(equals.to, equals.to+longCode, spaces+quotes+"&#", equals.percent).from - equals.to
		return s.inQuery() && n >= longCode || (s.inQuery() || s.lead == '\n') && n >= shortestCode && s.isOAuth()
	}
	return true
}

func (s *scanner) inQuery() bool { return s.before == '?' || s.before == '&' || s.before == '#' }

// signOfOAuth matches neither an author nor the two letters of a country's state.
var signOfOAuth = regexp.MustCompile(`auth(?:$|[^o]|ori)|callback|oidc|redirect_uri|state(?:=|%3[Dd])(?:[^A-Z]|.[^A-Z]|..[\w-])`)

func (s *scanner) isOAuth() bool {
	if s.oauth == 0 {
		if s.oauth = -1; signOfOAuth.MatchString(s.text) {
			s.oauth = 1
		}
	}
	return s.oauth > 0
}

// afterFlag reads the value of a command's flag, in a line or in a printed list of arguments.
func (s *scanner) afterFlag(word string, from int) {
	if strings.IndexByte(spaces+quotes+"+[", s.before) < 0 {
		return
	}
	takes, next := s.program.flag(word), s.char(s.at)
	value := s.pastContinuation(s.past(s.at, " \t+,"))
	switch p := s.program; {
	case takes == 0 && p != nil && p.attached != "" && strings.HasPrefix(word, p.attached) && !slices.Contains(p.others, word):
		takes, value = max(p.flags[p.attached], passwordFlag), s.char(from+len(p.attached))
		if s.closes(value) {
			return
		}
	case takes != 0 && s.closes(next) && s.char(next.to).c == ',':
		if value = s.past(next.to, spaces+"+,"); !value.in(quotes) || strings.HasPrefix(s.text[value.to:], "--") {
			return
		}
		s.open &^= next.quoteBit()
	case takes == 0 || value.from == s.at || value.c == '-':
		return
	}
	if next.c == '+' { // a space in a form
		next.percent = max(next.percent, 1)
	}
	switch {
	case takes == loginFlag && value.in(quotes):
		s.userAndPassword(value.to, s.closingQuote(value).from)
		s.open |= value.quoteBit()
	case takes == loginFlag:
		s.userAndPassword(value.from, s.valueEnd(value.from, len(s.text), spaces, next.percent))
	case !s.quoted(value):
		s.bare(value.from, spaces, next.percent)
	}
}

// pastContinuation goes on in the next line if a character is the backslash that continues a shell's command.
func (s *scanner) pastContinuation(c char) char {
	sent := strings.ToLower(s.text[c.from:c.to])
	backslashes := strings.Count(sent, `\`) + strings.Count(sent, "5c") // an escaped line break takes in those before it. Its own double with each layer
	if c.c == '\\' && s.char(c.to).in("\r\n") || c.in("\r\n") && backslashes&(backslashes-1) != 0 {
		return s.past(c.to, spaces+"+")
	}
	return c
}

// userAndPassword blanks the password in user:password. A user without a password is a token.
func (s *scanner) userAndPassword(from, to int) {
	if colon := s.until(from, to, ":", deepest); colon.to < to {
		s.blank(colon.to, to)
	} else if colon.c == ':' {
		s.blank(from, colon.from)
	}
	s.at = max(s.at, to)
}
