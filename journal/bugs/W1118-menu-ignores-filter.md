# W1118: menus pass over most conditions of their `q`

**Status:** open. No fix has been tried.

**Found by** a model-run tester who built inputs from public reports, on 0ab53f81.

**How bad.** Nuisance. grafana.md lists `q` for tags and values, and does not say that only part of it applies.

**Input.** Three services have one tenant each. The menu of `span.tenant` is asked with `resource.service.name =~ "cart|pay"`, as for two chosen services, and with a namespace.

**Expected.** Two tenants, and one.

**Got.** All three, both times. By reading, the 200 traces are also drawn before any such filter, so a quiet service's values can be missing from its own menu.

**Cause.** `server.sample` in `tempo/tags.go` throws away the conditions that `archive.FiltersOf` has left over.

**The kind.** A filter is applied as far as is easy, and the rest is dropped without a word.

**Tests.** `public/menu_ignores_filter` is expected to fail.
