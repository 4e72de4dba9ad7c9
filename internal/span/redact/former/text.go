package former

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Text returns s with Blank in place of each credential that it holds. If it has none, that is s itself,
// and nothing is allocated. It takes time in proportion to the length of s.
func Text(s string) string {
	has := marksIn(s)
	if has == 0 {
		return s
	}
	f := finder{s: s}
	if has&hasEquals != 0 {
		f.parameters()
		f.escapedParameters()
	}
	if has&hasColon != 0 {
		f.afterColons()
	}
	if has&hasAt != 0 {
		f.databaseLogins()
	}
	if has&hasSpace != 0 {
		f.bearerTokens()
		f.basicLogins()
		f.flags()
		f.sqlPasswords()
		f.privateKeys()
	}
	if has&hasJ != 0 {
		f.webTokens()
	}
	if has&hasLess != 0 {
		f.elements()
	}
	return f.result()
}

// Each kind of credential comes with one of these marks.
const (
	marks = "=:@ J<"

	hasEquals = 1 << (iota - 1)
	hasColon
	hasAt
	hasSpace
	hasJ
	hasLess
)

var markBits = func() (bits [256]uint8) {
	for i := range len(marks) {
		bits[marks[i]] = 1 << i
	}
	return bits
}()

// marksIn returns a bit for each of the marks that s may have. Most texts are ids, which have none.
func marksIn(s string) (has uint8) {
	if len(s) > 64 { // the searches themselves are quicker then
		return 1<<len(marks) - 1
	}
	for i := range len(s) {
		has |= markBits[s[i]]
	}
	return has
}

// finder gathers the places of one text's credentials.
type finder struct {
	s     string
	found [][2]int // from and to; they may overlap
	next  int      // where the present search goes on
}

// each yields the places of a mark, except within what has just been found. The rarer its first byte, the quicker that is.
func (f *finder) each(mark string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for f.next = 0; ; {
			var i int
			if len(mark) == 1 { // known where this is inlined
				i = strings.IndexByte(f.s[f.next:], mark[0])
			} else {
				i = strings.Index(f.s[f.next:], mark)
			}
			if f.next += i + len(mark); i < 0 || !yield(f.next-len(mark)) {
				return
			}
		}
	}
}

// mostFound bounds the memory for one text, which the release did not.
const mostFound = 1 << 16

func (f *finder) add(from, to int) {
	if f.next = max(f.next, to); from < to && f.s[from:to] != Blank && len(f.found) < mostFound {
		f.found = append(f.found, [2]int{from, to})
	}
}

func (f *finder) result() string {
	if f.found == nil {
		return f.s
	}
	slices.SortFunc(f.found, func(a, b [2]int) int { return cmp.Compare(a[0], b[0]) })
	var out strings.Builder
	out.Grow(len(f.s) + len(f.found)*len(Blank))
	done := 0
	for i, r := range f.found {
		if i == 0 || r[0] > done {
			out.WriteString(f.s[done:r[0]])
			out.WriteString(Blank)
		}
		done = max(done, r[1])
	}
	out.WriteString(f.s[done:])
	return out.String()
}

const (
	spaces = " \t\r\n"
	digits = "0123456789"
	quotes = "\"'`"
)

// until returns the place of the first of some characters from a place on, or the text's end.
func (f *finder) until(from int, stops string) int {
	if i := strings.IndexAny(f.s[from:], stops); i >= 0 {
		return from + i
	}
	return len(f.s)
}

// past returns the first place from one on that has none of some characters.
func (f *finder) past(from int, skipped string) int {
	for from < len(f.s) && strings.IndexByte(skipped, f.s[from]) >= 0 {
		from++
	}
	return from
}

// nameBefore returns the name that precedes a separator, perhaps in quotes or with a space, and where it starts.
func (f *finder) nameBefore(separator int) (name string, from int) {
	const longest = 64
	to := len(strings.TrimSuffix(strings.TrimSuffix(f.s[:f.nameEnd(separator)], "]"), "%5D")) // as in user[password]
	for from = to; from > 0 && to-from < longest && isWordByte(f.s[from-1]); {
		from--
	}
	return f.s[from:to], from
}

func (f *finder) nameEnd(separator int) int {
	to := separator
	for to > 0 && separator-to < 3 && (f.s[to-1] == '"' || f.s[to-1] == ' ' || f.s[to-1] == '\'' || f.s[to-1] == '\\') {
		to--
	}
	return to
}

func isWordByte(c byte) bool { return isLetter(c) || isDigit(c) || c == '_' || c == '-' || c == '.' }

// addQuoted adds the text in quotes that starts at a place, and reports whether there is one.
// The quotes may be escaped, as in JSON within JSON. A text that was cut short goes to the end.
func (f *finder) addQuoted(at int) bool {
	rest := f.s[at:]
	for _, quote := range [...]string{`"`, `'`, `\"`} {
		if !strings.HasPrefix(rest, quote) {
			continue
		}
		to := len(quote)
		for to < len(rest) && !strings.HasPrefix(rest[to:], quote) {
			if to++; rest[to-1] == '\\' {
				to++
			}
		}
		if to = min(to, len(rest)); rest[len(quote):to] != "?" { // a database's driver has blanked that already
			f.add(at+len(quote), at+to)
		}
		f.next = min(at+to+len(quote), len(f.s))
		return true
	}
	return false
}

// addQuotedList is addQuoted for a text or a list of texts, perhaps after spaces.
func (f *finder) addQuotedList(at int) bool {
	from := f.past(at, " [")
	if !f.addQuoted(from) {
		return false
	}
	for isList := strings.Contains(f.s[at:from], "["); isList; {
		isList = f.addQuoted(f.past(f.next, spaces+","))
	}
	return true
}

// placeholder matches what stands for a value in a route or in SQL.
var placeholder = regexp.MustCompile(`^(\?|\$\d+|[:@]\w+|%s|%\(\w+|[$#]?\{\w*\}|\*+|(?i:true|false|null))$`)

// parameters finds name=value, as in a query, a form, a connection string, SQL or a command line.
func (f *finder) parameters() {
	for at := range f.each("=") {
		name, start := f.nameBefore(at)
		if !isSecretParameter(name) && (name != "key" || !strings.HasPrefix(f.s[at:], "=AIza")) { // Google's API keys start so
			continue
		}
		lead := strings.TrimSuffix(f.s[:start], " ")
		inQuery := strings.HasSuffix(lead, "?") || strings.HasSuffix(lead, "&")
		switch from := at + 1; {
		case strings.HasPrefix(f.s[from:], Blank+"}"), strings.HasPrefix(f.s[from:], "["+Blank+"]"): // blanked before, within a map
		case strings.HasPrefix(f.s[from:], "=") && !inQuery && !strings.HasSuffix(lead, ";"): // a comparison
		case f.addQuotedList(f.past(from, ">")): // Ruby and PHP write =>
		case !inQuery && f.addHeaderWords(name, from, "\r\n,]}"): // as Java prints a map
		case strings.HasSuffix(lead, ";") && strings.HasPrefix(f.s[from:], "{"): // as ODBC quotes
			f.add(from+1, f.until(from, "}"))
		case strings.HasSuffix(lead, ";"), !inQuery && nextProperty.MatchString(f.s[from:]): // a connection string's value may hold nearly anything
			f.add(from, f.until(from, ";\r\n"))
		default:
			stops := spaces + quotes + "&;,)"
			if inQuery {
				stops = spaces + quotes + "&#"
			}
			if to := f.until(from, stops); !placeholder.MatchString(f.s[from:to]) {
				f.add(from, to)
			}
		}
	}
}

// nextProperty matches a value that is followed by another part of a connection string.
var nextProperty = regexp.MustCompile(`^[^;=\r\n]{1,64};\w[\w ]{0,32}=`)

func isSecretParameter(name string) bool {
	return Key(name) || parameterEndings.match(name) || slices.ContainsFunc(parameterNames, func(n string) bool { return strings.EqualFold(n, name) })
}

// escapedParameters finds name=value in a URL that is itself the value of a parameter.
func (f *finder) escapedParameters() {
	for at := range f.each("%3D") {
		if name, _ := f.nameBefore(at); isSecretParameter(name) {
			from := at + len("%3D")
			to := from
			for to < len(f.s) && !strings.ContainsRune(spaces+quotes+"&#", rune(f.s[to])) && !strings.HasPrefix(f.s[to:], "%26") {
				to++
			}
			f.add(from, to)
		}
	}
}

// afterColons finds the login in a URL, a value in JSON, and a header in text.
func (f *finder) afterColons() {
	for at := range f.each(":") {
		if strings.HasPrefix(f.s[at:], "://") {
			f.login(at)
		} else if secretEndings.mayMatch(f.s[:f.nameEnd(at)]) { // a payload in JSON has hundreds of colons
			f.header(at)
		}
	}
}

// header finds the value after a colon that follows a credential's name.
func (f *finder) header(at int) {
	name, start := f.nameBefore(at)
	if !Key(name) && !strings.EqualFold(name, "pwd") || f.addQuotedList(at+1) || f.addHeaderWords(name, at+1, "\r\n]") {
		return
	}
	if start > 0 && (f.s[start-1] == '/' || f.s[start-1] == ':') { // a host, a path or an ARN
		return
	}
	// Without quotes the name must look like a header's or the value like a key, since "invalid token: expired" is a message.
	from := f.past(at+1, " [")
	isHeader := strings.Contains(name, "-") && (name[0] < 'a' || strings.HasPrefix(name, "x-"))
	if word := f.until(from, spaces+quotes+",]}:"); isHeader || looksLikeKey(f.s[from:word]) && !strings.HasPrefix(f.s[word:], ":") {
		f.add(from, f.until(from, spaces+quotes+",]}"))
	}
}

// looksLikeKey tells a key or a password from most words, numbers and pairs such as status=401.
func looksLikeKey(word string) bool {
	if strings.Contains(strings.TrimRight(word, "="), "=") {
		return false
	}
	return len(word) >= 20 || len(word) >= 7 && strings.ContainsAny(word, digits) && strings.ContainsFunc(word, unicode.IsLetter)
}

// addHeaderWords adds the value of a Cookie or an Authorization header, which has several words, and reports whether one starts at a place.
func (f *finder) addHeaderWords(name string, at int, stops string) bool {
	isCookie := endsWith(name, "cookie")
	if !isCookie && !endsWith(name, "authorization") {
		return false
	}
	from := f.past(at, " [")
	end := f.until(from, spaces+quotes+",]:=")
	word := f.s[from:end]
	if isCookie && !strings.HasPrefix(f.s[end:], "=") ||
		!isCookie && !slices.ContainsFunc(schemes, func(s string) bool { return strings.EqualFold(s, word) }) {
		return false
	}
	f.add(from, f.until(from, stops))
	return true
}

// schemes are the usual first words of an Authorization header.
var schemes = []string{"Basic", "Bearer", "Digest", "Negotiate", "NTLM", "OAuth", "ApiKey", "Token", "SharedKey", "AWS4-HMAC-SHA256"}

// hostAndProperties matches the start of SQL Server's host:port;user=name@domain, which is no login.
var hostAndProperties = regexp.MustCompile(`^[^:;]*(:\d+)?;\w+=`)

// login finds the user and the password of the URL whose "://" is at a place.
func (f *finder) login(at int) {
	from := at + len("://")
	authority := f.s[from:f.until(from, spaces+`/?#"<>`)]
	end := strings.LastIndexByte(authority, '@')
	if _, port, ok := strings.Cut(authority, ":"); end < 0 && ok && !strings.ContainsAny(authority, "[{,;=") && strings.Trim(port, digits) != "" {
		// That is no port, so it may be a password with a character that should have been escaped.
		const longest = 256
		rest := f.s[from:min(from+longest, len(f.s))]
		if i := strings.IndexAny(rest, spaces+"@"); i >= 0 && rest[i] == '@' {
			end = i
		}
	}
	if end < 0 || hostAndProperties.MatchString(f.s[from:from+end]) {
		return
	}
	if colon := strings.IndexByte(f.s[from:from+end], ':'); colon >= 0 {
		f.add(from, from+colon)
		f.add(from+colon+1, from+end)
	} else if slices.ContainsFunc(tokenSchemes, func(s string) bool { return endsWith(f.s[:at], s) }) {
		f.add(from, from+end)
	}
}

// In URLs of these schemes, a login of one word is mostly a token or a password.
var tokenSchemes = []string{"http", "https", "redis", "rediss", "nats"}

// databaseLogins finds the passwords in user:password@tcp(host), for MySQL in Go, and in Oracle's jdbc:oracle:thin:user/password@host.
func (f *finder) databaseLogins() {
	if !strings.Contains(f.s, "@") {
		return
	}
	for _, mark := range [...]string{"@tcp(", "@unix(", "@/"} {
		last := 0 // no login starts before this
		for at := range f.each(mark) {
			from := last + strings.LastIndexAny(f.s[last:at], spaces+quotes) + 1
			if i := strings.Index(f.s[from:at], "://"); i >= 0 {
				from += i + len("://")
			}
			if colon := strings.IndexByte(f.s[from:at], ':'); colon >= 0 {
				f.add(from+colon+1, at)
			}
			last = at
		}
	}
	for at := range f.each("jdbc:oracle:") {
		to := f.until(at, spaces+"@")
		if slash := strings.IndexByte(f.s[at:to], '/'); slash >= 0 && strings.HasPrefix(f.s[to:], "@") {
			f.add(at+slash+1, to)
		}
		f.next = to
	}
}

const base64URL = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_"

// bearerTokens finds what follows "Bearer", unless that is a word, as in "Bearer token missing".
func (f *finder) bearerTokens() {
	if strings.HasPrefix(f.s, "bearer ") {
		f.bearerToken(0)
	}
	for at := range f.each("Bearer ") {
		f.bearerToken(at)
	}
}

func (f *finder) bearerToken(at int) {
	const shortest = 6
	from := at + len("Bearer ")
	token := strings.TrimRight(f.s[from:f.past(from, base64URL+".~+/|")], ".")
	if len(token) >= shortest && strings.ContainsFunc(token[1:], func(r rune) bool { return r < 'a' || r > 'z' }) {
		f.add(from, f.past(from+len(token), "="))
	}
}

// webTokens finds JSON Web Tokens, whose first two parts are JSON objects in base64.
func (f *finder) webTokens() {
	for at := range f.each("J") {
		if at -= len("ey"); at < 0 || !strings.HasPrefix(f.s[at:], "eyJ") {
			continue
		}
		if f.next = f.past(at, base64URL); strings.HasPrefix(f.s[f.next:], ".eyJ") {
			f.add(at, f.past(at, base64URL+"."))
		}
	}
}

// flags finds the value in a command line's --password value.
func (f *finder) flags() {
	for at := range f.each("--") {
		if at > 0 && f.s[at-1] != ' ' {
			continue
		}
		end := f.until(at, spaces)
		if from := f.past(end, " "); Flag(f.s[at:end]) && !f.addQuoted(from) && !strings.HasPrefix(f.s[from:], "-") {
			f.add(from, f.until(from, spaces))
		}
	}
}

// Flag reports whether a command's argument is a flag whose value, in the next argument, is a credential.
func Flag(argument string) bool {
	return strings.HasPrefix(argument, "-") && Key(argument) && !strings.Contains(argument, "=") && !strings.HasPrefix(argument, "--no-")
}

// basicLogins finds what follows "Basic", if that is a user and a password in base64. So it needs no header's name beside it.
func (f *finder) basicLogins() {
	for at := range f.each("Basic ") {
		from := at + len("Basic ")
		to := f.past(from, base64URL+"+/")
		if login, err := base64.RawStdEncoding.DecodeString(f.s[from:to]); err == nil && utf8.Valid(login) && bytes.ContainsRune(login, ':') {
			f.add(from, f.past(to, "="))
		}
	}
}

// sqlPasswords finds the password in a statement that makes or changes a database's user.
func (f *finder) sqlPasswords() {
	for _, mark := range [...]string{"IDENTIFIED BY ", "PASSWORD "} {
		for at := range f.each(mark) {
			f.addQuoted(at + len(mark))
		}
	}
}

// privateKeys finds the body of a private key in PEM.
func (f *finder) privateKeys() {
	const mark = "PRIVATE KEY-----"
	for at := range f.each(mark) {
		from := at + len(mark)
		body, rest, _ := strings.Cut(f.s[from:], "-----END")
		f.add(from, from+len(body))
		_, rest, _ = strings.Cut(rest, mark)
		f.next = len(f.s) - len(rest)
	}
}

// elements finds the text of an element in XML that has a credential's name.
func (f *finder) elements() {
	for at := range f.each("</") {
		if Key(f.s[at+len("</") : f.until(at+1, "<>")]) {
			f.add(strings.LastIndexAny(f.s[:at], "<>")+1, at)
		}
	}
}
