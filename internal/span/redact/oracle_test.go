package redact

import (
	"slices"
	"strings"
	"testing"
)

// checkInEveryEncoding plants a secret in place of VALUE.
func checkInEveryEncoding(t *testing.T, text, secret string) {
	t.Helper()
	for name, encode := range encodings {
		got := Text(encode(strings.ReplaceAll(text, "VALUE", secret)))
		if strings.Contains(got, "Zq") || strings.Contains(got, "Xw") || !strings.Contains(got, "KEPT") || Text(got) != got {
			t.Errorf("%q with %q in %s became %q", text, secret, name, got)
		}
	}
}

func TestOraclesLoginLosesItsPassword(t *testing.T) {
	for _, text := range []string{
		"scott/VALUE@//KEPT:1521/orders", "c##scott/VALUE@KEPT.example.net:1521/orders", "scott/VALUE@KEPT:1521:ORCL", "app[scott]/VALUE@tcps://KEPT/orders",
		"scott/VALUE@(DESCRIPTION=(ADDRESS=(HOST=KEPT)))", `scott/"VALUE"@//KEPT/orders`, "ORA-01017 in /app/a.py for scott/VALUE@//KEPT/orders",
		"oracle://scott/VALUE@//KEPT/orders", "CONNECT scott/VALUE@KEPT", `{"dsn":"scott/VALUE@KEPT/orders"}`, "ORACLE_CONN=scott/VALUE@KEPT",
		"/opt/oracle/bin/sqlplus -S scott/VALUE@KEPT", "sqlplus -L scott/VALUE @KEPT/a.sql", "sqlplus sys/VALUE as KEPT", "sqlldr control=a.ctl userid=scott/VALUE@KEPT",
		"rman target sys/VALUE@a catalog rco/VALUE@KEPT", `["expdp", "scott/VALUE", "KEPT"]`,
	} {
		for _, secret := range []string{"Zq7vKx9Xw", "Zq#$_!Xw", "Zq@7=Xw"} {
			if strings.Contains(text, "VALUE@") || !strings.Contains(secret, "@") {
				checkInEveryEncoding(t, text, secret)
			}
		}
	}
	for _, text := range []string{
		"actions/checkout@v4", "library/nginx@sha256:12345abcdef", "GET users/bob@example.com/messages", "HTTP/host.example.net@EXAMPLE.NET", "sqlplus /nolog @dir/a.sql",
		"at /go/pkg/mod/github.com/a/b@v1.2.3/c.go:12", "node_modules/.pnpm/a@1.2.3/b.js:1234:a", "sqlplus failed: input/output error", "sqlplus / as sysdba",
		"https://a.test/users/bob@b.test:8080/c", "scott/«a/b»@//db/orders", `scott/"«a b@c»"@db:1521/orders`,
	} {
		checkMarked(t, text)
	}
	for sent, want := range map[string]string{"scott/Zq@ORCL": "scott/REDACTED@ORCL", "scott/Zq@db/orders": "scott/REDACTED@db/orders", "db/orders": "db/orders"} {
		if got := Value("db.connection_string", sent); got != want {
			t.Errorf("the connection string %q became %q", sent, got)
		}
	}
	var list List
	var found []bool
	for _, argument := range []string{"sqlplus", "-S", "scott/Zq", "@dir/a.sql", "out/a.log"} {
		found = append(found, list.Find(nil, Argument, argument, 1) != nil)
	}
	if !slices.Equal(found, []bool{false, false, true, false, false}) {
		t.Errorf("the arguments that have a password are %v", found)
	}
}

func TestAJSONPatchLosesTheValueOfASecretPath(t *testing.T) {
	for _, text := range []string{
		`[{"op":"replace","path":"/db/password","value":"VALUE"},{"op":"add","path":"/a","value":"KEPT"}]`, `{"value":"VALUE","op":"KEPT","path":"/password"}`,
		`{'path': 'password', 'op': 'KEPT', 'value': 'VALUE'}`, `{"path":"/annotations/a.test~1token","value":"VALUE","op":"KEPT"}`,
		`{"path":"/credentials","value":{"KEPT":"VALUE"}}`, `{"path":"/credentials/0/id","value":"VALUE","op":"KEPT"}`, "- op: KEPT\n  path: /data/password\n  value: VALUE",
	} {
		for _, secret := range secrets {
			checkInEveryEncoding(t, text, secret)
		}
	}
	checkMarked(t, `[{"op":"remove","path":"/password"},{"op":"add","path":"/name","value":"bob"}]`)
	if !NamesCredential("path", "/db/password") || !NamesCredential("path", "/credentials/0") || NamesCredential("path", "/db/name") {
		t.Error("a patch that is sent as a map is judged otherwise")
	}
}
