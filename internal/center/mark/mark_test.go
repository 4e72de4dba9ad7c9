package mark

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestEveryCodeHasASentenceIsDocumentedAndSurvivesStorage(t *testing.T) {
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

func TestTheMarksThat732badbdStoredGetTheirCodes(t *testing.T) {
	for why, want := range map[string]Code{
		"it no longer had their keys": KeysGone, "it no longer had keys that old": OldKeysGone, "its earlier windows had expired": WindowsGone,
		"the center no longer had the model of their callers": ModelGone, "the center lost their keys": AnswersGone,
	} {
		var m Mark
		if err := json.Unmarshal([]byte(`{"region":"r1","state":"applied","reason":"calls from eu-2 may be missing, as `+why+`"}`), &m); err != nil || m.Reason != want.In("eu-2") {
			t.Errorf("%s: %#v, %v", why, m, err)
		}
	}
}
