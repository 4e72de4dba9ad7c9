package redact

import (
	"strings"
	"testing"

	"tracefold/internal/testenv"
)

func TestOraclesLoginLosesItsPasswordInASentence(t *testing.T) {
	testenv.KnownBug(t, "X70+", `is kept`)
	if text := "ORA-01017: logon denied for scott/Zq7vKx9Xw@ORCL"; strings.Contains(Text(text), "Zq7vKx9Xw") {
		t.Errorf("the password in %q is kept", text)
	}
}
