package redact

import (
	"slices"
	"strings"
	"testing"

	"tracefold/internal/span/redact/former"
)

func leaks(text string) bool { return strings.Contains(text, "Zq") || strings.Contains(text, "Xw") }

func TestWhatTheFormerRulesBlankedIsStillBlanked(t *testing.T) {
	forms := slices.Concat(syntaxes, nameless, []string{
		"[NAME=VALUE]", "{NAME=VALUE}", "got NAME: VALUE", `C:\NAME=VALUE`, `a\nNAME=VALUE`, "Cookie: $Version=1; a=VALUE", `Cookie: a={"b":"c"}; d=VALUE`,
		`Authorization: Digest username="a", uri="/b", qop="", response="VALUE"`,
	})
	marks := append(strings.Split(`!#$%&()*+,/:;<=>?@[\]^{|}~é`, ""), "", `\n`, `\t`, `\r`, `\\`, "]:", "}/", "))", "%20", "%22")
	for _, form := range forms {
		for _, mark := range marks {
			for _, name := range []string{"password", "token", "X-Api-Key"} {
				text := strings.NewReplacer("NAME", name, "VALUE", "Zq9Se"+mark+"cret7Xw").Replace(form)
				if leaks(former.Text(text)) {
					continue
				}
				for _, sent := range []string{text, `got "` + text + `" then`, "got '" + text + "' then", "[got " + text + "]", inJSON(text)} {
					if got := Text(sent); leaks(got) && !leaks(former.Text(sent)) {
						t.Errorf("%q became %q", sent, got)
					}
				}
			}
		}
	}
}

func TestPunctuationInACredentialCostsNothingAroundIt(t *testing.T) {
	for _, text := range []string{
		"<password>«a<b»</password><c>d</c>", "<password>«<a>b»</password>", "/reset/<token> got <password>«a»</password>",
		"[password=«a]:b»]: failed", "{password=«a}/b»},{c=d}", "f(g(password=«a))b»)), c", "{password=[«a]b»], c=[d]}", "<a>password=«b»</a>",
		"Cookie: «cart[1]=a; sid=b»\r\nc", "map[Cookie:[«a=[1]; b=c»] d:[e]]", "map[token:[«a»] password:«b»]", "X-Api-Key: «:a»", "(Bearer «abc123XY»)",
		`{"a":"password=«b\nc»\nuser=d"}`, `{"a":"password: «hunter22»\nuser: c"}`, `{"a":"b\npassword: «c\nd» e"}`, `{"a":"token=«b»\n\tat c"}`,
	} {
		sent := strings.NewReplacer("«", "", "»", "").Replace(text)
		if got := Text(sent); got != blankedAsMarked(text) {
			t.Errorf("%q became %q", text, got)
		}
	}
}

func TestWhatOnlyResemblesTheNewerFormsStays(t *testing.T) {
	for _, text := range []string{
		"mutation Login($password: String!) { login(password: $password) { id } }", "{ a(token: $accessToken, b: 1) }",
		"Authorization: User not allowed to read order 7", "authorization: RBAC denied for order 7",
		"/books/author?code=SUMMER2024", "/ship?state=CA&code=EXPRESS24", "app --driver mysql -port 3306", "docker run --name mongo -p 27017:27017 a",
		`{"error":"token: expired\nretry2"}`,
	} {
		if got := Text(text); got != text {
			t.Errorf("%q became %q", text, got)
		}
	}
}
