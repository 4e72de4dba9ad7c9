package redact

import (
	"regexp"
	"slices"
	"strings"
)

// A name may stand over a whole structure, or at some distance from its value.

// printedMap matches the start of a map whose keys have no quotes, or of a Go value with its type.
var printedMap = regexp.MustCompile(`^(?:(?:\[\]|map\[\w+\](?:\[\])?)[\w.]+(?:[ +]?\{\})?\{|(?:map\[|\{)[\s+]*[\w.-]+[ +]?[:=])`)

// printed blanks all of a printedMap, and reports whether one starts with c.
func (s *scanner) printed(c char) bool {
	if s.kind == Name || !c.in("[{m") {
		return false
	}
	from, inside := c.from, s.match(printedMap, c.from)
	if inside < 0 {
		return false
	}
	for depth := 0; c.c != 0 && !s.closes(c) && (depth > 0 || c.from < inside); c = s.char(c.to) {
		switch {
		case c.in("[{"):
			depth++
		case c.in("]}"):
			depth--
		case c.in(`"'`) && s.open&c.quoteBit() == 0:
			c = s.closingQuote(c)
		}
	}
	s.blank(from, c.from)
	return true
}

var (
	startOfBlock = regexp.MustCompile(`^((?:[|>][-+\d]*)?[ +]*\r?)\n`)
	startOfStack = regexp.MustCompile(`^[\s+]+(?:at|File)[ +]`)
)

// block blanks the lines that belong to a key of YAML, and reports whether any follow c.
func (s *scanner) block(c char) bool {
	if !c.in("|>\r\n") || s.match(startOfStack, c.from) >= 0 {
		return false
	}
	column := s.column
	if s.char(s.at).in(quotes) { // the key is in them
		column = s.quoteAt
	}
	from, to := -1, s.match(startOfBlock, c.from)
	for end := s.char(max(to, 0)); to >= 0 && end.c == '\n'; {
		first, indent := s.char(end.to), 0
		for ; first.in(" +\r"); indent++ {
			first = s.char(first.to)
		}
		if first.c == '-' && s.char(first.to).in(" +") {
			first, indent = s.past(first.to, " +"), indent+1
		}
		if first.c != '\n' && indent <= column {
			break
		}
		for end = first; end.c != 0 && end.c != '\n' && !s.closes(end) && (end.percent >= c.percent || end.c != '&'); {
			end = s.char(end.to)
		}
		if end.from > first.from {
			if to = end.from; from < 0 {
				from = first.from
			}
		}
	}
	if from >= 0 {
		s.blank(from, to)
	}
	return from >= 0
}

// children blanks all within an element of XML that has others in it, unless those hold only numbers. c ends its opening tag.
func (s *scanner) children(name string, c char) {
	const always = 1024 // and further until the text has been searched four times, so that the time stays linear
	limit, hasText := min(c.to+max(always, 4*len(s.text)-s.sought), len(s.text)), false
	if !strings.Contains(s.text[c.to:limit], name) {
		s.sought += limit - c.to
		return
	}
	at := c
	defer func() { s.sought += at.to - c.to }()
	for at.c == '>' {
		tag := s.until(at.to, limit, "<", c.percent)
		hasText = hasText || s.past(at.to, spaces+digits+"+").from < tag.from
		next := s.char(tag.to)
		if strings.HasSuffix(s.text[next.from:s.until(next.to, next.to+reach, spaces+"<>", deepest).from], name) {
			if hasText && next.c == '/' {
				s.blank(c.to, tag.from)
			}
			return
		}
		at = s.until(tag.to, limit, ">", c.percent)
	}
}

var (
	// valueBelow matches the middle of a variable of Kubernetes, whose name and value each have a line.
	valueBelow = regexp.MustCompile(`^["']?\r?\n[ +]+value:[ +]+`)
	// endOfCaption matches the closing tags of HTML whose text only describes a credential.
	endOfCaption = regexp.MustCompile(`^/(?:label|a|button)>`)
	// comparison matches the operators of SQL, but for "=".
	comparison = regexp.MustCompile(`^(?i)(?:(?:NOT[\s+]+)?(?:IN[\s+]*\(|I?LIKE)|!=|<>)[\s+]*`)
)

// field is one of a map or a struct, after another.
const field = `[,\s+]+["']?\w+["']?[\s+]*[:=][\s+]*(?:"[^"]*"|'[^']*'|\w+)`

const valueKey = `[,\s+]+["']?values?["']?[\s+]*[:=][\s+]*`

// valueThenName matches the middle of {"value":"x","name":"password"}, and any path before that name.
var valueThenName = regexp.MustCompile(`^(?i)(?:` + field + `)*?,[\s+]*["'](?:name|key|path)["'][\s+]?:[\s+]?["'](?:[\w.-]*[/~])*`)

// valueText is where a text in quotes starts, and its closing quote.
type valueText struct {
	from int
	end  char
}

// noteValue remembers the text under a key "value" that ends here, since its name may follow.
func (s *scanner) noteValue() {
	quote := s.char(s.at)
	colon := s.past(quote.to, " +")
	open := s.past(colon.to, " +")
	depth := slices.IndexFunc(s.values[:], func(v valueText) bool { return v.end.to < s.at })
	if depth >= 0 && quote.c == s.before && colon.c == ':' && open.in(`"'`) {
		s.values[depth] = valueText{open.to, s.closingQuote(open)}
	}
}

// valueBefore blanks such a text if its name starts at a place.
func (s *scanner) valueBefore(name int) {
	for _, v := range s.values {
		if v.end.c != 0 && v.end.to < name && s.match(valueThenName, v.end.to) == name {
			s.blank(v.from, v.end.from)
		}
	}
}

var (
	// nameThenValue matches the middle of {"header":"Authorization","value":"x"}, and of key="password" value="x".
	nameThenValue = regexp.MustCompile(`^(?i)` + valueKey)
	// fieldsThenValue is that with other fields between.
	fieldsThenValue = regexp.MustCompile(`^(?i)(?:` + field + `)*?` + valueKey)
	// keyThenName matches what lies between the key "name" and its value's last word.
	keyThenName = regexp.MustCompile(`^["']?[\s+]*[:=][\s+]*["']?(?:[\w.-]*[/~])*`)
	// nameThenElement is that for XML. It ends before the ">" of the value's tag.
	nameThenElement = regexp.MustCompile(`^(?i)(</(?:\w+:)?(?:name|key)>[\s+]*(?:(?:<[\w:]+>[^<]*</[\w:]+>[\s+]*)*?<(?:\w+:)?value(?:[\s+][^<>]*[^<>/])?|<string))>`)
	// secondOfPair matches what follows the name in ('x-api-key', 'x').
	secondOfPair = regexp.MustCompile(`^(,[\s+]*)(?:b'|["'][^"']*[A-Z\d][^"']*(?:$|["'][)\]]))`)
)

// beside blanks the value that goes with a name which is itself a field's value, or ends a path that is. next and after are as for apart.
func (s *scanner) beside(name string, next, after char) {
	isName := s.key > 0 && s.match(keyThenName, s.key) == s.at-len(name)
	if s.path > 0 && next.c == '/' && s.match(keyThenName, s.path) > s.at { // a patch puts the value into a list or a map of that name
		isName, next = true, s.until(next.to, next.to+reach, quotes, deepest)
	}
	toValue := nameThenValue
	if isName {
		toValue = fieldsThenValue
	}
	switch inPath := (s.before == '/' || s.before == '~') && s.kind != Name; {
	case next.in(quotes) && (s.before == next.c || inPath):
		s.valueBefore(s.at - len(name))
		if after.c == ',' && s.nesting == 0 && !s.sql.inside {
			return
		}
		if at := s.match(toValue, next.to); at >= 0 && (isName || !inPath) {
			s.structured(s.char(at))
		} else if at = s.match(secondOfPair, next.to); at >= 0 && !inPath && !s.sql.inside && (!s.sql.columns || next.c != '"') {
			s.quoted(s.char(at))
		}
	case s.kind == Name:
	case next.c == '<':
		if at := s.match(nameThenElement, next.from); at >= 0 && !s.cdata(s.char(at)) {
			s.blank(s.char(at).to, s.nextTag(s.char(at)).from)
		}
	case next.in(", +") && isName && s.nesting > 0: // as Go and Java print a struct
		if at := s.match(toValue, next.from); at >= 0 && !s.structured(s.char(at)) {
			s.bare(at, inText, max(next.percent, s.until(next.from, at, ":=", deepest).percent))
		}
	}
}

// apart looks for the value of a name that no separator follows. next is the character after the name, and after the first past any quotes and spaces.
func (s *scanner) apart(next, after char) {
	switch {
	case after.in("\r\n;") && s.formPart(next):
	case after.in("\r\n"):
		if from := s.match(valueBelow, next.from); from >= 0 && !s.quoted(s.char(from)) {
			s.bare(from, "\r\n", after.percent)
		}
	case after.c == '>' && next.in(quotes): // <property name="password">
		if end := s.until(after.to, after.to+reach, "<", after.percent); s.char(end.to).c == '/' && s.match(endOfCaption, end.to) < 0 {
			s.blank(after.to, end.from)
		}
	case !s.sql.mayBe:
	case after.in(",)") && s.nesting > 0:
		s.row.noteColumn(s.nesting)
	default:
		for at := s.match(comparison, after.from); at >= 0 && s.char(at).c == '\'' && s.quoted(s.char(at)); {
			at = s.past(s.at, spaces+"+,").from
		}
	}
}

var (
	// partsName matches the header that names a part of a multipart form, as it was sent.
	partsName = regexp.MustCompile(`(?i)form-data; ?name=[\\"]*[\w.\[\]-]*$`)
	// restOfLine matches up to the next line.
	restOfLine = regexp.MustCompile(`^[^\n]*\n`)
)

// formPart blanks the body of a part of a multipart form, if the name before a character is that part's.
func (s *scanner) formPart(next char) bool {
	const mostHeaders = 4
	if !partsName.MatchString(s.text[max(next.from-reach, 0):next.from]) {
		return false
	}
	at := s.match(restOfLine, next.from)
	for n := 0; at >= 0 && n < mostHeaders && !s.char(at).in("\r\n"); n++ {
		at = s.match(restOfLine, at)
	}
	if at < 0 || !s.char(at).in("\r\n") {
		return false
	}
	from := s.past(at, "\r\n").from
	if strings.HasPrefix(s.text[from:], "--") && s.match(restOfLine, at) != from { // the body is empty
		return true
	}
	end := s.char(from)
	for ; end.c != 0; end = s.char(end.to) { // a key's lines start with five dashes, and so do some boundaries
		if rest := s.text[s.past(end.from, "\r\n").from:]; end.in("\r\n") && strings.HasPrefix(rest, "--") && !strings.HasPrefix(rest, "-----END") {
			break
		}
	}
	s.blank(from, end.from)
	return true
}
