package bucket

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/codec"
)

var testKeys = StaticKeys("id", "secret", "", "us-east-1")

// serve returns a bucket whose server is a handler on loopback.
func serve(t *testing.T, keys Keys, handler http.HandlerFunc) Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	b, err := Open(server.URL+"/history/center", keys)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestKeysThatAreLimitedToAPrefixSuffice(t *testing.T) {
	b := serve(t, testKeys, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Query().Get("prefix"), "center/") {
			fmt.Fprint(w, "<ListBucketResult/>")
			return
		}
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprint(w, "<Error><Code>AccessDenied</Code><Message>Access Denied.</Message></Error>")
	})
	if err := b.Create(t.Context()); err != nil {
		t.Error(err)
	}
	if err := b.Put(t.Context(), "x", nil); err == nil || err.Error() != "put x in the bucket: Access Denied." {
		t.Errorf("a refusal reads %q", err)
	}
}

// Y1241: only an object that is known to be damaged is uploaded again.
func TestAnObjectThatWasCutToNothingIsCorrupt(t *testing.T) {
	b := serve(t, testKeys, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
		fmt.Fprint(w, "<Error><Code>InvalidRange</Code></Error>")
	})
	if _, err := b.ReadAt(t.Context(), "x", 0, 100); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("reading it gives %v", err)
	}
}

// Signing a URL shows where a request would go, and sends none.
func TestRequestsGoToTheHostAndRegionOfTheURL(t *testing.T) {
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com"} {
		b, err := Open("https://"+host+"/history", testKeys)
		if err != nil {
			t.Fatal(err)
		}
		u, err := b.(*s3).client.PresignedGetObject(t.Context(), "history", "x", time.Minute, nil)
		if err != nil || u.Host != "history."+host || !strings.Contains(u.Query().Get("X-Amz-Credential"), "/eu-west-1/") {
			t.Errorf("for %s, a request goes to %s: %v", host, u, err)
		}
	}
}

// onlyEnvironment leaves no variable that could name a source of keys, but for some names and values.
func onlyEnvironment(t *testing.T, pairs ...string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_REGION", "us-east-1")
	for i := 0; i < len(pairs); i += 2 {
		t.Setenv(pairs[i], pairs[i+1])
	}
}

func TestNoSourceOfKeysIsAskedUnlessItIsNamed(t *testing.T) {
	onlyEnvironment(t, "AWS_ACCESS_KEY_ID", "only half")
	if _, err := KeysFromEnvironment(); err == nil {
		t.Error("there is a source")
	}
}

func TestShortLivedKeysAreRenewed(t *testing.T) {
	var issue atomic.Int64
	token, file := filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "credentials")
	renew := func() {
		n := issue.Add(1)
		if err := errors.Join(os.WriteFile(token, fmt.Append(nil, "token", n), 0o600),
			os.WriteFile(file, fmt.Appendf(nil, "[default]\naws_access_key_id=key%d\naws_secret_access_key=s\n", n), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, expired := issue.Load(), time.Now().Add(-time.Minute).UTC().Format(time.RFC3339)
		switch fmt.Sprint("token", n) {
		case r.Header.Get("Authorization"):
			fmt.Fprintf(w, `{"AccessKeyId": "key%d", "SecretAccessKey": "s", "Token": "t", "Expiration": %q}`, n, expired)
		case r.FormValue("WebIdentityToken"):
			fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>`+
				`<AccessKeyId>key%d</AccessKeyId><SecretAccessKey>s</SecretAccessKey><Expiration>%s</Expiration>`+
				`</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, n, expired)
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer issuer.Close()
	for name, environment := range map[string][]string{
		"a file":         {"AWS_SHARED_CREDENTIALS_FILE", file},
		"a web identity": {"AWS_WEB_IDENTITY_TOKEN_FILE", token, "AWS_ROLE_ARN", "role", "AWS_ENDPOINT_URL_STS", issuer.URL},
		"a pod identity": {"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token, "AWS_CONTAINER_CREDENTIALS_FULL_URI", issuer.URL},
	} {
		t.Run(name, func(t *testing.T) {
			onlyEnvironment(t, environment...)
			keys, err := KeysFromEnvironment()
			if err != nil {
				t.Fatal(err)
			}
			b := serve(t, keys, func(w http.ResponseWriter, r *http.Request) {
				if got := regexp.MustCompile(`Credential=\w+`).FindString(r.Header.Get("Authorization")); got != fmt.Sprint("Credential=key", issue.Load()) {
					t.Errorf("after issue %d, a request has %s", issue.Load(), got)
				}
				fmt.Fprint(w, "<ListBucketResult/>")
			})
			for range 3 {
				renew()
				if _, err := b.List(t.Context(), ""); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func TestARequestEndsByItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for bytes, want := range map[int64]time.Duration{0: readLimit, 5e6: readLimit + 5*time.Second} {
			began := time.Now()
			err := request(t.Context(), readLimit, "get", func(ctx context.Context, allow func(int64)) error {
				allow(bytes)
				<-ctx.Done()
				return ctx.Err()
			})
			if !errors.Is(err, errLate) || time.Since(began) != want {
				t.Errorf("a request for %d bytes ends after %v: %v", bytes, time.Since(began), err)
			}
		}
	})
}
