package redact

import (
	"strings"
	"testing"
)

// The words of SQL also occur in JSON and in sentences, and a text may go on after a statement.
func TestAWordOfSQLHidesNoLaterCredential(t *testing.T) {
	for _, before := range []string{
		"UPDATE failed, ", "the place where it is: ", "EXEC of the job: ", "JOIN refused\n", `{"where":{"id":1},"operation":"INSERT"} `,
		`{"sql":"UPDATE t SET a = 1 WHERE b = 2"} `, "[SQL: UPDATE t SET a = 1]\n", "failed to insert into audit: ",
	} {
		for _, syntax := range syntaxes {
			text := strings.NewReplacer("NAME", "password", "VALUE", secrets[0]).Replace(syntax)
			if strings.Contains(Text(strings.ToLower(strings.ReplaceAll(before, "where", "filter"))+text), "Zq") {
				continue // it needs to begin a line
			}
			for name, encode := range encodings {
				if got := Text(encode(before + text)); strings.Contains(got, "Zq") {
					t.Errorf("%q in %s became %q", before+text, name, got)
				}
			}
		}
	}
}

func TestOnlyWhatIsSQLsOwnStaysInSQL(t *testing.T) {
	for _, text := range []string{
		"SELECT a FROM t where b = 1 failed on Server=db;Password = «Zq»;", "UPDATE t SET name = 'password', value = '«Zq»'", "could not run [insert into u (a,password) values ('b','«Zq»')]",
		"UPDATE t SET password = :p WHERE a = @a", "failed: select 1 from t where t.token = other", `{"sql":"SELECT 1 FROM t WHERE a = 'b' AND token = :token"}`,
		"SELECT 1 FROM a JOIN b c ON c.token = a.key", "SELECT 1 FROM t WHERE kind IN ('password', 'OAuth')", "EXEC sp_login @password = @p1",
		"SELECT (SELECT 1 FROM a WHERE b = 2) FROM t WHERE token = other", `insert into "t" ("token", "userName1") values ('«Zq»', 'a')`,
		"insert into users as u (password) values ('«Zq»')", `failed to insert into audit: headers=[["x-api-key","«Zq9»"]]`, `select * from t where "t"."active" and "t"."token" = "s"."ref"`, "select * from t where deleted and token = :token",
	} {
		checkMarked(t, text)
	}
	if got := Value("db.statement", `{"update":"apps","env":[{"name":"DB_PASSWORD","value":"Zq"}]}`); strings.Contains(got, "Zq") {
		t.Errorf("a statement in JSON became %q", got)
	}
}

func TestAValueBesideItsNameIsBlankedInAnySpelling(t *testing.T) {
	for _, text := range []string{
		`{"Name":"/prod/db/NAME","Type":"SecureString","Version":3,"Value":"VALUE","c":"KEPT"}`, `{"name":"NAME","values":["VALUE","VALUE"],"c":"KEPT"}`,
		`{"value":"VALUE","name":"NAME","c":"KEPT"}`, `{'Value': 'a)}VALUE', 'Type': 'KEPT', 'Name': '/db/NAME'}`,
		`{'value': '{"value":"VALUE","name":"NAME"}', 'c': 'KEPT'}`,
		`<add key="NAME" type="text" value="VALUE"/>KEPT`, "Header{headerName=NAME, value=VALUE, c=KEPT}", "EnvVar{Name:NAME,Value:VALUE,From:KEPT}", "{Name:NAME Value:VALUE From:KEPT}", "[{name=NAME, value=VALUE}, {name=c, value=KEPT}]",
		"<Name>NAME</Name><Value>VALUE</Value>KEPT", "<a:Key>/db/NAME</a:Key>\n <Type>b</Type>\n <a:Value><![CDATA[VALUE]]></a:Value>KEPT", "<key>NAME</key><string>VALUE</string>KEPT",
		"docker login -pVALUE KEPT", "mongosh -pVALUE KEPT", "app --NAME \\\n  VALUE KEPT", "curl KEPT -u \\\r\n bob:VALUE",
		"a:\n  NAME: VALUE # KEPT", "a:\n- NAME: VALUE\n- KEPT",
	} {
		for _, secret := range secrets {
			for name, encode := range encodings {
				got := Text(encode(strings.NewReplacer("NAME", "db_password", "VALUE", secret).Replace(text)))
				if strings.Contains(got, "Zq") || strings.Contains(got, "Xw") || !strings.Contains(got, "KEPT") || Text(got) != got {
					t.Errorf("%q in %s became %q", text, name, got)
				}
			}
		}
	}
	for _, text := range []string{
		`[{"name":"password"},{"name":"a","value":"b"}]`, "invalid token, value: too long", "<name>token</name></a><a><name>b</name><value>c</value>",
		"vault login -path=ldap", "app login -port 80", "EnvVar{Name:DB_PASSWORD,Value:,ValueFrom:nil}", "app --password\nusage", `[{"value":"a"},{"name":"password"}]`,
		`{"route":"/api/token","status":200,"value":"ok"}`, "Metric{path=/oauth/token, value=12.5}", `{"kind":"Secret","name":"db","value":"ok"}`,
	} {
		checkMarked(t, text)
	}
}
