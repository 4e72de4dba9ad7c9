package signin

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// cookies keeps values in a browser, which can read them but not change them or make them last longer.
type cookies struct {
	key  string
	site *url.URL
}

type cookieContent struct {
	Value any
	Until time.Time
}

func (c cookies) signature(name, content string) string {
	mac := hmac.New(sha256.New, []byte(c.key))
	mac.Write([]byte(name + "=" + content))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// set deletes the cookie if life is negative.
func (c cookies) set(w http.ResponseWriter, name string, value any, life time.Duration) {
	text, _ := json.Marshal(cookieContent{value, time.Now().Add(life)}) // plain fields
	content := base64.RawURLEncoding.EncodeToString(text)
	http.SetCookie(w, &http.Cookie{
		Name: name, Value: content + "." + c.signature(name, content), Path: cmp.Or(c.site.Path, "/"), MaxAge: int(life.Seconds()),
		HttpOnly: true, Secure: c.site.Scheme == "https", SameSite: http.SameSiteLaxMode,
	})
}

// get reports whether the request has a valid cookie of that name. The id is the same for all its copies, and cannot serve as one.
func (c cookies) get(r *http.Request, name string, value any) (id string, ok bool) {
	cookie, err := r.Cookie(name)
	if err != nil {
		return "", false
	}
	content, signature, _ := strings.Cut(cookie.Value, ".")
	if !hmac.Equal([]byte(signature), []byte(c.signature(name, content))) {
		return "", false
	}
	text, err := base64.RawURLEncoding.DecodeString(content)
	read := cookieContent{Value: value}
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(signature))), err == nil && json.Unmarshal(text, &read) == nil && time.Now().Before(read.Until)
}
