# X1075: a token that was issued to another application read real traces

**Status:** fixed.

**Found by** a model-run tester of the operator's tools, on 0ab53f81, with a stand-in for the provider.

**How it showed.** A token with `azp: wiki`, and with tracefold among several audiences, got an investigator's real traces. So any application that an investigator signed in to could read them in that person's name.

**Cause.** The library checks only that the client is among the audiences, and leaves `azp` to its caller.

**Fix.** A bearer token must name this client as its holder, in `azp` or in one of the three claims that access tokens use for that. One that names no holder must have no other audience.
A service account's own token names itself as the holder and this client as its only audience. It acts in nobody else's name, so it still works.

**Considered.** To apply the rule to a browser's sign-in too would refuse providers that name several audiences and no holder, for no gain: the center fetches that token itself, with its secret, and checks its nonce.

**What it costs.** A script that used a token of another client of the provider now gets 401, with the reason. No real provider was run; their claims are from their documentation, by memory.

**Tests.** Seven rows of `TestWhoIsAdmittedInWhichRole` failed before. The script is `upkeep/other_apps_token_admitted`.
