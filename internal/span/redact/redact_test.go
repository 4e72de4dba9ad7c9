package redact

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestKeysOfCredentials(t *testing.T) {
	for want, keys := range map[bool][]string{
		true: {
			"http.request.header.authorization", "http.request.header.proxy_authorization", "Authorization", "http.request.header.cookie",
			"http.response.header.set-cookie", "http.request.header.x-api-key", "http.request.header.x_amz_security_token",
			"rpc.grpc.request.metadata.authorization", "rpc.request.header.x-auth-token", "db.password", "dbPassword", "client_secret",
			"process.environment_variable.AWS_SECRET_ACCESS_KEY", "access_token", "api.key", "tls.private_key", "token",
			"http.request.header.x-access-key", "http.request.header.x-auth-key", "rpc.grpc.request.metadata.token-bin", "db.pwd", "DB_PASS", "user[password]",
			"http.request.header.cookie.sid",
		},
		false: {
			"", "_", "key", "gen_ai.usage.input_tokens", "gen_ai.token.type", "next_page_token", "authorization.result", "cookie.consent",
			"messaging.kafka.message.key", "aws.s3.key", "session.id", "aws.secretsmanager.secret.arn", "code.signature", "PWD", "db.user", "clé",
			"llm.time_to_first_token", "render.pass", "-bin",
		},
	} {
		for _, key := range keys {
			if Key(key) != want {
				t.Errorf("Key(%q) is %v", key, !want)
			}
		}
	}
}

// texts has each credential between « and ». All of them are made up.
var texts = []string{
	"https://«bob»:«s3»@pay.test/x?token=«abc»&page=2#top",
	"postgres://«app»:«p@ss:w»@db:5432/x?sslmode=require&password=«a,b;c)»",
	"postgres://«app»:«a/b#c»@db/x",
	"redis://:«s3»@cache:6379/0",
	"mongodb://«u»:«p»@a:1,b:2/db",
	"https://«ghp_abc»@git.test/r.git",
	`Get "http://«u»:«p»@h/a": refused, then amqp://«v»:«q»@mq too`,
	"/o?X-Amz-Credential=«AK%2F1»&X-Amz-Date=1&X-Amz-Signature=«f0»&X-Amz-Security-Token=«t»",
	"/b?sv=1&sig=«a%3D»&AWSAccessKeyId=«AK»&Signature=«s»&X-Goog-Signature=«g»",
	"api_key=«k»&q=a", "/cb#access_token=«t»&state=1", "/a;jsessionid=«1F»", "GET /login?user=a&pass=«p»",
	"Server=db;User Id=sa; Password=«a b&c»;Pooling=true", "Driver=x;PWD={«a;b»};UID=u", "Server=x;Pwd=«@dmin1»",
	"jdbc:sqlserver://db:1433;user=a@b;password=«p»;encrypt=true",
	"AccountName=a;AccountKey=«a/b+c==»;EndpointSuffix=x",
	"host=db password=«p» dbname=x", `host=db password='«a \' b»' dbname=x`,
	"app:«p@ss»@tcp(db:3306)/x", "mysql://«app»:«p»@tcp(db)/x", "jdbc:oracle:thin:scott/«tiger»@db:1521/x",
	"UPDATE users SET password = '«p»' WHERE id = 7",
	`{"user":"a","password": "«p\"q»","Authorization":["«Basic x»"],"n":1}`, `{\"client_secret\":\"«s»\",\"a\":1}`, `{'api_key': '«k»'}`, `{"token":"«cut sho»`,
	"GET / HTTP/1.1\r\nAuthorization: «Basic dTpw»\r\nCookie: «a=b; c=d»\r\nX-Api-Key: «k»\r\nAccept: */*",
	"map[Authorization:[«Bearer x»] Accept:[a]]",
	"rejected Bearer «abc.123-x==» today", "Bearer «SECRET-A».",
	"bad «eyJhbGciOiJub25lIn0.eyJhIjoxfQ.c2ln» given",
	"app --password «p» --token=«t» --api-key '«a b»' --port 1", "--password «p»",
	"{authorization=«Basic x», a=b}", "{Authorization=[«Token x»], Accept=[a]}", "{cookie=«a=b; sid=c»}", "Authorization: «token abc»", "Authorization: «9944b09199c6»",
	`[('Authorization', '«Basic dXNlcjpwYXNz»')]`, `{"name":"Authorization","value":"«Basic dXNlcjpwdw==»"}`, "got Basic «dXNlcjpwdw==»", `{"cookie":["«a=b»", "«sid=c»"],"n":["1"]}`,
	"/login?user[password]=«p»&user%5Bpassword%5D=«p»&a=b", "/r?next=%2F%3Ftoken%3D«t»%26a%3Db&c=d", "/maps?key=«AIzaSyA-made-up»&q=a", "/?access_key=«k»",
	`{"password"=>"«p»", :token => "«t»"}`, `{"pwd":"«p»"}`, "user: a\npassword: «hunter22»\n", "{User:bob Password:«hunter22»}", "<a><wsse:Password Type=\"t\">«p»</wsse:Password><b>c</b></a>",
	"Password=«a,b c»;Server=db", "app:«p»@/db", "redis://«p»@cache:6379", "nats://«t»@mq:4222", "DB_PASS=«p» MYSQL_PWD=«q» run",
	"CREATE USER a IDENTIFIED BY '«p»'", "ALTER USER a WITH PASSWORD '«p»'", "-----BEGIN RSA PRIVATE KEY-----«\nMIIE\nAB==\n»-----END RSA PRIVATE KEY-----\n",

	"", "GET /orders/{id}", "https://pay.test:443/a@b?mail=a@b.test&key=7&page_token=9", "ssh://git@git.test/r", "http://[::1]:80/@a",
	"abfss://box@account.test/x", "http://{host}:{port}/@me", "/cb?token={token}&password=&sig=***",
	"SELECT * FROM s WHERE token = ? AND password=$1 AND secret=:s OR api_key=%s OR token=@p1 OR token=%(t)s", "a.token = b.token",
	"invalid token: expired", "authorization: denied for bob", "Bearer token missing", `Bearer realm="x"`, "torchbearer ABC-123", "eyJhIjoxfQ",
	"app --no-password db --password-file /p --password --verbose", `{"token": null, "tokens": "7"}`, "at a.B.c(B.java:12)",
	"auth-token:8080", "http://auth-token:8080/x", "reg.test/api-token:v1.2.3-rc1", "/v1/api-key:rotate", "arn:aws:secretsmanager:eu-1:1:secret:prod-db1",
	"POST /reset-password: 500", `Post "https://a.test/access-token": dial tcp`, "refresh-token: expired", "get token: oauth2client: status=401", "token: status=401",
	"/?withCredentials=true", "UPDATE t SET token=NULL", `{"token":"?"}`, "if token==nil", "Basic information", "Basic auth failed", "<token><id>7</id></token>",
}

func blankedAsMarked(text string) string {
	var want strings.Builder
	for part := range strings.SplitSeq(text, "«") {
		if _, rest, ok := strings.Cut(part, "»"); ok {
			part = Blank + rest
		}
		want.WriteString(part)
	}
	return want.String()
}

func TestCredentialsWithinTexts(t *testing.T) {
	for _, text := range texts {
		want := blankedAsMarked(text)
		sent := strings.NewReplacer("«", "", "»", "").Replace(text)
		for _, before := range []string{"", strings.Repeat("long ", 20)} { // long texts take another path
			if got := Text(before + sent); got != before+want {
				t.Errorf("%q\n became %q\n    not %q", sent, got, want)
			}
		}
		if again := Text(want); again != want {
			t.Errorf("%q changed again, to %q", want, again)
		}
	}
}

func TestABooleanAsTextIsNoCredential(t *testing.T) {
	for text, want := range map[string]string{"true": "true", "False": "False", "": "", "1234": Blank} {
		if got := Value("http.response.header.access-control-allow-credentials", text); got != want {
			t.Errorf("%q became %q", text, got)
		}
	}
}

func TestAnOrdinaryTextAllocatesNothing(t *testing.T) {
	text := `GET https://pay.test:443/a?b=c {"d": "e@f"} SELECT * FROM g WHERE h = 7 --comment`
	if n := testing.AllocsPerRun(10, func() { Text(text) }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func FuzzText(f *testing.F) {
	for _, text := range texts {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if got := Text(text); got != text && !strings.Contains(got, Blank) || len(got) > 5*len(text) {
			t.Errorf("%q became %q", text, got)
		}
	})
}

func BenchmarkPayload(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	words := strings.Fields("order cart region version location id name total status customer weight parcel route invoice")
	var text strings.Builder
	for text.Len() < 1<<16 {
		fmt.Fprintf(&text, `{"%s":"%s %s","%s":%d},`, words[r.IntN(14)], words[r.IntN(14)], words[r.IntN(14)], words[r.IntN(14)], r.IntN(1000))
	}
	b.SetBytes(int64(text.Len()))
	for b.Loop() {
		Text(text.String())
	}
}

// BenchmarkRepeats has a megabyte of each mark that starts a search. None may cost much more than the others.
func BenchmarkRepeats(b *testing.B) {
	for _, mark := range []string{"=", ":", "a://", "a://b:c", "token=", "token=$", "token:", "token: ", "cookie:a", ";pwd={", "@tcp(", "jdbc:oracle:", "Bearer ", "eyJ", " --", " --token", `token="`,
		"token%3D", "</token>", "Basic ", "PRIVATE KEY-----", "PASSWORD ", "@/", "cookie=", `token:["",`, "token=a ", "<token ", "\\", "%25", `("token",`, "services/T", "token={a=", "<token><a>", "token:\n", `token">`, "curl ", "token:\n\n\n",
		`"value":"`, `"token" a=b `, "token</key>", "token</key><string>", "{a=token,", "@ where ", "@ UPDATE "} {
		text := strings.Repeat(mark, 1<<20/len(mark))
		b.Run(mark, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				Text(text)
			}
		})
	}
}

func TestAPasswordInARedisCommand(t *testing.T) {
	for sent, want := range map[string]string{
		"AUTH s3":                          "AUTH REDACTED",
		"auth bob two words":               "auth REDACTED",
		` AUTH "s3"`:                       " AUTH REDACTED",
		"HELLO 3 AUTH bob s3":              "HELLO 3 AUTH REDACTED",
		"hello 3 setname a auth bob s3":    "hello 3 setname a auth REDACTED",
		"SELECT 1\r\nAUTH s3\r\nGET a":     "SELECT 1\r\nAUTH REDACTED\r\nGET a",
		"auth s3\nset a https://b/?sig=s4": "auth REDACTED\nset a https://b/?sig=REDACTED",

		"": "", "AUTH": "", "AUTH ?": "", "AUTH ? ?": "", "AUTH [1 other arguments]": "", "AUTH REDACTED": "", "HELLO 3": "",
		"GET auth": "", "SET auth on": "", "AUTHOR a": "", "SELECT auth FROM a": "", "SELECT 1 FROM\nauth a": "", "SELECT a,\nauth b\nFROM c": "",
	} {
		for _, key := range []string{"db.statement", "db.query.text"} {
			if got := Value(key, sent); got != cmp.Or(want, sent) {
				t.Errorf("%s: %q became %q", key, sent, got)
			}
		}
	}
	if got := Value("exception.message", "AUTH failed"); got != "AUTH failed" {
		t.Errorf("a message became %q", got)
	}
}
