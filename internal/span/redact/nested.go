package redact

import (
	"regexp"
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

var (
	keyOfName = regexp.MustCompile(`(?i)["'],\s*["'](?:name|key)["'] ?: ?["']$`)
	// lastValue matches up to its closing quote.
	lastValue = regexp.MustCompile(`(?i)[{,]\s*(?:"value" ?: ?"((?:[^"\\]|\\.)*)|'value' ?: ?'((?:[^'\\]|\\.)*))$`)
)

// valueBefore blanks the x in {"value":"x","name":"password"}, where that name starts at a place. It reads no stretch twice.
func (s *scanner) valueBefore(name int) {
	from := min(max(s.done, s.lookedBack), name)
	key := keyOfName.FindString(s.text[max(name-reach, from):name])
	if key == "" {
		return
	}
	if found := lastValue.FindStringSubmatchIndex(s.text[from : name-len(key)]); found != nil {
		s.blank(from+max(found[2], found[4]), name-len(key))
	}
	s.lookedBack = name
}

// apart looks for the value of a name that no separator follows. next is the character after the name, and after the first past any quotes and spaces.
func (s *scanner) apart(next, after char) {
	switch {
	case after.in("\r\n"):
		if from := s.match(valueBelow, next.from); from >= 0 && !s.quoted(s.char(from)) {
			s.bare(from, "\r\n", after.percent)
		}
	case after.c == '>' && next.in(quotes): // <property name="password">
		if end := s.until(after.to, after.to+reach, "<", after.percent); s.char(end.to).c == '/' && s.match(endOfCaption, end.to) < 0 {
			s.blank(after.to, end.from)
		}
	case !s.sql:
	case after.in(",)") && s.nesting > 0:
		s.row.noteColumn(s.nesting)
	default:
		for at := s.match(comparison, after.from); at >= 0 && s.char(at).c == '\'' && s.quoted(s.char(at)); {
			at = s.past(s.at, spaces+"+,").from
		}
	}
}

// row follows the lists of an INSERT, so that a value is known by its column's place.
type row struct {
	place   [4]uint8  // in the present list, by its depth
	open    [4]uint64 // the quotes that were open at its start
	depth   int       // of the list of columns
	values  bool      // the lists from here on are rows
	columns uint64    // a bit for each that is a credential
}

func (r *row) take(s *scanner, c char) {
	switch at := s.nesting % len(r.place); {
	case c.c == '(':
		r.place[at], r.open[at] = 0, s.open
	case c.c == ',' && s.open == r.open[at]:
		r.place[at]++
	case c.c == ';' && s.nesting < r.depth:
		r.columns = 0
	}
}

// word heeds only those between the lists. A text may have any word, and brackets too.
func (r *row) word(s *scanner, word string) {
	if s.nesting >= r.depth || s.open != r.open[r.depth%len(r.place)] {
		return
	}
	if r.values = isOneOf(word, "values", "value", "row"); isOneOf(word, "insert") {
		r.columns = 0
	}
}

func (r *row) noteColumn(nesting int) {
	r.depth, r.values, r.columns = nesting, true, r.columns|1<<r.place[nesting%len(r.place)]
}

// isCredential reports whether a text that starts here is in such a column.
func (r *row) isCredential(s *scanner) bool {
	at := r.depth % len(r.place)
	return r.values && s.nesting >= r.depth && s.open == r.open[at] && r.columns>>r.place[at]&1 != 0
}
