package redact

import (
	"encoding/json"
	"html"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// Each secret starts with Zq and ends with Xw, so that half of one shows. KEPT must outlast the blanking.
var (
	generatedNames = []string{"password", "Password", "client_secret", "X-Api-Key", "api-key", "accessToken", "STATUSPAGE_TOKEN", "spring.datasource.password"}
	syntaxes       = []string{
		"https://a.test/b?NAME=VALUE&c=KEPT", "/b?c=KEPT&NAME=VALUE", "NAME=VALUE&c=KEPT", "/b?user[NAME]=VALUE&c=KEPT", "host=db NAME=VALUE c=KEPT",
		"Server=db;NAME=VALUE;c=KEPT", "NAME = VALUE; c = KEPT", "Login { c = KEPT, NAME = VALUE }", "Login(NAME=VALUE, c=KEPT)", "{NAME=[VALUE], c=[KEPT]}",
		`{"NAME":"VALUE","c":"KEPT"}`, "{\n  \"NAME\": [\n    \"VALUE\"\n  ],\n  \"c\": \"KEPT\"\n}", `{"NAME": {"key": "VALUE"}, "c": "KEPT"}`,
		`{'NAME': 'VALUE', 'c': 'KEPT'}`, `{b'NAME': b'VALUE', b'c': b'KEPT'}`, `[(b'NAME', b'VALUE'), (b'c', b'KEPT')]`, `{"NAME"=>"VALUE", "c"=>"KEPT"}`,
		`[{"name":"NAME","value":"VALUE"},{"name":"c","value":"KEPT"}]`, `<add key="NAME" value="VALUE"/>KEPT`, `Login { NAME: Some("VALUE"), c: "KEPT" }`,
		"Array\n(\n    [NAME] => VALUE\n    [c] => KEPT\n)", "map[NAME:VALUE c:KEPT]", "map[c:[KEPT] NAME:[VALUE]]", "{NAME: VALUE, c: KEPT}",
		"GET / HTTP/1.1\r\nNAME: VALUE\r\nc: KEPT", "db:\n  NAME: VALUE\n  c: KEPT", "<NAME>VALUE</NAME><c>KEPT</c>", "<s:NAME a=\"b\"><![CDATA[VALUE]]></s:NAME>KEPT",
		"app --NAME VALUE KEPT", "app -NAME VALUE KEPT", "app --NAME=VALUE KEPT", "java -DNAME=VALUE KEPT", `['app', '--NAME', 'VALUE', 'KEPT']`, `env NAME="VALUE" KEPT`,
		"UPDATE t SET `NAME` = 'VALUE' WHERE c = 'KEPT'", "UPDATE t SET [NAME] = N'VALUE', c = 'KEPT'", `UPDATE t SET "NAME"='VALUE', c = 'KEPT'`,
		"{ NAME: { a: 'VALUE' }, c: 'KEPT' }", "{NAME={a=b, d=VALUE}, c=KEPT}", "map[NAME:map[a:b d:VALUE] c:KEPT]", `H{"NAME":[]string{"a=VALUE"}, "c":"KEPT"}`,
		"NAME:\n- a\n- VALUE\nc: KEPT", "a:\n  NAME:\n    b: d\n\n    e: VALUE\n  c: KEPT", "- NAME: >-\n    VALUE\n- c: KEPT", "- name: NAME\n  value: VALUE\n- name: KEPT",
		"<NAME><a>b</a><d>VALUE</d></NAME>KEPT", `<property name="NAME">VALUE</property>KEPT`, "/b?NAME[]=VALUE&NAME[1]=VALUE&c=KEPT",
		"INSERT INTO t (a, NAME, c) values ('b, d', 'VALUE', 'KEPT'), (f(1, 2), md5('VALUE'), 'e')", "SELECT 1 WHERE NAME IN ('VALUE', 'VALUE') OR NAME <> 'VALUE' OR c = 'KEPT'",
	}
	nameless = []string{
		"postgres://app:VALUE@db/KEPT", "app:VALUE@tcp(db)/KEPT", "jdbc:oracle:thin:app/VALUE@KEPT", "/b?sv=1&sig=VALUE&c=KEPT", "/b?pwd=VALUE&c=KEPT", "/b?key=AIzaVALUE&c=KEPT",
		"/oauth/callback?code=VALUE&state=KEPT", "https://hooks.slack.com/services/T0000/B0000/VALUE?KEPT", "/bot1234567:VALUE/KEPT",
		"Authorization: Splunk VALUE\r\nKEPT", "authorization: AWS AKIA:VALUE\r\nKEPT", "Authorization: key=VALUE\r\nKEPT", "Cookie: a=b; c=VALUE\r\nKEPT",
		"Authorization: Digest user=\"a\", response=\"VALUE\"\r\nKEPT", `curl -H "Authorization: SSWS VALUE" KEPT`, "KEPT Bearer 00D5g!AQ%2BVALUE",
		"CREATE USER KEPT IDENTIFIED BY VALUE", "CREATE USER KEPT IDENTIFIED WITH sha256_password BY\n  'VALUE'", "SET PASSWORD = PASSWORD('VALUE'); KEPT",
		"SET PASSWORD FOR 'KEPT' = 'VALUE'", "ALTER USER KEPT PASSWORD 'a''VALUE'", "KEPT\nCONFIG SET requirepass VALUE", "ACL SETUSER KEPT on >VALUE",
		"mysql -uKEPT -pVALUE", "curl KEPT -u bob:VALUE", "redis-cli -h KEPT -a VALUE", "docker login KEPT -p VALUE",
		"curl -su bob:VALUE KEPT", "curl.exe -u bob:VALUE KEPT", "curl -d a=login -u bob:VALUE KEPT", "curl KEPT | /usr/bin/mysql -pVALUE",
		"sqlcmd -S KEPT -PVALUE", "sshpass -pVALUE ssh KEPT", `{"user":"KEPT","pass":"VALUE"}`,
		"-----BEGIN PRIVATE KEY-----\nVALUE\n-----END PRIVATE KEY-----\nKEPT",
	}
	secrets = []string{"Zq9Secret77Xw", "ZqcorrectXw", "Zq-a_b.cXw", "Zq!a*b$1Xw"}
)

func inJSON(text string) string {
	quoted, _ := json.Marshal(text) // a string never fails
	return `{"body":` + string(quoted) + `}`
}

func inURL(text string) string {
	return "/go?next=" + strings.ReplaceAll(url.QueryEscape(text), "+", "%20") + "&d=1"
}

var encodings = map[string]func(string) string{
	"nothing":    func(s string) string { return s },
	"Go's JSON":  inJSON,
	"Gson":       func(s string) string { return strings.NewReplacer("=", `\u003d`, "'", `\u0027`).Replace(inJSON(s)) },
	"PHP's JSON": func(s string) string { return strings.ReplaceAll(inJSON(s), "/", `\/`) },
	"a message":  func(s string) string { return "cannot read " + strconv.Quote(s) },
	"JSON twice": func(s string) string { return inJSON(inJSON(s)) },
	"a URL":      inURL,
	".NET's URL": func(s string) string { return percentEscape.ReplaceAllStringFunc(inURL(s), strings.ToLower) },
	"a form":     func(s string) string { return "next=" + url.QueryEscape(s) + "&d=KEPT" },
	"two URLs":   func(s string) string { return inURL(inURL(s)) },
	"URL, JSON":  func(s string) string { return inJSON(inURL(s)) },
	"JSON, URL":  func(s string) string { return inURL(inJSON(s)) },
	"XML":        func(s string) string { return "<a>" + html.EscapeString(s) + "</a>" },
}

var percentEscape = regexp.MustCompile(`%..`)

func TestNoCredentialSurvivesInAnyNameSyntaxOrEncoding(t *testing.T) {
	var texts []string
	for i, secret := range secrets {
		for _, syntax := range syntaxes {
			for _, name := range generatedNames {
				texts = append(texts, strings.NewReplacer("NAME", name, "VALUE", secret).Replace(syntax))
			}
		}
		for _, syntax := range nameless {
			if i < len(secrets)-1 { // tokens have no such punctuation
				texts = append(texts, strings.ReplaceAll(syntax, "VALUE", secret))
			}
		}
	}
	for _, text := range texts {
		for name, encode := range encodings {
			sent := encode(text)
			got := Text(sent)
			if strings.Contains(got, "Zq") || strings.Contains(got, "Xw") || !strings.Contains(got, "KEPT") || json.Valid([]byte(sent)) && !json.Valid([]byte(got)) {
				t.Errorf("%q in %s became %q", text, name, got)
			} else if again := Text(got); again != got {
				t.Errorf("%q changed again, to %q", got, again)
			}
		}
	}
}

func TestAKeySaysWhereACredentialEnds(t *testing.T) {
	for _, c := range [][3]string{
		{"url.query", "password=ab,c;d=e&x=1", "password=REDACTED&x=1"},
		{"url.full", "/a?password=@b", "/a?password=REDACTED"},
		{"process.command_args", "--password=@a b&c=d;e", "--password=REDACTED"},
		{"rpc.grpc.request.metadata.auth_token_bin", "a", Blank},
		{"http.request.header.Cookie.sid", "a", Blank},
		{"http.request.header.x-honeycomb-team", "a", Blank},
		{"db.statement", "create user a with password 'b'", "create user a with password 'REDACTED'"},
	} {
		if got := Value(c[0], c[1]); got != c[2] {
			t.Errorf("%s: %q became %q", c[0], c[1], got)
		}
	}
	for _, command := range []string{"/usr/bin/mysql -uroot -pZq", "curl -s -u bob:Zq https://a.test", "app -token Zq -p 80", "redis-cli -a Zq -p 6379"} {
		var list List
		var found []string
		for argument := range strings.FieldsSeq(command) {
			for _, p := range list.Find(nil, Argument, argument, 9) {
				found = append(found, argument[p.From:p.To])
			}
		}
		if strings.Join(found, " ") != "Zq" {
			t.Errorf("the credentials of %q are %q", command, found)
		}
	}
}

func TestANameLosesOnlyWhatIsSurelyACredential(t *testing.T) {
	for _, name := range []string{
		"POST /v1/invites/{token=*}/accept", "GET /v1/{secret=projects/*/secrets/*}:access", "token:refresh_expiring_sessions", "password:expire_stale_accounts",
		"token:refresh_v2", "token:RefreshV20", "JwtBearer OnTokenValidated", "Bearer OnChallenge", "GET /reset/<token>/confirm", "GET /a?token=:token", "GET /a?token={token}",
		"cache token=hit", "login auth=oauth2", "Refresh-Token: rotate", "vault --token renew", "Authorization: Check Policy", "auth::token::refresh2go", "secret=shard_12",
	} {
		if got := Name.Redact(name); got != name || Value("http.route", name) != name || Value("messaging.destination.name", name) != name {
			t.Errorf("%q became %q", name, got)
		}
	}
	for _, name := range []string{
		"GET /a?token=Zq", "GET https://a:Zq@b/", "GET /a/eyJZq.eyJZq.Zq", "GET /a;jsessionid=Zq", "ALTER USER a PASSWORD 'Zq'", "app --password Zq9Secret77", "GET /a?b=%2F%3Fsig%3DZq",
	} {
		if got := Name.Redact(name); strings.Contains(got, "Zq") {
			t.Errorf("%q became %q", name, got)
		}
	}
}

func TestHarmlessTextsStay(t *testing.T) {
	for _, text := range []string{
		"token:refresh_v2", `{"task":"token:refresh_expiring_sessions"}`, "/v1/invites/{token=*}/accept", "/shop?code=SUMMER24", "rpc error: code = Unauthenticated",
		`{"error":"invalid token: signature is bad"}`, "    token = get_token(user)", `INSERT INTO "t" ("token", "userName1") VALUES ($1, $2)`, "a.token=b.token",
		`SELECT 1 FROM a JOIN b ON "a"."token" = "b"."token"`, `["authorization", "content-type"]`, `["Authorization", "Content-Type", "Accept"]`, "ssh -p 22 db", "mysql -P3306 -p shop",
		`{"prompt":"Password:","user":"bob"}`, "the user is identified by name", `SELECT "token", "createdAt" FROM t`, `{"type":"password","userName":"bob"}`,
		"cannot get a token:\n  timed out", "password:\nuser: a", "INSERT INTO t (token, a) VALUES (?, 'b'); INSERT INTO u (c) VALUES ('d')", "--- PASS: TestLogin22",
	} {
		if got := Text(text); got != text {
			t.Errorf("%q became %q", text, got)
		}
	}
}

func TestAStrayQuoteOrWordHidesNoCredential(t *testing.T) {
	for _, text := range []string{
		`it's {'password': ['Zq']}`, `cut short","cookie":["Zq"]`, `got "{"cookie":["a=b", "c=Zq"]}"`, "can't get /a?token='Zq'", "can't open Server=db;Password=a'Zq",
		"update failed: Server=db;Pwd=@Zq", `C:\token=Zq`, `postgres://app:a\nZq@db`, "app:a%20Zq@tcp(db)/shop", "/a?password=null,Zq", `a\nBearer Zq9Secret77`, "<password\n a='b'>Zq</password>",
	} {
		if got := Text(text); strings.Contains(got, "Zq") {
			t.Errorf("%q became %q", text, got)
		}
	}
}
