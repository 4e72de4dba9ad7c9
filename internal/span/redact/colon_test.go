package redact

import (
	"strings"
	"testing"
)

func TestACredentialThatBeginsWithAColonIsBlanked(t *testing.T) {
	for _, text := range []string{
		"token:«:hunter2»", "password:«hunter22»", "a token:«:Zq9Secret7Xw» b", "map[password:«:abc» user:a]", "{User:a Password:«:abc»}",
		"token::refresh", "Token::from_base64", "Token::fromBase64", "auth::token::decode64", "Token::decode64(a)", "Token::base64url::new",
		"got Token::Utf8Error here", "Secret::SHA256", "Secret::Ed25519", "{Password:«:Hunter22»}", "(at Token::new)", "[Token::new, Token::get]", "token::refresh_the_session_if_expired",
		"Login failed. Password:«:Hunter2x9»", "ApiKey:«:AB12CD34EF56GH78»", "X-Api-Key:«:Zq9»", "dn: uid=bob\nuserPassword:: «WnE5aHVudGVyMlg=»\nsn: b",
	} {
		checkMarked(t, text)
	}
	if got := Name.Redact("token::decode64"); got != "token::decode64" {
		t.Errorf("a name became %q", got)
	}
}

// Some encoders leave an escape as it is when they escape a whole URL, so a value's own "&" then looks like the query's.
func TestACredentialWithAnEscapedSeparatorIsBlankedWhole(t *testing.T) {
	for _, text := range []string{"/r?next=%2F%3Ftoken%3D«ab%26cd»%26e%3Df&g=h", "/r?next=%2F%3Ftoken%3D«ab%23cd»&g=h"} {
		checkMarked(t, text)
	}
}

func checkMarked(t *testing.T, text string) {
	t.Helper()
	if got := Text(strings.NewReplacer("«", "", "»", "").Replace(text)); got != blankedAsMarked(text) {
		t.Errorf("%q became %q", text, got)
	}
}
