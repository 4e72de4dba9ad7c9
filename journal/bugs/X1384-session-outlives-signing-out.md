# X1384: a session outlives signing out

**Status:** fixed.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** A copy of the cookie still reads real traces after its user has signed out, for up to eight hours. So does the session of someone who was removed at the provider.

**Cause.** A session is only a signed cookie, and `signOut` in `center/signin/oidc.go` just asks the browser to delete it. The center keeps no list of ended sessions.

**Fix.** Signing out writes a key to the center's etcd, and every node follows those keys. A node serves nobody before it has them. The key is a hash of the cookie's signature, so the sessions of 0ab53f81 can be ended too. If the key cannot be written, the user gets 503 and stays signed in. I chose a watch over a read for each request, which would have made every page need a majority. So another node learns of the end as fast as a watch, and one that is cut off only once it is back. Such a node still told a tester who the user was after 57 s, but gave 503 for real traces.

A center that loses etcd's data forgets the ended sessions. A provider tells no client when it removes a user, so that user's session lasts its stated eight hours, as the manual says.

**Tests.** `TestSigningOutEndsEveryCopyOfASession` and two more in `internal/center/signin/withdrawal_test.go`.
