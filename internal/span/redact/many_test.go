package redact

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestALookAtManyTextsMissesNoneWithACredential(t *testing.T) {
	defer func(was bool) { canSift = was }(canSift)
	pieces := slices.Concat(slices.Concat(known...), formStarts, slices.Repeat(strings.Fields(`= = : " ' / @ %40 \u0040 ( . order Zq9Secret77XwZq9Secret77Xw https://a:b`), 12), []string{" ", " ", "\x00", ""})
	for _, canSift = range []bool{canSift, false} {
		random, changed, spared := rand.New(rand.NewPCG(1, 2)), 0, 0
		var texts Texts
		for range 500 {
			texts.Reset()
			all, seen := make([]string, random.IntN(100)), map[string]bool{}
			for i := range all {
				for range random.IntN(6) {
					all[i] += pieces[random.IntN(len(pieces))]
				}
				texts.Add(all[i])
			}
			texts.Any(func(text string) bool { seen[strings.Clone(text)] = true; return false })
			for _, text := range all {
				if !seen[text] {
					spared++
				}
				if Text(text) == text && Name.Redact(text) == text {
					continue
				}
				if changed++; !seen[text] {
					t.Fatalf("%q was spared", text)
				}
			}
		}
		if changed < 300 || spared < 5000 {
			t.Errorf("%d texts have a credential, and %d were spared", changed, spared)
		}
	}
}
