package redact

import (
	"strings"
	"testing"

	"tracefold/internal/testenv"
)

func TestACredentialThatBeginsWithAColonIsBlanked(t *testing.T) {
	testenv.KnownBug(t, "X15", `the credential survives`)
	if got := Text("token::hunter2"); strings.Contains(got, "hunter2") {
		t.Errorf("the credential survives in %q", got)
	}
}
