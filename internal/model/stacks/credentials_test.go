package stacks

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/pprof/profile"
)

const secret = "Zq7vKx9Lm2Pw"

var framesWithSecrets = []string{
	`process 2178:"python3 worker.py --broker redis://:` + secret + `@cache:6379/0 --password ` + secret + `"`,
	`process 2178:"mysql -u root -p` + secret + `"`,
	`process 2178:"python3 ` + strings.Repeat("a ", 600) + `--password ` + strings.Repeat(secret, 20) + `"`, // whose end outlasts its flag when it is shortened
	`[OkHttp https://ci:` + secret + `@git.test/... tid=7]`,
	`run (https://cdn.test/app.js?token=` + secret + `)`,
}

var alsoAsSent = Meta{WantsAsSent: func(int64) bool { return true }}

// storedText returns all that a body holds, before anything is blanked as it is read.
func storedText(body []byte) string {
	var text strings.Builder
	for r := must(entriesOf(body)); r.Len() > 0; {
		_, _, draft := readEntry(r)
		b := newBuilder()
		b.raw = true
		must(0, b.addDraft(draft))
		fmt.Fprintln(&text, b.names)
		b.release()
	}
	return text.String()
}

// X1022.
func TestNoFrameKeepsACredential(t *testing.T) {
	inFile := oneSample(10, []int64{3}, "samples/count", "cpu/ns")
	inFile.Function[0].Filename = "https://ci:" + secret + "@cdn.test/app.js"
	inMapping := oneSample(10, []int64{3}, "samples/count", "cpu/ns")
	inMapping.Location[0].Line, inMapping.Mapping[0] = nil, &profile.Mapping{ID: 1, File: "/tmp/lib.so?token=" + secret}
	inMapping.Location[0].Mapping = inMapping.Mapping[0]
	all := map[string]Compacted{
		"a file": must(Compact(marshal(inFile), alsoAsSent)), "a mapping": must(Compact(marshal(inMapping), alsoAsSent)),
		"a command line with semicolons": must(ParseFolded([]byte(`process 1:"sh";process 2:"app --db Server=db;Pwd=`+secret+`;User=a; curl -u a:`+secret+`";main (a.py) 3`), alsoAsSent)),
	}
	for _, frame := range framesWithSecrets {
		all["pprof "+frame], all["folded "+frame] = must(Compact(oneLeafEach(frame), alsoAsSent)), must(ParseFolded([]byte(frame+";main 3"), alsoAsSent))
	}
	for name, c := range all {
		if stored := storedText(c.Body); strings.Contains(stored, secret) || !strings.Contains(stored, "REDACTED") || !strings.Contains(storedText(c.AsSent), secret) {
			t.Errorf("%.100s: stored %s", name, stored)
		}
		if must(SamplesOf(c.Body)) != must(SamplesOf(c.AsSent)) || HasOnlyTotals(c.Body) || len(stacksOf(seriesOf(t, c)...)) != 1 {
			t.Errorf("%.100s: it lost its samples or its stack", name)
		}
	}
}

func TestAStoredFrameShowsWithoutItsCredential(t *testing.T) {
	old := &Series{Key: Key{Type: CPU}, Samples: 1, Nanos: 1, tree: tree{names: framesWithSecrets[:1], nodes: []node{{}, {depth: 1, self: 1}}}}
	const want = `process _:"python3 worker.py --broker redis://:REDACTED@cache:6379/0 --password REDACTED"`
	if shown := stacksOf(old); shown[want] != 1 {
		t.Errorf("it shows as %v", shown)
	}
}

// X1320: these are what is left of a command line or a thread's name after a semicolon. The password does not look like a key.
func TestAPieceOfAFrameLosesItsCredential(t *testing.T) {
	for _, piece := range []string{"Pwd=correcthorse", ` python app.py --password correcthorse"`, "app --password correcthorse", `mysql -pcorrecthorse"`, "password=correcthorse tid=7]"} {
		if shown := CountedAs(piece); strings.Contains(shown, "correcthorse") {
			t.Errorf("it shows as %s", shown)
		}
	}
}

// The figures are what 0ab53f81 gives. A resend across an upgrade must find them.
func TestFramesWithCredentialsKeepTheirStoredFingerprint(t *testing.T) {
	for _, meta := range []Meta{{}, {TotalsOnly: true}} {
		pprof := Fingerprint(1, 2, must(Compact(oneLeafEach(framesWithSecrets...), meta)).Body)
		folded := Fingerprint(1, 2, must(ParseFolded([]byte(strings.Join(framesWithSecrets, " 1\n")+" 1"), meta)).Body)
		if pprof != 0x444e8e4b892afcbe || folded != 0xb6553a976e922cbe {
			t.Errorf("the fingerprints are %#x and %#x", pprof, folded)
		}
	}
}

func TestTheNamesOfCodeAreNotTakenForCredentials(t *testing.T) {
	for _, name := range []string{
		"auth::token::verify", "Account::setPassword(char const*)", "User#password=", "password= - app/models/user.rb:12", "token (auth.py:12)", "check_password (django/contrib/auth/hashers.py:45)",
		"(anonymous) file:///app/node_modules/.pnpm/@scope+token@1.0.0/node_modules/@scope/token/index.js:3", "golang.org/x/oauth2@v0.21.0/token.go", "memcpy@@GLIBC_2.14",
		"<jwt::Token as core::fmt::Debug>::fmt", "-[Login setPassword:token:]", "Secret::operator=(Secret const&)", "./auth/token.js:refresh:12", `process 7:"gunicorn -w 4 app:server"`,
		"Shop.Auth.Token.<Refresh>d__12.MoveNext", "|lm:System.Net |ns:System.Net |ct:Credentials |fn:get_Password", "App\\Auth\\Token::secret", "process (worker.py:12)",
	} {
		if clean := withoutCredentials(name); clean != name {
			t.Errorf("%s became %s", name, clean)
		}
	}
	t.Run("captures", func(t *testing.T) {
		for _, pattern := range runtimes {
			raw, _ := realProfiles(t, pattern)
			for _, pprof := range raw {
				if c := must(Compact(pprof, alsoAsSent)); storedText(c.Body) != storedText(c.AsSent) {
					t.Errorf("%s has a name that was blanked", pattern)
				}
			}
		}
	})
}
