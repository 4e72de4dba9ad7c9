package redact

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestANumeralHasOnlyItsOwnBytes(t *testing.T) {
	for size := range 26 {
		for at := range size {
			for c := range 256 {
				text := []byte(Numerals[:size])
				text[at] = byte(c)
				if got, want := isNumeral(string(text)), size >= 8 && strings.IndexByte(Numerals, byte(c)) >= 0; got != want {
					t.Fatalf("%q is a numeral: %t", text, got)
				}
			}
		}
	}
}

// A numeral is not scanned, so nothing that leads to a credential may fit in one.
func TestNoKnownWordIsANumeral(t *testing.T) {
	for _, word := range slices.Concat(slices.Concat(known...), formStarts) {
		if strings.Trim(word, Numerals) == "" {
			t.Errorf("%q fits in a numeral", word)
		}
	}
}

// The first look at a text must spare the scanner none in which it would find something.
func TestATextThatIsSparedHasNoCredential(t *testing.T) {
	words := slices.Concat(slices.Concat(known...), formStarts, slices.Repeat(parameterEndings, 20), []string{"order", "X-", "--", "-", "0123abcd", "Zq9Secret77XwZq9Secret77Xw"})
	marks := strings.Fields(`" ' = = : , + [ ] [0] ( { < > / ; @ % %3D %22 %20 \" \u003d &quot; & ? 7`)
	marks = append(marks, " ", "\t", "\n", "`", strings.Repeat(" ", reach), "v", "v")
	random, spared := rand.New(rand.NewPCG(1, 2)), 0
	for range 200_000 {
		var text strings.Builder
		for range 1 + random.IntN(2) {
			text.WriteString(words[random.IntN(len(words))])
			for range random.IntN(5) {
				text.WriteString(marks[random.IntN(len(marks))])
			}
		}
		if mayHaveCredential(text.String()) {
			continue
		}
		spared++
		for _, kind := range []Kind{Ordinary, Name, Query, Statement, Argument, Connection} {
			s := scanner{text: text.String(), kind: kind, most: 1, quoting: math.MaxUint64}
			if s.scanAll(); len(s.places) > 0 {
				t.Fatalf("%q was spared, and has a credential at %v", s.text, s.places)
			}
		}
	}
	if spared < 20_000 {
		t.Errorf("only %d texts were spared", spared)
	}
}

func TestNothingNotableIsSkipped(t *testing.T) {
	words := slices.Concat(slices.Concat(known...), formStarts, []string{" ", `":"`, "\xe9", "ORDER"})
	random, skipped := rand.New(rand.NewPCG(1, 2)), 0
	for range 5000 {
		var text string
		for range 1 + random.IntN(8) {
			if text += words[random.IntN(len(words))]; random.IntN(8) == 0 {
				text = strings.ToUpper(text)
			}
		}
		for from := 3; from <= len(text); from++ {
			for end, to := from, skipPlain(text, from); end < to; end, skipped = end+1, skipped+1 {
				if notable.has(hashOf(text[end-3:]), inWord[text[end]]) {
					t.Fatalf("from %d in %q, %d is skipped", from, text, end)
				}
			}
		}
	}
	if skipped < 100_000 {
		t.Errorf("only %d places were skipped", skipped)
	}
}

func TestAParametersNameInASentenceIsSpared(t *testing.T) {
	if text := `{"step":"Check signature","order":7}`; mayHaveCredential(text) {
		t.Errorf("%q is scanned", text)
	}
}

func TestTheSieveLetsEveryLeadPass(t *testing.T) {
	if !canSift {
		t.Skip("this processor has no sieve")
	}
	words := slices.Concat(slices.Concat(known...), formStarts, slices.Collect(maps.Keys(programs)))
	random, leads, passes, places := rand.New(rand.NewPCG(1, 2)), 0, 0, 0
	for range 3000 {
		var text string
		for range 1 + random.IntN(30) {
			word := words[random.IntN(len(words))]
			for range random.IntN(3) {
				at := random.IntN(len(word) + 1)
				word = word[:at] + []string{"_", "-", ".", "\xe9", "x", "7"}[random.IntN(6)] + word[at:]
			}
			if random.IntN(8) == 0 {
				word = strings.ToUpper(word)
			}
			text += []string{"", " ", "=", `":"`, "\xe1", "@"}[random.IntN(6)] + word
		}
		from := 64 * random.IntN(len(text)/64+1)
		passed := make([]uint64, (len(text)-from)/64+1)
		sift(wordSieve(), (text + "word")[:len(text)], from, passed)
		for end := from; end <= len(text); end++ {
			pass := passed[(end-from)/64] >> (end % 64) & 1
			if places, passes = places+1, passes+int(pass); mayLead(text, end) {
				if leads++; pass == 0 {
					t.Fatalf("%d in %q does not pass", end, text)
				}
			}
		}
	}
	if leads < 5000 || passes > places/10 {
		t.Errorf("of %d places, %d lead and %d pass", places, leads, passes)
	}
}

func TestALeadIsFoundAnywhereInALongText(t *testing.T) {
	for _, around := range []int{0, 64, 4096, 8192} {
		for before := max(around-12, 0); before < around+12; before++ {
			for _, after := range []int{0, 1, 64} {
				for word, want := range map[string]bool{"api_key": true, "ghp_": true, "keys": false} {
					if text := strings.Repeat(" ", before) + word + strings.Repeat(" ", after); hasLead(text) != want {
						t.Fatalf("%q between %d and %d spaces: %t", word, before, after, !want)
					}
				}
			}
		}
	}
}

// Intake does not show the scanner a text of Numerals, however short.
func TestNumeralsHoldNoCredential(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		text := make([]byte, random.IntN(1+random.IntN(64)))
		for i := range text {
			text[i] = Numerals[random.IntN(len(Numerals))]
		}
		for kind := range Credential {
			s := scanner{text: string(text), kind: kind, most: 1, quoting: math.MaxUint64}
			if s.scanAll(); len(s.places) > 0 {
				t.Fatalf("%q has a credential at %v", text, s.places)
			}
		}
	}
}

// Some control characters differ from a digit or a mark only in the bit that tells a letter's case.
func TestAnyByteMayFollowALeadInALongText(t *testing.T) {
	for _, word := range slices.Concat(slices.Concat(known...), formStarts) {
		for c := range 256 {
			short := " " + word + string([]byte{byte(c)})
			if hasLead(short) && !hasLead(strings.Repeat(" ", longText)+short) {
				t.Fatalf("%q leads only in a short text", short)
			}
		}
	}
}
