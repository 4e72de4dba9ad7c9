package redact

import (
	"math/bits"
	"regexp"
	"strings"
)

// The scanner reads text through its escapes, without a copy: those of URLs, of JSON and of XML, and any within another.
// Only punctuation is decoded, as no encoder escapes a letter. So a word is always a part of the text as it was sent.

// char is one decoded character. Past the text's end it is 0.
type char struct {
	from, to int
	c        byte
	layers   // as one field, since the compiler copies a struct of more than four through memory
}

type layers struct {
	percent uint8 // how many times a character was escaped for a URL
	escaped uint8 // and for JSON or XML
}

func (c char) in(set string) bool { return strings.IndexByte(set, c.c) >= 0 }

const (
	spaces = " \t\r\n"
	digits = "0123456789"
	quotes = "\"'`"
)

// lower is right only where the result is compared with a letter.
func lower(c byte) byte { return c | 0x20 }

func isLetter(c byte) bool { return lower(c)-'a' < 26 }

var inWord = func() (is [256]bool) {
	for c := range byte(128) {
		is[c] = isLetter(c) || c-'0' < 10 || c == '_' || c == '-' || c == '.'
	}
	return is
}()

// startsEscape reports whether a byte may stand for another character.
func startsEscape(b byte) bool { return b == '%' || b == '\\' || b == '&' || b == 0 }

// char returns the character at a place.
func (s *scanner) char(at int) char {
	c := s.urlChar(at)
	if c.c == '\\' {
		c = s.afterBackslashes(c)
	}
	if c.c == '&' {
		c = s.entity(c)
	}
	return c
}

// deepest is how many layers of URLs are read.
const deepest = 3

func (s *scanner) urlChar(at int) char {
	if at >= len(s.text) {
		return char{from: len(s.text), to: len(s.text)}
	}
	c := char{from: at, to: at + 1, c: s.text[at]}
	if c.c == 0 && s.zeros {
		c.c = ' '
	}
	for c.c == '%' && c.percent < deepest {
		decoded := s.punctuation(c.to)
		if decoded == 0 {
			break
		}
		c.c, c.to, c.percent = decoded, c.to+2, c.percent+1
	}
	return c
}

// punctuation returns the mark that two hexadecimal digits stand for, or 0.
func (s *scanner) punctuation(at int) byte {
	if at+2 > len(s.text) {
		return 0
	}
	high, low := s.text[at]-'0', strings.IndexByte("0123456789abcdef", lower(s.text[at+1]))
	if c := high<<4 | byte(low); high < 8 && low >= 0 && !inWord[c] {
		return c
	}
	return 0
}

// afterBackslashes decodes what starts with a backslash. Each layer of JSON doubles those, so their number says to which layer a quote belongs.
func (s *scanner) afterBackslashes(first char) char {
	n, c := 1, s.urlChar(first.to)
	for ; c.c == '\\' && c.percent == first.percent; n++ {
		c = s.urlChar(c.to)
	}
	switch letter := strings.IndexByte("nrt", c.c); {
	case c.in(quotes):
		c.escaped = uint8(bits.TrailingZeros(^uint(n)))
		if own := 1<<c.escaped - 1; own < n { // the others are text
			first.to = first.from + (n-own)*(first.to-first.from)
			return first
		}
	case letter >= 0 && s.open != 0 && !s.startsName(c.from): // outside quotes it is a part of a path or a password
		c.c, c.escaped, c.percent = "\n\r\t"[letter], 1, first.percent
	case c.c == 'u' && strings.HasPrefix(s.text[c.to:], "00") && s.punctuation(c.to+2) != 0:
		c.c, c.to, c.escaped, c.percent = s.punctuation(c.to+2), c.to+4, uint8(bits.Len(uint(n))), first.percent
	case c.c != '/':
		first.to = c.from
		return first
	}
	c.from = first.from
	return c
}

// startsName reports whether a word is known only with its first letter, as in C:\token.
func (s *scanner) startsName(at int) bool {
	word := s.text[at:s.wordEnd(at)]
	return mayMatter(word) && !mayMatter(word[1:])
}

// mayBeLiteral reports whether a character is a \n, \r or \t that may be a part of a password, as what follows does not look like another line.
func (s *scanner) mayBeLiteral(c char) bool {
	if c.escaped == 0 || !c.in("\n\r\t") {
		return false
	}
	next := s.char(s.wordEnd(c.to))
	if next.from == c.to {
		return !next.in(spaces + quotes + "+)]}<\x00")
	}
	return s.text[c.to:next.from] != "-" && next.c != '=' && (next.c != ':' || !s.char(next.to).in(spaces+"+"))
}

var entities = map[string]byte{"amp": '&', "quot": '"', "#34": '"', "apos": '\'', "#39": '\'', "#x27": '\'', "lt": '<', "gt": '>'}

func (s *scanner) entity(c char) char {
	end := s.wordEnd(min(c.to+1, len(s.text)))
	if semicolon := s.urlChar(end); semicolon.c == ';' && entities[s.text[c.to:end]] != 0 {
		c.c, c.to, c.escaped = entities[s.text[c.to:end]], semicolon.to, c.escaped+1
	}
	return c
}

func (s *scanner) startsWord(at int) bool {
	return at < len(s.text) && inWord[s.text[at]] && s.text[at] != '.'
}

func (s *scanner) wordEnd(at int) int {
	for at < len(s.text) && inWord[s.text[at]] {
		at++
	}
	return at
}

// past returns the first character from a place on that is not in a set. It gives up after more than any indentation.
func (s *scanner) past(at int, set string) char {
	c := s.char(at)
	for n := 0; n < reach && c.in(set); n++ {
		c = s.char(c.to)
	}
	return c
}

// until returns the first character before a limit that is in a set, and was escaped for a URL at most so many times.
func (s *scanner) until(at, limit int, set string, percent uint8) char {
	for limit = min(limit, len(s.text)); at < limit; {
		if b := s.text[at]; inWord[b] || !startsEscape(b) && strings.IndexByte(set, b) < 0 {
			at++
			continue
		}
		c := s.char(at)
		if c.percent <= percent && c.in(set) && !s.mayBeLiteral(c) {
			return c
		}
		at = c.to
	}
	return char{from: limit, to: limit}
}

// reach is how far the scanner looks ahead before it knows that it has found something, so that its time stays linear.
const reach = 96

// match returns where a pattern's match ends, or its first group if it has one, in the decoded text from a place on. That is -1 if there is none.
func (s *scanner) match(pattern *regexp.Regexp, at int) int {
	if s.ahead == nil {
		s.ahead = new([reach]byte)
	}
	var places [reach + 1]int
	n := 0
	for places[0] = at; n < reach && places[n] < len(s.text); n++ {
		if s.ahead[n], places[n+1] = s.text[places[n]], places[n]+1; startsEscape(s.ahead[n]) {
			c := s.char(places[n])
			s.ahead[n], places[n+1] = c.c, c.to
		}
	}
	found := pattern.FindSubmatchIndex(s.ahead[:n])
	if found == nil {
		return -1
	}
	return places[found[len(found)-1]]
}
