// The URL holds everything that decides what a page shows.
import { useEffect, useState } from "preact/hooks";

export type Page = "" | "service" | "trees" | "attributes" | "traces" | "trace" | "profile";

/** Parameters. One that is undefined or empty is left out. */
export type Params = Record<string, string | number | undefined>;

/** What follows the operator from page to page. */
const carried = ["last", "from", "to", "region", "service", "operation", "kind", "since", "vs"];

export const page = () => location.pathname.split("/").pop() as Page;

export const param = (name: string) => new URLSearchParams(location.search).get(name) ?? "";

export function encode(params: Params): string {
  const given = Object.entries(params).filter(([, value]) => value !== undefined && value !== "");
  const text = new URLSearchParams(given.map(([name, value]) => [name, String(value)])).toString();
  return text && `?${text}`;
}

/** A link to a page, about the same range and service unless changes says otherwise. */
export function link(to: Page, changes: Params = {}): string {
  return `./${to}${encode({ ...Object.fromEntries(carried.map((name) => [name, param(name)])), ...changes })}`;
}

/** A link to this page with some parameters changed. */
export function here(changes: Params): string {
  return `./${page()}${encode({ ...Object.fromEntries(new URLSearchParams(location.search)), ...changes })}`;
}

/** The parameters that forget the service, and choose another if it is named. */
export const about = (service: string, operation = ""): Params => ({ service, operation, since: "", kind: "" });

/** The parameters of a fixed range, in Unix seconds. */
export const between = (from: number, to: number): Params => ({ last: "", from: Math.floor(from), to: Math.ceil(to) });

export function go(href: string, replace = false) {
  const left = page() + param("service") + param("id");
  history[replace ? "replaceState" : "pushState"](null, "", href);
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
  const [, setHref] = useState(location.href);
  useEffect(() => {
    const changed = () => setHref(location.href);
    addEventListener("popstate", changed);
    addEventListener("click", follow);
    return () => {
      removeEventListener("popstate", changed);
      removeEventListener("click", follow);
    };
  }, []);
}
