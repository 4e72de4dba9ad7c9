package redact

import (
	"regexp"
	"strings"
)

// Oracle's login is user/password@server. Much else has that form, such as actions/checkout@v4 and users/bob@example.com.
// So either the server must be written as only Oracle's is, or something before the login must say that it is one.

var (
	// oracleServer matches what follows the "@" of a login: //host, tcps://host, or a descriptor.
	oracleServer = regexp.MustCompile(`^(?i)["']?(?://[\w\[]|tcps?://|\([\s+]*(?:DESCRIPTION|ADDRESS))`)
	// portAndService matches host:1521/service and host:1521:sid.
	portAndService = regexp.MustCompile(`^[\w.-]+:\d{4,5}[/:][A-Za-z]`)
	// toolsLogin matches the start of an Oracle tool's arguments, up to a password.
	toolsLogin = regexp.MustCompile(`^(?i)(?:[\s+"',]+(?:-\w+|target))*[\s+"',]+(?:userid=["']?)?[a-z][\w$#]*/`)
	// loginArgument matches an argument that is a login, up to its password.
	loginArgument = regexp.MustCompile(`^(?i)((?:userid=)?[a-z][\w$#]*/)[^/]+(?:$|@)`)

	// signOfOracle matches the code of one of Oracle's errors, or the words with which it refuses a login.
	signOfOracle = regexp.MustCompile(`\b(?:ORA|SP2|TNS)-\d{4}|logon denied`)

	// moduleVersion matches what follows the slash in gorm.io/gorm@v1.25.0, which a stack trace may have beside such a sign.
	moduleVersion = regexp.MustCompile(`^[\w.-]+@v\d`)

	// connectionEndings end the names of connection strings, and the command that takes one.
	connectionEndings = []string{"connectionstring", "connectstring", "connstring", "connstr", "dsn", "connect", "conn"}

	oracleTool = &program{isOracles: true}
)

// hasSignOfOracle spares most texts the pattern, which is far slower than a search. A stack trace has a slash in every line.
func hasSignOfOracle(text string) bool {
	has := func(part string) bool { return strings.Contains(text, part) }
	return (has("ORA-") || has("SP2-") || has("TNS-") || has("logon denied")) && signOfOracle.MatchString(text)
}

// slashLogin blanks the password that may follow a slash. The word before the slash would be the user.
func (s *scanner) slashLogin(slash char) {
	const longest = 256
	limit := min(slash.to+longest, len(s.text))
	if ahead := s.text[slash.to:limit]; !strings.Contains(ahead, "@") && !strings.Contains(ahead, "40") {
		return
	}
	announced := s.kind == Connection || s.program != nil && s.program.isOracles || hasEnding(s.words[0], connectionEndings) ||
		hasSignOfOracle(s.text[max(slash.from-longest, 0):limit]) && !moduleVersion.MatchString(s.text[slash.to:limit])
	if open := s.char(slash.to); open.in(`"'`) { // as a password with odd characters is written
		end := s.until(open.to, limit, string(open.c), open.percent)
		if at := s.char(end.to); at.c == '@' && (announced || s.match(oracleServer, at.to) >= 0 || s.match(portAndService, at.to) >= 0) {
			s.blank(open.to, end.from)
			s.at = at.from
		}
		return
	}
	stops, end, isPath := spaces+`"@/`, -1, false
	if slash.percent > 0 {
		stops += "+"
	}
	const mostMarks = 4 // a password may have a few of "@" and "/", and each takes time to judge
	c := slash
	for range mostMarks {
		if c = s.until(c.to, limit, stops, slash.percent); !c.in("@/") {
			break
		}
		switch next := s.char(c.to); {
		case c.c == '/':
			isPath = true
		case !inWord[next.c] && !next.in(`/("'[`):
		case s.match(oracleServer, c.to) >= 0, !isPath && !s.inURL && s.match(portAndService, c.to) >= 0:
			s.blank(slash.to, c.from)
			return
		case announced && !isPath && !s.inURL:
			end = c.from
		}
	}
	if end >= 0 {
		s.blank(slash.to, end)
	}
}

// toolsPassword blanks the password that is given to an Oracle tool, which needs no server after it.
func (s *scanner) toolsPassword(from int) {
	if from < 0 || s.quoted(s.char(from)) {
		return
	}
	percent := s.until(max(from-2*deepest-1, 0), from, "/", deepest).percent
	stops := spaces + `"`
	if percent > 0 {
		stops += "+"
	}
	end := s.valueEnd(from, len(s.text), stops, percent)
	if s.until(from, end, "@", percent).c == 0 && s.until(from, end, "/", percent).c == 0 {
		s.blank(from, end)
	}
}
