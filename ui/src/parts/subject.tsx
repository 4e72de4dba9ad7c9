// What a service's pages share: the title, the tabs, and which two ranges are compared.
import type { ComponentChildren } from "preact";
import type { Series } from "../answers";
import { useApi, type Answer } from "../api";
import { clock, few, period, seconds } from "../format";
import { about, go, here, link, page, param, type Page, type Params } from "../url";
import { length, subject, time, useView, type Range, type View } from "../view";
import { Coverage } from "./coverage";
import { Menu, RangeForm } from "./header";
import { Empty } from "./panel";

export interface Comparison {
  series: Answer<Series>;
  /** The range that tables are about. */
  focus: Range;
  /** The range that they compare it with. */
  base?: Range;
  /** Where the page's range is split in those two, if it is. */
  since?: number;
  /** The regions that changed, with commas, if those are few of the page's. Tables are about them alone. */
  region?: string;
}

/** The parameters of a route for one of a comparison's ranges. */
export const within = ({ region }: Comparison, range: Range): Params => ({
  ...subject(range),
  ...(region && { region }),
});

export const compared = (c: Comparison): Params => ({
  ...within(c, c.focus),
  base_from: c.base?.from,
  base_to: c.base?.to,
});

/** The parameters that keep a comparison as it is, on a page that would find another. */
export const pinned = ({ since, region }: Comparison): Params => ({ since, ...(region && { region }) });

function compare(view: View, series: Answer<Series>): Comparison {
  const whole = { series, focus: { from: view.from, to: view.to } };
  const vs = param("vs");
  const back = vs === "previous" ? view.to - view.from : length(vs);
  if (back) return { ...whole, base: { from: Math.max(view.from - back, 0), to: view.to - back } };
  const [from = NaN, to = NaN] = vs.split("-").map(time);
  if (from < to) return { ...whole, base: { from, to } };
  const onset = series.data?.onset;
  const chosen = Math.floor(time(param("since")) / view.window) * view.window;
  const inside = (t: number) => view.from < t && t < view.to;
  const found = onset ? seconds(onset.start) : NaN;
  const since = inside(chosen) ? chosen : found;
  if (vs === "none" || !inside(since)) return whole;
  const end = since === found && onset?.end ? seconds(onset.end) : view.to;
  // Healthy regions would only dilute the answers.
  const affected = since === found ? onset!.regions : [];
  const region = affected.length <= (series.data?.regions.length ?? 0) / 2 ? affected.join() : "";
  return { series, since, region, focus: { from: since, to: end }, base: { from: view.from, to: since } };
}

const tabs: [Page, string][] = [
  ["service", "Summary"],
  ["attributes", "Attributes"],
  ["trees", "Call trees"],
  ["profile", "Profile"],
  ["traces", "Traces"],
];

export function Subject({ children }: { children: (c: Comparison) => ComponentChildren }) {
  const view = useView();
  const [service, operation] = [param("service"), param("operation")];
  const series = useApi("series", service ? { ...subject(view), kind: param("kind") } : undefined);
  if (!service) return <Empty>Choose a service in the search box, or on the overview.</Empty>;
  const c = compare(view, series);
  return (
    <>
      <div class="title">
        <h1>{service}</h1>
        {operation && (
          <a class="chip" href={here({ operation: "" })} title="Show all operations">
            {operation} ✕
          </a>
        )}
      </div>
      <nav>
        {tabs.map(([to, label]) => (
          <a href={link(to)} aria-current={page() === to && "page"}>
            {label}
          </a>
        ))}
        <span class="grow" />
        <Baseline {...c} />
      </nav>
      <Coverage range={view} />
      {c.base && !c.since && <Coverage range={c.base} label="The baseline" />}
      {series.data || series.error ? (
        children(c)
      ) : (
        <div class="empty" aria-busy="true">
          Loading…
        </div>
      )}
    </>
  );
}

function Baseline({ focus, base, since, series, region }: Comparison) {
  const onset = series.data?.onset;
  const option = (vs: string, label: string) => <a href={here({ vs, since: "" })}>{label}</a>;
  const custom = base ?? { from: 2 * focus.from - focus.to, to: focus.from };
  const shown = since && !onset?.end ? `Since ${clock(since)}` : period(focus);
  return (
    <Menu
      id="baseline"
      label={
        base ? `${shown}${region ? ` in ${few(region.split(","))}` : ""}, against ${period(base)}` : "Compare with…"
      }
    >
      {option("", onset ? `Before the change at ${clock(seconds(onset.start))}` : "Before a change, if one is found")}
      {option("previous", "The range before this one")}
      {option("1h", "An hour earlier")}
      {option("1d", "A day earlier")}
      {option("7d", "A week earlier")}
      {option("none", "Nothing")}
      <RangeForm {...custom} apply={(from, to) => go(here({ vs: `${from}-${to}`, since: "" }))} />
    </Menu>
  );
}

/** Says what a table is about. */
export const caption = (c: Comparison) => period(c.focus) + (c.region ? ` in ${few(c.region.split(","))}` : "");

/** A link to another service or operation, split at the same moment. */
export const linkTo = (c: Comparison, service: string, operation = "") =>
  link("service", { ...about(service, operation), ...pinned(c) });
