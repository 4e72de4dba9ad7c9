package redact

import "regexp"

// sqlWords may show that a text is SQL.
var sqlWords = []string{"where", "update", "join", "exec", "insert"}

// startOfClause matches those words where they go on as in SQL.
var startOfClause = regexp.MustCompile(`^(?i:` +
	`where[\s+(]+(?:(?:not[\s+]+)?[^\s+=<>!:]+[\s+]+(?:and|or)[\s+]+)*(?:not[\s+]+)?[^\s+=<>!:]+[\s+]*(?:[=<>!]|(?:not[\s+])?(?:in[\s+]*\(|i?like\b|between\b)|is[\s+](?:not[\s+])?null)|` +
	`update(?:[\s+]+[^\s+]+){0,3}[\s+]+set[\s+]|join[\s+]+(?:\(|(?:[^\s+]+[\s+]+){1,3}(?:on|using)[\s+(])|` +
	`exec[\s+]+[^\s+]+[\s+]+@|insert(?:[\s+]+\w+){0,2}[\s+]+into[\s+])`)

// insertWithColumns matches up to the list of an insert's columns.
var insertWithColumns = regexp.MustCompile(`^insert(?:[\s+]+\w+){0,2}[\s+]+into[\s+]+[^\s+:(]+(?:[\s+]+as[\s+]+\w+)?[\s+]*\(`)

// statement is what the scanner knows of SQL in its text. A hint of that has it blank more, and only a statement itself less.
type statement struct {
	mayBe   bool // so texts are looked for by their columns
	inside  bool // so a word without quotes is a column or a parameter, and one in a list is no header's name
	columns bool // the first list of an insert in lower case has yet to end

	// A statement ends with the quotes and brackets that are around it.
	open    uint64
	nesting int
}

// word takes one of the sqlWords.
func (q *statement) word(s *scanner, word string, from int) {
	if q.inside {
		return
	}
	switch {
	case s.kind == Statement || word[1] < 'a' || word == "where":
		q.inside = (s.kind == Statement || s.kind == Name || word == "WHERE") && s.char(s.at).in(spaces+"+(") || s.match(startOfClause, from) >= 0
		q.mayBe, q.open, q.nesting = true, s.open, s.nesting
	case word == "insert" && s.kind != Name && s.match(insertWithColumns, from) >= 0:
		q.mayBe, q.columns = true, true
	}
}

// take follows a character that is no part of a word.
func (q *statement) take(s *scanner) {
	q.columns = q.columns && s.lead != ')'
	q.inside = q.inside && s.open&q.open == q.open && s.nesting >= q.nesting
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
