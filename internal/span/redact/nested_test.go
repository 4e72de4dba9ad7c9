package redact

import (
	"strings"
	"testing"
)

func TestOnlyARowOfValuesIsReadByItsColumns(t *testing.T) {
	for _, text := range []string{
		"SELECT * FROM a JOIN b USING (token) WHERE (b.state = 'open' AND b.kind = 'web')",
		`SELECT * FROM "a" INNER JOIN "b" ON ("a"."t_id" = "b"."token") WHERE ("b"."state" = 'open')`,
		"INSERT INTO d (os, token) VALUES ('ios', '«a»') ON CONFLICT (token) DO UPDATE SET at = timezone('utc', now())",
		"INSERT INTO d (token, os) SELECT t, os FROM e WHERE os IN ('ios')",
		"INSERT INTO d (token) VALUES ('«a»')\nINSERT INTO e (os) VALUES ('ios')",
		"INSERT INTO d (os, token) OUTPUT INSERTED.[id] VALUES ('ios', '«a»'), ('web', '«b»')",
		"INSERT INTO d (os, token) VALUES ROW('ios', '«a»'), ROW('web', '«b»')",
		"INSERT INTO d (action, token) VALUES ('insert', '«a»')",
		"INSERT INTO d (os, token) (SELECT 'ios', '«a»')",
	} {
		checkMarked(t, text)
	}
}

func TestAStackTraceIsNoBlockOfYAML(t *testing.T) {
	for _, text := range []string{
		"InvalidToken: \n    at verify (/app/auth.js:10:5)\n    at next (/app/r.js:1:1)",
		"Missing field 'token':\n  at a.b (c.js:1)",
		"NoCredentials:\n  File \"a.py\", line 1",
		"failed to read \"secret\":\n    main.load\n        /app/main.go:12",
		"db:\n  \"password\":\n    «a»\n  user: b",
		"password: |\n  «at noon»",
	} {
		checkMarked(t, text)
	}
}

func TestANameInAURLOrOfALabelHasNoCredential(t *testing.T) {
	for _, text := range []string{
		"curl https://a.test/login -o a && mkdir -p out", "curl https://a.test/mysql -o a; tar -pxf a",
		"curl https://a.test/login -u bob:«a»", "curl https://a.test/b | /usr/bin/mysql -p«a»", "curl https://a.test/b|/usr/bin/mysql -p«a»",
		`<label for="password">Your password</label>`, `<a href="/reset/password">Reset it</a>`, `<entry key="db/password">«a»</entry>`,
	} {
		checkMarked(t, text)
	}
}

func TestALaterCommandKeepsItsArguments(t *testing.T) {
	for _, text := range []string{
		"curl -s x | sort -u a:b", "curl x; sort -u a:b", "curl -u bob:«a» x && docker run -u 1:1 y", "docker login -p «a» || mkdir -p out",
		`sh -c "curl x|/usr/bin/sort -u a:b"`, "redis-cli save\nls -a dir", "mysqldump a | tar -pxf b", "curl x && git checkout -b topic",
		`mysql -e "a; sort b" -p«a»`, "mysql -e select 1; select 2 -p«a»", "curl -H Accept: a; q=1 -u bob:«a»", "curl x?a=1&sort -u bob:«a»",
		"redis-cli -h $(cat hosts | head -1) -a «a» ping", "mysql -h `cat h | head -1` -p«a»", "mysql -e use x; install plugin b -p«a»", "mysql \\\n git -p«a»",
		"curl x; ls; curl -u bob:«a» y", "curl x | sudo mysql -p«a»", "curl x && docker login -p «a»",
	} {
		checkMarked(t, text)
	}
	var arguments List
	var found []Place
	for _, text := range []string{"mysql", "-e", "use mysql; sort b", "-pa"} {
		found = arguments.Find(nil, Argument, text, 1)
	}
	if found == nil {
		t.Error("a list of arguments kept its password")
	}
}

func TestALongElementLosesItsChildren(t *testing.T) {
	checkMarked(t, "<a><credentials>«"+strings.Repeat("<b>text</b>", 1000)+"»</credentials><c>kept</c></a>")
}

// X50
func TestAValueThatComesBeforeItsNameIsBlanked(t *testing.T) {
	for _, text := range []string{
		`[{"value":"«a\"b»","name":"password"},{"value":"c","name":"user"}]`, `{'Value': '«a»', 'Key': 'X-Api-Key'}`,
		`[{"name":"user","value":"c"},{"name":"password","value":"«a»"}]`, `{"value":"c","type":"password"}`,
		`{ "value" : "«a»", "name" : "password" }`, `{"type":"text","value":"«a»","name":"password"}`,
	} {
		checkMarked(t, text)
	}
}
