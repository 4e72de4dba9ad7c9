package redact

import (
	"strings"
	"testing"
	"time"
)

// Each SETUSER read all the rules after it again, if those were only placeholders.
func TestRulesThatAreBlankedAlreadyAreReadOnce(t *testing.T) {
	took := func(rule string) time.Duration {
		began := time.Now()
		Text(strings.Repeat("ACL SETUSER u "+rule+" ", 2000))
		return time.Since(began)
	}
	for _, rule := range []string{">?", ">" + Blank} {
		if usual, got := took(">a"), took(rule); got > 20*usual+time.Second/2 {
			t.Errorf("%s takes %v, and a password %v", rule, got, usual)
		}
	}
}

// The scanner went from one rule to the next, and read nothing between them.
func TestCredentialsBetweenTheRulesOfAUserAreBlanked(t *testing.T) {
	for _, text := range []string{
		"redis-cli ACL SETUSER u on >pw1 -a hunter >out.log", "redis-cli ACL SETUSER u on -a hunter <rules.txt", "setUser token=hunter <- cache",
		"ACL SETUSER u >a ; CONFIG SET requirepass hunter ; ACL SETUSER v >b", "ACL SETUSER <user> on >hunter",
	} {
		if got := Text(text); strings.Contains(got, "hunter") {
			t.Errorf("%q became %q", text, got)
		}
	}
}
