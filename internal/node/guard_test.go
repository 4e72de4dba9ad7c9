package node

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestTokensFollowTheirFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "token")
		env := Env{tokens: followTokens(t.Context(), file, "old")}
		env.Config.Token = "old"
		time.Sleep(time.Second / 2)
		step := func(text string, wait time.Duration, valid ...string) {
			t.Helper()
			err := os.WriteFile(file, []byte(text), 0o600)
			if text == "missing" {
				err = os.Remove(file)
			}
			if time.Sleep(wait); err != nil {
				t.Fatal(err)
			}
			want := map[string]bool{}
			for _, token := range valid {
				want[token] = true
			}
			for _, token := range []string{"old", "new", "other", ""} {
				if got := env.Guard().Allow("Bearer "+token, nil); got != want[token] { // each join makes a new guard
					t.Errorf("with the file %q, the token %q is valid: %v", text, token, got)
				}
			}
		}
		step("new\nother\n", time.Second, "new", "other")
		step("", time.Second, "new", "other") // an editor is writing it
		step("new\nother\n", time.Second, "new", "other")
		step("missing", time.Minute, "new", "other")
		step("new # not other\n", 2*time.Second, "new")
		step("# new\nother\n", time.Second, "other")
		step("\ufeff# other\n// other\nother2 # new\n", 2*time.Second)
		step("new", time.Second, "new")
		step("", 2*time.Second)
	})
}
