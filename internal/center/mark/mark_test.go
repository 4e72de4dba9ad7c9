package mark

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestEveryCodeHasASentenceIsDocumentedAndSurvivesJSON(t *testing.T) {
	source, err := os.ReadFile("mark.go")
	if err != nil {
		t.Fatal(err)
	}
	manual, err := os.ReadFile("../../../docs/reference/marks.md")
	if err != nil {
		t.Fatal(err)
	}
	codes := regexp.MustCompile(`Code += "(.+?)"`).FindAllSubmatch(source, -1)
	if len(codes) != len(sentences) {
		t.Errorf("%d codes have %d sentences", len(codes), len(sentences))
	}
	for _, code := range codes {
		m := Mark{"r1", time.Unix(60, 0).UTC(), time.Unix(120, 0).UTC(), Applied, Reason{Code(code[1]), "r2", "why"}}
		if s := m.Reason.String(); s == "" || strings.Contains(s, "{") || !strings.Contains(string(manual), "`"+string(code[1])+"`") {
			t.Errorf("%s reads %q, or is not in docs/reference/marks.md", code[1], s)
		}
		var back Mark
		if b, err := json.Marshal(m); err != nil || json.Unmarshal(b, &back) != nil || back != m {
			t.Errorf("%s came back as %#v", b, back)
		}
	}
}

// The sentences are written out, since they are on users' disks.
func TestWhatReleasesStoredGetsItsCodeAndKeepsItsWords(t *testing.T) {
	const at, from = "2026-03-02T10:58:00Z", "calls from eu-2 may be missing, as "
	unseen := map[Code]bool{}
	for _, code := range stored {
		unseen[code] = true
	}
	for _, c := range []struct {
		want     Reason
		sentence string
	}{
		{Down.Reason(), "the region was down"},
		{Down.With("for 6 s"), "the region was down for 6 s"},
		{PushedBack.With("for 9 s and refused 2 requests: {other}"), "the region pushed back for 9 s and refused 2 requests: {other}"},
		{LateTurnedAway.Reason(), "its late spans were due while the region could not take them"},
		{SealedEarly.Reason(), "it was sealed early, as the clocks of most voters had been ahead"},
		{DataLost.Reason(), "acknowledged data may have been lost with the nodes that held it"},
		{VotersLost.With("former voters ran on their own for a while"), "former voters ran on their own for a while, so acknowledged data may be lost"},
		{VotersLost.With("most voters' disks were absent, empty, damaged or old when they started again"), "most voters' disks were absent, empty, damaged or old when they started again, so acknowledged data may be lost"},
		{ProfilesLost.Reason(), "acknowledged profiles could not be read"},
		{Unread.Reason(), "acknowledged data may be on nodes that were away at the seal"},
		{Unchecked.Reason(), "it took data that could not be checked for duplicates, so some spans may be counted twice"},
		{RegionRestored.With(at), "the region started from copies of its data at " + at + ", and what it acknowledged after they were made is lost"},
		{MaybeRestored.With(at), "the center was restored from a backup before " + at + ", and the region was down then. If it was restored too, what it acknowledged after its backup is lost"},
		{ChainBroken.With("the center was rebuilt before " + at), "the center was rebuilt before " + at + ", and what was lost may have held some of its spans"},
		{HeldByLostModel.With(at), "the lost model of " + at + " held some of its data"},
		{EarlySumsGone.Reason(), "spans that came early have expired"},
		{SecondCounted.With(at), "a second model of " + at + " was added, so resends may be counted twice, and calls to other models may be missing"},
		{SecondLonger.With(at), "the model of " + at + " has longer windows, and the spans of each count at its start"},
		{SecondKept.With(at), "the region sealed the window of " + at + " a second time, and that model was not applied"},
		{MadeAgain.With(at), "the model of " + at + " was applied and also made again, so some spans may be counted twice"},
		{JoinsLost.Reason(), "the center lost some calls between regions or windows"},
		{KeysGone.In("eu-2"), from + "it no longer had their keys"},
		{SomeKeysGone.In("eu-2"), from + "it had given up some keys for room"},
		{OldKeysGone.In("eu-2"), from + "it no longer had keys that old"},
		{WindowsGone.In("eu-2"), from + "its earlier windows had expired"},
		{ModelGone.In("eu-2"), from + "the center no longer had the model of their callers"},
		{AnswersGone.In("eu-2"), from + "the center lost their keys"},
		{Noted.With("the region was downgraded"), "the region was downgraded"},
		{Noted.With("spans that came early have expired, it seems"), "spans that came early have expired, it seems"},
	} {
		delete(unseen, c.want.Code)
		record := `[{"region":"r1","start":"` + at + `","end":"` + at + `","state":"applied","reason":"` + c.sentence + `"}]`
		var marks Stored
		if err := json.Unmarshal([]byte(record), &marks); err != nil || marks[0].Reason != c.want {
			t.Errorf("%q is read as %#v: %v", c.sentence, marks, err)
		}
		if again, err := json.Marshal(marks); err != nil || string(again) != record {
			t.Errorf("%s is stored again as %s: %v", record, again, err)
		}
	}
	if len(unseen) > 0 {
		t.Errorf("no sentence of %v is tried", unseen)
	}
}

func TestAStoredLossSaysWhoLostTheWindow(t *testing.T) {
	for sentence, want := range map[string]Code{
		"the center was rebuilt":                                  LostAtCenter,
		"the center was restored from a backup":                   LostAtCenter,
		"the center lost every copy of its model and of its sums": LostAtCenter,
		"the region lost every copy of its model":                 WindowLost,
		"the region was down":                                     WindowLost,
	} {
		if got := ReadLoss(sentence); got.Code != want || got.String() != sentence {
			t.Errorf("%q is read as %#v", sentence, got)
		}
	}
}
