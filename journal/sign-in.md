# Sign-in and roles

## The problem

Fifty operators shared one token. Its holder could recall any raw trace from any region, and no log said who had.

## Where the role is checked

| Option | Why it lost or won |
|---|---|
| A list of forbidden routes | Eighteen forms of request in five APIs give real spans or their ids, and five of those mix them with other data. Tempo's routes were being added at the same time. A list would miss the next one |
| **In the archive, from the request's context** | Every real span is read through five of its methods. A context without a user is refused, so a route that loses its context fails closed. The same call writes the log line |

Routes that mix real and regenerated data handle the refusal, and leave the real part out. One that forgets to do so answers 403.

A test calls every exported method of the archive by reflection, with a user who is refused. So a sixth method cannot forget the check.

## Who gets a role

b28d206d matched the ID token's `email` and `groups` as they came, and its manual began with `viewers: ["*"]`. Read against what providers document, and tried with a stand-in, that failed in three ways.

| What happened | Tried or considered | Chosen |
|---|---|---|
| With Google, `*` made every Google account a viewer | A better example leaves the trap in place. A list of public issuers misses Auth0, GitLab or a Dex in front of GitHub, and nothing in discovery says who may register | `*` is refused beside `oidc`, and `domain:` takes its place. A proxy may still use it, as admitting people is the proxy's job |
| Entra ID sends an `email` that anyone's administrator can set, and no `email_verified`. Only an explicit false was refused, so such an account became an investigator | Refusing every token without proof would lock out all of Entra's users, though their groups are sound. `user_claim` could also name `preferred_username`, which users often choose themselves | An address without proof matches nothing, and the user is known by id and groups. `user_claim` is gone, and `id:` entries replace it |
| An investigator silently became a viewer: Okta leaves groups to UserInfo, Keycloak writes `/sre`, and Entra sends ids, or nothing past 200 groups | Failing the sign-in when UserInfo fails would shut out users who need no group. Following Entra's pointer to the groups needs Microsoft Graph and further rights | UserInfo completes the token, and `/NAME` matches. The rest cannot be known, so each refusal says what the provider sent |

`email_verified` was at first taken as enough. But Google also says so of a private account that was opened with a work address, for as long as the account lasts. So there the claim `hd` must be present too.
Addresses are compared without case, and Go's `EqualFold` takes the Kelvin sign for a K, so the lengths must agree as well.

## Sessions

| Option | Why it lost or won |
|---|---|
| The ID token as the cookie | It passes 4 kB for a user in many groups, and some providers let it last five minutes, which would end a live page |
| Sessions in etcd | They could be ended one by one. But signing in would need a quorum, and operators are most needed when the center is unwell |
| **A signed cookie** | No state, and valid on every node. Its key is made from the client's secret, which the nodes share already. It holds the groups and not the role, so a changed list applies to open sessions |

The cost is that removing a user at the provider takes up to eight hours. Only the last option was built.

## Knowing the proxy

A list of addresses is the usual way. Behind a load balancer, or in Kubernetes, many clients share the proxy's source address, and pods change theirs. So the proxy has a token.

## What the merge missed

Viewers' and proxies' tokens were followed apart from the others, and so lacked the fixes of [E7+](bugs/E7+-replaced-machine-takes-old-token.md). After each rejoin they went back to those of the process's start until the file was next read, and a replaced machine took retired ones.
All four kinds now take one path (`TestARemovedTokenOfAViewerOrAProxyNeverReturns`).

`init` gave a new center node the absolute paths of another node's secrets on the machine that ran it (`TestANewCenterNodeGetsItsGroupsSignIn`).
