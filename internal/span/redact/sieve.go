package redact

import (
	"math"
	"math/bits"
	"slices"
)

// sieve finds the places in a text at which mayLead is worth asking, 64 places at a time. It needs a processor that can look 64 bytes up in a table at once.
//
// It deals the known words and the starts of tokens into groups, and has a bit for each group in which a character fits at a place. A text passes where
// the five characters before a place, and the one after it, all fit one group.
type sieve struct {
	classes [128]uint8 // of ASCII, with both cases alike; all that is no part of a word has 0
	// shifts picks, from the classes of two blocks, those that lie so many bytes before each of the second's.
	shifts [sieveReach + 1][64]uint8
	fits   [sieveReach + 1][sieveGroups / 8][64]uint8 // by how far a character lies before the place, the group's byte, and the class
}

const sieveReach, sieveGroups = 5, 32

// group has a bit for each class that fits, by how far it lies before the place.
type group [sieveReach + 1]uint64

const anyClass = 1<<40 - 1

func newSieve(endings, starts []string) *sieve {
	s := new(sieve)
	for c, next := byte(127), uint8(1); c > 0; c-- {
		switch {
		case !inWord[c]: // lower would make a "-" of a carriage return
		case lower(c) == c:
			s.classes[c], next = next, next+1
		default:
			s.classes[c] = s.classes[lower(c)]
		}
	}
	for back := range s.shifts {
		for i := range 64 {
			s.shifts[back][i] = uint8(64 + i - back)
		}
	}
	var groups []group
	for _, word := range endings {
		groups = append(groups, s.ending(word))
	}
	for _, start := range starts { // its place is after its third character
		g := group{anyClass, s.set(start[2:3]), s.set(start[1:2]), s.set(start[:1]), anyClass, anyClass}
		if len(start) > 3 {
			g[0] = s.set(start[3:4])
		}
		groups = append(groups, g)
	}
	for i, g := range joinGroups(groups) {
		for back, fitting := range g {
			for class := range 64 {
				s.fits[back][i/8][class] |= uint8(fitting>>class&1) << (i % 8)
			}
		}
	}
	return s
}

func (s *sieve) set(characters string) (classes uint64) {
	for i := range len(characters) {
		classes |= 1 << s.classes[characters[i]]
	}
	return classes
}

// ending returns the group of one known word. endingAt passes over marks, and each puts the earlier letters further back.
// mayMatter lets no mark into the last three places, unless that leaves their hashOf as it is.
func (s *sieve) ending(word string) group {
	const marks = "_-."
	n, fixed := len(word), 3
	for fixed > 0 && word[n-fixed] == word[n-3] && slices.ContainsFunc([]byte(marks), func(c byte) bool { return c&31 == word[n-3]&31 }) {
		fixed--
	}
	g := group{s.set(" ")}
	for back := 1; back <= sieveReach; back++ {
		switch {
		case back <= fixed:
			g[back] = s.set(word[n-back:][:1])
		case back <= n:
			g[back] = s.set(word[n-back:n-fixed] + marks)
		default:
			g[back] = anyClass
		}
	}
	return g
}

// joinGroups leaves sieveGroups of them. It always joins the two that together let the fewest more texts pass.
func joinGroups(groups []group) []group {
	passes := func(g *group) int {
		n := 1
		for _, fitting := range g[1:] {
			n *= bits.OnesCount64(fitting)
		}
		return n * (bits.OnesCount64(g[0]) + 7*int(g[0]&1)) // the end of a word is as common as several letters
	}
	var alone []int
	for _, g := range groups {
		alone = append(alone, passes(&g))
	}
	for len(groups) > sieveGroups {
		var best group
		least, first, second := math.MaxInt, 0, 0
		for i := range groups {
			for j := range groups[:i] {
				var both group
				for back := range both {
					both[back] = groups[i][back] | groups[j][back]
				}
				if more := passes(&both) - alone[i] - alone[j]; more < least {
					best, least, first, second = both, more, j, i
				}
			}
		}
		groups[first], alone[first] = best, passes(&best)
		groups, alone = slices.Delete(groups, second, second+1), slices.Delete(alone, second, second+1)
	}
	return groups
}
