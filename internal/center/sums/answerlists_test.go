package sums

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"tracefold/internal/model"
)

// openCalls lists the open calls of some lists, with their answers and durations.
func openCalls(t *testing.T, lists ...*Ends) (calls []string) {
	for _, l := range lists {
		places := make([]int, l.keyed)
		for i := range places {
			places[i] = i
		}
		ends, err := l.ends(places)
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range ends {
			if e.Open {
				calls = append(calls, fmt.Sprint(e.key, e.group, e.number, e.bucket))
			}
		}
	}
	slices.Sort(calls)
	return calls
}

// A duration that a step has withdrawn must stay with its call, or another call could be assigned it too.
func TestAnswersKeepTheirDurationsHoweverTheyAreStored(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var stored struct { // by release 732badbd, for the second window of the first region, in three answers
		Windows [3][]struct{ Model []byte }
		Anchors []byte
		Answers []byte
		Pools   []byte `json:"Decks"`
	}
	file, err := os.Open("../query/testdata/cuts-732badbd.json.gz")
	must(err)
	defer file.Close()
	text, err := gzip.NewReader(file)
	must(err)
	must(json.NewDecoder(text).Decode(&stored))
	open := func(b []byte, err error) *Ends {
		must(err)
		l, err := OpenAnswers(int64(len(b)), InMemory(b))
		must(err)
		return l
	}
	m, err := model.Open(stored.Windows[0][1].Model)
	must(err)
	answered, err := model.ReadAnswered(stored.Anchors)
	must(err)
	anchors, _, err := answered.Numbered()
	must(err)
	old := Answers{open(stored.Answers, nil)}
	callers, err := m.Callers(anchors)
	must(err)
	renewed, err := old[0].Renew(callers, stored.Pools)
	must(err)
	if before, after := openCalls(t, old...), openCalls(t, renewed); len(before) < 5 || !slices.Equal(before, after) || renewed.size(usedSection) == 0 {
		t.Errorf("the old list has\n%v, and the new one\n%v", before, after)
	}

	numbers, err := old.numbers(anchors)
	must(err)
	of := func(answer uint32) []model.Boundary {
		return slices.DeleteFunc(slices.Clone(callers), func(c model.Boundary) bool { return numbers[c.Key] != answer })
	}
	lists := Answers{open(Answers{}.With(of(1), 1, 0, stored.Pools))}
	want := openCalls(t, open(Answers{open(lists.With(of(2), 2, 0, stored.Pools))}.With(of(3), 3, 0, stored.Pools)))
	lists = append(lists, open(lists.With(of(2), 2, 1, stored.Pools)))
	for from := range 2 {
		if got := openCalls(t, append(slices.Clone(lists[:from]), open(lists.With(of(3), 3, from, stored.Pools)))...); len(got) < 5 || !slices.Equal(got, want) {
			t.Errorf("in %d lists they are\n%v, and in one\n%v", from+1, got, want)
		}
	}
}
