package signin

import (
	"context"
	"net/http"
	"net/url"
)

// AsCenter returns a context in which the center itself may use real traces, for a purpose that the operator has
// configured. Each use is logged as an investigator's is. No request may ever get such a context.
func AsCenter(ctx context.Context, purpose string) context.Context {
	user := User{Name: "the center", Role: Investigator, By: purpose}
	return context.WithValue(ctx, visitKey{}, visit{user, &http.Request{URL: new(url.URL)}})
}
