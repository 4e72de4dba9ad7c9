// The URL holds everything that decides what a page shows.
import { useEffect, useState } from "preact/hooks";
import { rememberScroll, restoreScroll, stopRestoring } from "./scroll";

export type Page =
  "" | "service" | "trees" | "attributes" | "values" | "traces" | "search" | "trace" | "profile" | "costs";

/** Parameters. One that is undefined or empty is left out, and a list is repeated. */
export type Params = Record<string, string | string[] | number | undefined>;

/** What follows the operator from page to page. */
const carried = ["last", "from", "to", "region", "service", "operation", "role", "where", "since", "around", "vs"];

export const page = () => location.pathname.split("/").pop() as Page;

export const param = (name: string) => new URLSearchParams(location.search).get(name) ?? "";

export const params = (name: string) => new URLSearchParams(location.search).getAll(name);

export function encode(all: Params): string {
  const given = Object.entries(all).flatMap(([name, value]) => [value ?? ""].flat().map((v) => [name, String(v)]));
  const text = new URLSearchParams(given.filter(([, value]) => value !== "")).toString();
  return text && `?${text}`;
}

const keeping = (to: Page, names: string[], changes: Params) =>
  `./${to}${encode({ ...Object.fromEntries(names.map((name) => [name, params(name)])), ...changes })}`;

/** A link to a page, about the same range and service unless changes says otherwise. */
export const link = (to: Page, changes: Params = {}) => keeping(to, carried, changes);

/** A link to this page with some parameters changed. */
export const here = (changes: Params) => keeping(page(), [...new URLSearchParams(location.search).keys()], changes);

/** The filters that hold from one service to the next, and on calls. */
export const spansServices = (where: string) => /^(service\.namespace|deployment\.environment(\.name)?)=/.test(where);

/** The parameters that forget the service, and choose another if it is named. */
export const about = (service: string, operation = ""): Params => ({
  service,
  operation,
  since: "",
  around: "",
  role: "",
  where: params("where").filter(spansServices),
});

/** The parameters of a fixed range, in Unix seconds. */
export const between = (from: number, to: number): Params => ({ last: "", from: Math.floor(from), to: Math.ceil(to) });

/** Names a step in the history. No two have one name, even with the same URL, or if one replaced the other after Back. */
export const visit = () => Number(history.state);

let newestVisit = visit();

let returned = false;

/** Whether the browser's Back or Forward led to this page. */
export const cameBack = () => returned;

export function go(href: string, replace = false) {
  const left = page() + param("service") + param("id");
  stopRestoring();
  rememberScroll(visit());
  if (replace) history.replaceState(visit(), "", href);
  else history.pushState((newestVisit = Math.max(newestVisit + 1, Date.now())), "", href);
  if (left !== page() + param("service") + param("id")) scrollTo(0, 0);
  dispatchEvent(new PopStateEvent("popstate"));
}

function follow(e: MouseEvent) {
  const href = (e.target as Element).closest("a")?.getAttribute("href");
  if (href?.startsWith("./") && !(e.button || e.metaKey || e.ctrlKey || e.shiftKey || e.altKey)) {
    e.preventDefault();
    go(href);
  }
}

/** Follows links in place, and renders again when the URL changes. */
export function useNavigation() {
  const [, setHref] = useState("");
  useEffect(() => {
    const changed = (e: Event) => {
      if ((returned = e.isTrusted)) restoreScroll(visit());
      setHref(`${location.href} ${visit()}`);
    };
    const listening = new AbortController();
    const { signal } = listening;
    history.scrollRestoration = "manual";
    addEventListener("popstate", changed, { signal });
    addEventListener("click", follow, { signal });
    addEventListener("scroll", () => rememberScroll(visit()), { signal });
    return () => listening.abort();
  }, []);
}

/** The parameters that select an attribute's value. An empty value alone would select any. */
export const valueFilter = (key: string, value: string): Params => ({ key, value, empty: value ? "" : 1 });
