package redact

import (
	"bytes"
	"encoding/base64"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Some credentials have no name. A keyword comes before them, or they have a form of their own.

// keyword says what follows a word.
type keyword struct {
	next      string         // one of these characters
	separator *regexp.Regexp // from that character on
	value     form
}

type form uint8

const (
	anyWord form = iota
	aclRules
	sqlText
	bearerToken
	basicLogin
	pathSegment
	privateKey
	oracleLogin
)

var (
	gap = regexp.MustCompile(`^[\s+]+`)

	keywords = map[string]keyword{
		"bearer":          {" +", gap, bearerToken},
		"basic":           {" +", gap, basicLogin},
		"private":         {" +", regexp.MustCompile(`^.KEY(?:.BLOCK)?-----`), privateKey},
		"identified":      {spaces + "+", regexp.MustCompile(`^(?i)[\s+]+(?:(?:WITH|VIA)[\s+]+[\w']+[\s+]+)?(?:BY|AS|USING)[\s+]+(?:(?:PASSWORD|VALUES|RANDOM[\s+]+PASSWORD[\s+]+REPLACE)[\s+]+)?`), sqlText},
		"password":        {spaces + "+(", regexp.MustCompile(`^(?i)(?:[\s+]+FOR[\s+][^=]+=)?[\s+(]+`), sqlText},
		"requirepass":     {" +", gap, anyWord},
		"masterauth":      {" +", gap, anyWord},
		"setuser":         {" +", gap, aclRules},
		"migrate":         {" ", regexp.MustCompile(`^(?i) \S+ \d+ .* (?:AUTH|AUTH2 \S+) `), anyWord},
		"oracle":          {":", regexp.MustCompile(`^(:\w+:[\w$#]+/)[^@]+@`), oracleLogin},
		"services":        {"/", regexp.MustCompile(`^/T[A-Z\d]{2,}/B[A-Z\d]{2,}/`), pathSegment}, // Slack
		"webhooks":        {"/", regexp.MustCompile(`^(/\d{17,20}/)[\w-]{30}`), pathSegment},      // Discord
		"incomingwebhook": {"/", regexp.MustCompile(`^(/)[\da-f]{32}`), pathSegment},              // Teams
	}
)

func (s *scanner) afterKeyword(k keyword, word string) {
	next := s.char(s.at)
	if !next.in(k.next) || k.value == pathSegment && s.char(next.to).c > 'f' {
		return
	}
	from := s.match(k.separator, s.at)
	if from < 0 {
		return
	}
	switch k.value {
	case anyWord:
		s.oneWord(from, next.percent)
	case aclRules:
		s.rules = s.at + reach
	case sqlText: // in lower case these are also words of a sentence
		if word[1] < 'a' || s.kind == Statement {
			s.sqlPassword(from, lower(word[0]) == 'i', next.percent)
		}
	case bearerToken: // unless that is a word, as in "Bearer token missing"
		const shortest = 6
		token := strings.TrimRight(s.peek(from, afterToken, next.percent), ".:")
		if len(token) >= shortest && !isPair(token) && hasMoreThanSmallLetters(token[1:]) &&
			(s.kind != Name && len(word) == len("Bearer") || isSurelyKey(token)) && s.match(placeholder, from) < 0 {
			s.blank(from, len(strings.TrimRight(s.text[:s.valueEnd(from, len(s.text), afterToken, next.percent)], ".:")))
		}
	case basicLogin:
		s.basicLogin(from)
	case pathSegment:
		s.blank(from, s.wordEnd(from))
	case privateKey:
		body, rest, _ := strings.Cut(s.text[from:], "-----END")
		s.blank(from, from+len(body))
		_, rest, _ = strings.Cut(rest, "-----")
		s.at = len(s.text) - len(rest)
	case oracleLogin:
		s.blank(from, s.until(from, len(s.text), "@", deepest).from)
	}
}

// aclRule blanks the password that a rule of ACL SETUSER adds or removes. <name> is a manual's.
func (s *scanner) aclRule(sign char) {
	if sign.c == '>' || !strings.HasSuffix(s.peek(sign.to, spaces, sign.percent), ">") {
		s.oneWord(sign.to, sign.percent)
	}
	s.rules = s.at + reach
}

func (s *scanner) oneWord(from int, percent uint8) {
	if !s.quoted(s.char(from)) {
		s.bare(from, spaces, percent)
	}
}

var (
	// dollarQuote matches what opens a text in PostgreSQL, and closes it again.
	dollarQuote = regexp.MustCompile(`^\$(?:[A-Za-z_]\w*)?\$`)
	// replacing matches what lies between a new password and the old one.
	replacing = regexp.MustCompile(`^(?i)[\s+]+REPLACE[\s+]+`)
)

// sqlPassword blanks the password of a user whom a statement makes or changes. After IDENTIFIED it needs no quotes, and the old one may follow.
func (s *scanner) sqlPassword(from int, identified bool, percent uint8) {
	for ; from >= 0; from = s.match(replacing, max(s.at, from)) {
		switch {
		case s.quoted(s.char(from)):
		case identified:
			s.bare(from, spaces+";", percent)
		default:
			s.dollarQuoted(from)
		}
	}
}

// dollarQuoted blanks a text in dollar quotes, if one starts at a place. One that is cut off goes to the end.
func (s *scanner) dollarQuoted(from int) bool {
	start := s.match(dollarQuote, from)
	if start >= 0 {
		text, _, _ := strings.Cut(s.text[start:], s.text[from:start])
		s.blank(start, start+len(text))
	}
	return start >= 0
}

const afterToken = spaces + quotes + "&;,)]}<"

func hasMoreThanSmallLetters(word string) bool {
	return strings.ContainsFunc(strings.TrimRight(word, "="), func(r rune) bool { return r < 'a' || r > 'z' })
}

// basicLogin blanks a user and a password in base64. So it needs no header's name beside it.
func (s *scanner) basicLogin(from int) {
	var start []byte
	c := s.char(from)
	for ; (inWord[c.c] && c.c != '.' || c.in("+/")) && len(start) < 4*reach; c = s.char(c.to) {
		start = append(start, c.c)
	}
	if login, err := base64.RawStdEncoding.AppendDecode(nil, start); err == nil && utf8.Valid(login) && bytes.ContainsRune(login, ':') {
		for inWord[c.c] && c.c != '.' || c.in("+/=") {
			c = s.char(c.to)
		}
		s.blank(from, c.from)
	}
}

const shortestToken = 9

// tokenPrefixes start the keys of GitHub, GitLab, Slack, Stripe, Google, Vault and the makers of language models.
var tokenPrefixes = []string{"ghp_", "gho_", "ghs_", "ghu_", "github_pat_", "glpat-", "xoxb-", "xoxp-", "sk_live_", "rk_live_", "whsec_", "AIza", "ya29.", "hvs.", "sk-proj-", "sk-ant-"}

// token blanks a word that is a credential by its form, and reports whether it is one.
func (s *scanner) token(word string, from int) bool {
	const shortestKey = 24
	if strings.HasPrefix(word, "bot") && s.before == '/' && strings.Trim(word[3:], digits) == "" { // Telegram's /bot123:token
		if colon := s.char(s.at); colon.c == ':' {
			s.blank(colon.to, s.wordEnd(colon.to))
			return true
		}
	}
	if strings.IndexByte(word, 'J') > 0 { // the first two parts of a JSON Web Token are objects in base64
		if at := strings.Index(word, "eyJ"); at >= 0 && strings.Contains(word[at:], ".eyJ") {
			s.blank(from+at, s.at)
			return true
		}
	}
	if len(word) >= shortestKey && (word[0] > 'f' || word[0] == 'A') && slices.ContainsFunc(tokenPrefixes, func(p string) bool { return strings.HasPrefix(word, p) }) && isSurelyKey(word) {
		s.blank(from, s.at)
		return true
	}
	return false
}

// hostAndProperties matches the start of SQL Server's host:port;user=name@domain, which is no login.
var hostAndProperties = regexp.MustCompile(`^[^:;@]*(?::\d+)?;\w+=`)

// In URLs of these schemes, a login of one word is mostly a token or a password.
var tokenSchemes = []string{"http", "https", "redis", "rediss", "nats"}

// urlLogin reports whether a colon is that of "://", and blanks the user and the password that may follow.
func (s *scanner) urlLogin(colon char) bool {
	if colon.to == len(s.text) || s.text[colon.to] != '/' && s.text[colon.to] != '%' && s.text[colon.to] != '\\' {
		return false
	}
	first := s.char(colon.to)
	second := s.char(first.to)
	if first.c != '/' || second.c != '/' {
		return false
	}
	from, percent := second.to, max(colon.percent, second.percent)
	var middle, at char // the first colon, and the last "@"
	end := char{to: from, c: '@'}
	for end.in(":@") {
		if end = s.until(end.to, len(s.text), spaces+`:@/?#"<>`, percent); end.c == '@' {
			at = end
		} else if end.c == ':' && middle.c == 0 {
			middle = end
		}
	}
	if at.c == 0 && middle.c != 0 && s.past(middle.to, digits).from < end.from && s.until(from, end.from, "[{,;=", percent).c == 0 {
		// That is no port, so it may be a password with a character that should have been escaped.
		const longest = 256
		at = s.until(end.from, from+longest, spaces+"@", percent)
	}
	switch {
	case at.c != '@' || s.until(from, at.from, ";", percent).c != 0 && s.match(hostAndProperties, from) >= 0:
	case middle.c != 0 && middle.from < at.from:
		s.blank(from, middle.from)
		s.blank(middle.to, at.from)
	case hasEnding(s.text[:colon.from], tokenSchemes):
		s.blank(from, at.from)
	}
	s.colon = char{}
	return true
}

// mysqlLogin blanks the password in user:password@tcp(host), as Go's driver has it.
func (s *scanner) mysqlLogin(at char) {
	end := s.wordEnd(at.to)
	if network, next := s.text[at.to:end], s.char(end).c; s.colon.c != 0 && (network == "" && next == '/' || next == '(' && isOneOf(network, "tcp", "unix", "cloudsql")) {
		s.blank(s.colon.to, at.from)
		s.colon = char{}
	}
}

var (
	// redisLogin matches a command that logs in, up to the user and the password.
	redisLogin = regexp.MustCompile(`(?i)^\s*(hello\s+\d+\s+(setname\s+\S+\s+)?)?auth\s+`)
	// redisSetup matches the other commands with which a client opens a connection.
	redisSetup = regexp.MustCompile(`(?i)^\s*($|select \d+$|(hello|client|ping|multi|readonly)\b)`)
	// redisHidden matches what clients record in place of the arguments.
	redisHidden = regexp.MustCompile(`^([?* ]*|\[\d+ other arguments\])$`)
)

// redisLogins blanks what follows AUTH in a database's statement. A pipeline has a command on each line.
// The search ends at the first line that does not open a connection, since a line of SQL may start with a table named auth.
func (s *scanner) redisLogins() {
	if !s.past(0, spaces).in("aAhH") && !strings.Contains(s.text, "\n") {
		return // most statements are spared the patterns
	}
	at := 0
	for line := range strings.Lines(s.text) {
		command := strings.TrimRight(line, spaces)
		login := len(redisLogin.FindString(command))
		if login == 0 && !redisSetup.MatchString(command) {
			return
		}
		if login > 0 && !redisHidden.MatchString(command[login:]) {
			s.scanTo(at)
			s.blank(at+login, at+len(command))
		}
		at += len(line)
	}
}
