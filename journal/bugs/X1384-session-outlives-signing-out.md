# X1384: a session outlives signing out

**Status:** open. No fix has been tried.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** A copy of the cookie still reads real traces after its user has signed out, for up to eight hours. So does the session of someone who was removed at the provider.

**Cause.** A session is only a signed cookie, and `signOut` in `center/signin/oidc.go` just asks the browser to delete it. The center keeps no list of ended sessions.

**Tests.** `TestSigningOutEndsEveryCopyOfASession` in `internal/center/signin` is expected to fail.
