# Y1120: someone in many of the listed groups is sent round between the center and the provider for ever

**Status:** open. No fix has been tried.

**Found by** a model-run tester who built inputs from public reports, on 0ab53f81.

**How bad.** That user cannot sign in, and sees no reason. It takes a long list of groups, and a user who is in most of them.

**Input.** 60 teams are viewers, each by a directory name of 53 characters. An administrator is in all of them. The script stands in for the provider and the browser.

**Expected.** The page, or an error that says why not.

**Got.** A session cookie of 4,996 bytes. Browsers drop one over 4,096, so each round starts a new sign-in. Groups that are not listed do no harm.

**Cause.** `provider.person` in `center/signin/claims.go` keeps every group that gives a role, and `cookies.set` does not check the size.

**The kind.** What is put in a cookie grows with the settings or the request.

**Tests.** `public/session_cookie_too_large` is expected to fail.
