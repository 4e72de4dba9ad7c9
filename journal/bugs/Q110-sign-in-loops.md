# Q110: a mistake in the settings of sign-in ends in a loop, or in a bare code

**Status:** fixed, before any release had sign-in.

**Found by** an independent test on real processes with a stand-in provider, run by a model.

**How it showed.** With the redirect address given as `url`, or a `url` whose path no proxy removes, the browser was redirected without end. A wrong secret, or two in one file, gave only `oauth2: "invalid_client"`.

**Cause.** The center sent an unknown user to `url` followed by `/auth/sign-in`. With that prefix, the request was for just another page that needs a user.

**Fix.** A request whose path merely ends in `/auth/sign-in` gets 404, with the setting to correct. The provider's `invalid_client` names the two settings that cause it.

**Tests.** `TestAWrongURLEndsInAMessageAndNotInALoop` and `TestAWrongSecretIsNamedAsTheCause` in `internal/center/signin` failed before.
