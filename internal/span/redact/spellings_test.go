package redact

import (
	"strings"
	"testing"
)

// What is between « and » must be blanked, and nothing else.
func TestRarerSpellingsOfCredentials(t *testing.T) {
	const part = "--b\r\nContent-Disposition: form-data; name="
	for _, text := range []string{
		"ALTER ROLE shop PASSWORD $$«Zq7 v$Kx»$$ VALID UNTIL 'never'", "CREATE USER shop PASSWORD $pw$«Zq7$$vKx»$pw$;", "ALTER ROLE shop PASSWORD $$«cut off»",
		"UPDATE users SET password = $$«Zq7 vKx»$$ WHERE id = $1", "ALTER ROLE shop PASSWORD $1", "UPDATE users SET password = $1 WHERE id = $2",

		"ALTER USER shop IDENTIFIED BY '«new1»' REPLACE '«old1»' RETAIN CURRENT PASSWORD", "ALTER USER shop IDENTIFIED BY «new1» REPLACE «old1»;",
		"SET PASSWORD FOR shop = '«new1»' REPLACE '«old1»'",

		"ACL SETUSER shop on >«first1» ~cache:* >«second2» <«third3» +get", "ACL SETUSER shop <«old1»", "usage: ACL SETUSER <name>", "ACL SETUSER shop >«a»\n> b",

		`C:\tools\sync.exe /user:shop /password:«hunter» /quiet`, `sync /user:shop /password:«hunter»`, `sync /password:«Zq7vKx9Lm2Pw»`, `sync.exe /Password:"«a b»" /q`,
		"POST /token:refresh failed", "/password:reset", "POST /v1/password:reset", `{"path":"/token:refresh"}`,

		"mysql\x00-uroot\x00-p«hunter»\x00shop\x00", "app\x00--password\x00«hunter»\x00--port\x0080", "curl\x00-u\x00me:«hunter»\x00localhost", "app\x00--token=«hunter»\x00-v",

		part + "\"password\"\r\n\r\n«hunter two»\r\n" + part + "\"user\"\r\n\r\nshop\r\n--b--",
		part + "\"user[password]\"\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Length: 6\r\n\r\n«hunter»\r\n--b--",
		part + "\"api_key\"; filename=\"a\"\n\n«one\ntwo»\n--b--", part + "\"password\"\r\n\r\n\r\n" + part + "\"user\"\r\n\r\nshop", part + "\"password\"\r\n\r\n«cut off»",
		`{"body":"--b\r\nContent-Disposition: form-data; name=\"password\"\r\n\r\n«hunter»\r\n--b--"}`,

		"ORA-01017: logon denied for scott/«Zq7vKx9Xw»@ORCL", "logon denied for scott/«tiger»@ORCL", "ORA-12154: could not resolve scott/«tiger»@ORCL", "access denied for actions/checkout@v4",
		"scott/«tiger»@ORCL: ORA-01017", "ORA-00942 at gorm.io/gorm@v1.25.0",

		"SET PASSWORD = '«new1»' REPLACE '«old1»'", "ALTER USER shop IDENTIFIED BY RANDOM PASSWORD REPLACE '«old1»'", part + "password\r\n\r\n«hunter»\r\n--b--",
		"POST /token:refresh_v2 200", "redirect from /login to /password:reset", "postgres://«u»:«hunter\x00two»@h/db",
	} {
		sent := strings.NewReplacer("«", "", "»", "").Replace(text)
		if got := Text(sent); got != blankedAsMarked(text) {
			t.Errorf("%q became %q", text, got)
		} else if again := Text(got); again != got {
			t.Errorf("%q became %q, and then %q", text, got, again)
		}
	}
	if got := Argument.Redact("/password:hunter"); got != "/password:"+Blank {
		t.Errorf("an argument became %q", got)
	}
}
